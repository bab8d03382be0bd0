package store

import (
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// ErrDamaged reports a small file that fails its checksum or cannot be decoded.
var ErrDamaged = record.ErrDamaged

// Save durably replaces a small file by one value. It keeps a number too, in the place of the record's height.
func Save(d disk.Disk, name string, v codec.Value, mark uint64) error {
	return Replacement(name, v, mark)(d)
}

// Replacement encodes a value now, and returns the Save of that for later.
func Replacement(name string, v codec.Value, mark uint64) func(disk.Disk) error {
	pieces, _ := record.Frame(record.Value, mark, codec.Encode(v))
	return func(d disk.Disk) error { return disk.Replace(d, name, pieces...) }
}

// Load reads the value that Save wrote.
func Load(d disk.Disk, name string, v codec.Value) error { return LoadMarked(d, name, v, new(uint64)) }

// LoadMarked reads the number too.
func LoadMarked(d disk.Disk, name string, v codec.Value, mark *uint64) error {
	data, err := d.Read(name)
	if err != nil {
		return err
	}
	if err := record.DecodeValue(data, v, mark); err != nil {
		return fmt.Errorf("%s is %w: %w", name, ErrDamaged, err)
	}
	return nil
}
