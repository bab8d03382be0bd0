package store

import (
	"errors"
	"io/fs"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// AnchorFile holds the head from which the machine last jumped, with its roster, until a server has checked that jump.
const AnchorFile = "anchor"

// LoadAnchor verifies the stored anchor from the genesis.
func LoadAnchor(d disk.Disk, v *trust.Verifier, network trust.Hash, pool *roster.Pool) (*trust.State, error) {
	data, err := d.Read(AnchorFile)
	if err != nil {
		return nil, err
	}
	found := record.Scan(data)
	if len(found.Records) == 0 {
		return nil, ErrDamaged
	}
	return trust.Restore(v, network, found.Records[0].Body, pool)
}

// WriteAnchor returns the write that stores an anchor, or with nil removes it.
func WriteAnchor(anchor *trust.State) Write {
	return Write{Do: func(d disk.Disk) error {
		if anchor != nil {
			pieces, _ := record.Frame(record.Snapshot, anchor.Height(), anchor.SnapshotPieces()...)
			return disk.Replace(d, AnchorFile, pieces...)
		}
		if err := d.Remove(AnchorFile); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}}
}
