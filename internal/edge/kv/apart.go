package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"meshlock/internal/edge/disk"
)

// An Apart is a Store that keeps one row in a file of its own, where it outlasts damage to the others.
// The row is written after the rest of its batch, and a power cut may lose it, so it must only repeat what they say.
// Only Get reads it.
type Apart struct {
	Store
	Key  []byte
	Path string
	// Failed is told if the file cannot be written, which fails no Write.
	Failed func(error)
}

// Get implements Store. A file that is damaged holds no row.
func (a *Apart) Get(key []byte) ([]byte, error) {
	if !bytes.Equal(key, a.Key) {
		return a.Store.Get(key)
	}
	if data, _ := disk.ReadStart(a.Path, maxApartBytes); len(data) >= lengthBytes {
		if data, sound := verified(data, lengthBytes+int(min(binary.LittleEndian.Uint32(data), maxApartBytes))); sound {
			return data[lengthBytes:], nil
		}
	}
	return nil, ErrNotFound
}

// The file starts with the row's length. A row that would make it longer than maxApartBytes reads as missing.
const lengthBytes, maxApartBytes = 4, 16 << 20

// Write implements Store. The batch may set the row once, and may not delete it.
func (a *Apart) Write(batch *Batch) error {
	i := slices.IndexFunc(batch.changes, func(c change) bool { return bytes.Equal(c.key, a.Key) })
	if i < 0 {
		return a.Store.Write(batch)
	}
	if err := a.Store.Write(&Batch{slices.Concat(batch.changes[:i], batch.changes[i+1:])}); err != nil {
		return err
	}
	if err := a.save(batch.changes[i].value); err != nil {
		a.Failed(err)
	}
	return nil
}

// save writes in place, which takes one sync.
func (a *Apart) save(value []byte) error {
	_, absent := os.Lstat(a.Path)
	file, err := os.OpenFile(a.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(checksummed(append(binary.LittleEndian.AppendUint32(nil, uint32(len(value))), value...)))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || absent == nil {
		return err
	}
	return disk.Dir(filepath.Dir(a.Path)).SyncDir()
}
