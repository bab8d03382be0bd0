package store

import (
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
)

// ErrDamaged reports a small file that fails its checksum or cannot be decoded.
var ErrDamaged = errors.New("damaged")

// Save durably replaces a small file by one value.
func Save(d disk.Disk, name string, v codec.Value) error {
	pieces, _ := frame(kindValue, 0, codec.Encode(v))
	return disk.Replace(d, name, pieces...)
}

// Load reads what Save wrote.
func Load(d disk.Disk, name string, v codec.Value) error {
	data, err := d.Read(name)
	if err != nil {
		return err
	}
	r, size, whole := unframe(data)
	if !whole || size != len(data) || r.kind != kindValue {
		return fmt.Errorf("%s is %w: its checksum does not match", name, ErrDamaged)
	}
	if err := codec.Decode(r.body, v); err != nil {
		return fmt.Errorf("%s is %w: %w", name, ErrDamaged, err)
	}
	return nil
}
