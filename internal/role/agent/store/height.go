package store

import (
	"bytes"
	"fmt"
	"slices"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// HeightFile names a height that the file of heads or the reserve has held durably, and its run. That tells
// a damaged or shortened end from an unfinished write. It is written only after
// that head's sync, so whenever it reaches the disk it is true, and nothing waits for its own.
const HeightFile = "height"

// NoteHeight brings HeightFile up to the durable head.
func (h *Heads) NoteHeight() error {
	height := h.State().Height()
	if h.unsynced || h.unsound && !h.inReserve() || height <= h.noted {
		return nil
	}
	body := h.state.Network[:]
	if run := h.State().Summary.Extension.Lineage.Current(); run != (lineage.ID{}) {
		body = slices.Concat(body, run[:])
	}
	pieces, _ := record.Frame(record.Height, height, body)
	if err := h.disk.Overwrite(HeightFile, pieces...); err != nil {
		return fmt.Errorf("noting head %d: %w", height, err)
	}
	h.noted = height
	return nil
}

// syncHeight makes HeightFile durable. The power cut that would lose it may also ruin the end of the heads.
func (h *Heads) syncHeight(d disk.Disk) error {
	err := d.Sync(HeightFile)
	if err == nil && !h.heightNamed {
		err = d.SyncDir()
	}
	h.heightNamed = err == nil
	return err
}

// notedHeight returns 0 for a note that is missing, unreadable or torn, which
// must stall nobody. So it does for another network's. The run is zero if the note names none.
func notedHeight(d disk.Disk, network trust.Hash) (height uint64, run lineage.ID) {
	data, err := d.Read(HeightFile)
	if r := record.Unframe(data); err == nil && r.Kind == record.Height && bytes.HasPrefix(r.Body, network[:]) {
		height = r.Height
		copy(run[:], r.Body[len(network):])
	}
	return height, run
}
