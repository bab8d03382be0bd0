package home

import "meshlock/internal/edge/disk"

const heldFile = "held-a-log"

// HeldLog reports whether a store in this directory may ever have held a block. If so,
// an empty store is a lost one, and not that of a new network.
func (d Dir) HeldLog() bool { return exists(d.Path(heldFile)) || len(d.Damaged()) > 0 }

// NoteHeldLog makes HeldLog true for good.
func (d Dir) NoteHeldLog() error {
	if exists(d.Path(heldFile)) {
		return nil
	}
	return disk.Replace(disk.Dir(d), heldFile, []byte("This signer has held blocks, so it will not take an empty store for a new network's.\n"))
}
