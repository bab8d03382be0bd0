package store

import (
	"bytes"
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// HeightFile names a height that the file of heads or the reserve has held durably. That tells
// a damaged or shortened end from an unfinished write. It is written only after
// that head's sync, so whenever it reaches the disk it is true, and nothing waits for its own.
const HeightFile = "height"

// NoteHeight brings HeightFile up to the durable head.
func (h *Heads) NoteHeight() error {
	height := h.State().Height()
	if h.unsynced || h.unsound && !h.inReserve() || height <= h.noted {
		return nil
	}
	pieces, _ := record.Frame(record.Height, height, h.state.Network[:])
	if err := h.disk.Overwrite(HeightFile, pieces...); err != nil {
		return fmt.Errorf("noting head %d: %w", height, err)
	}
	h.noted = height
	return nil
}

// syncHeight makes HeightFile durable. The power cut that would lose it may also ruin the end of the heads.
func syncHeight(d disk.Disk) error { return errors.Join(d.Sync(HeightFile), d.SyncDir()) }

// notedHeight returns 0 for a note that is missing, unreadable or torn, which
// must stall nobody. So it does for another network's.
func notedHeight(d disk.Disk, network trust.Hash) uint64 {
	data, err := d.Read(HeightFile)
	if r := record.Unframe(data); err == nil && r.Kind == record.Height && bytes.Equal(r.Body, network[:]) {
		return r.Height
	}
	return 0
}
