// Package rows stores a signer's own values beside its ledger, each under a prefix and a hash.
package rows

import (
	"bytes"
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// Key returns the key of a row.
func Key(prefix string, id [32]byte) []byte { return append([]byte(prefix), id[:]...) }

// Load decodes every row under a prefix, in the order of their keys.
func Load[T any, P codec.Pointer[T]](db kv.Reader, prefix string) (rows []*T, err error) {
	var damage error
	err = db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, value []byte) bool {
		row := new(T)
		if err := codec.Decode(bytes.Clone(value), P(row)); err != nil {
			damage = fmt.Errorf("%w: row %x: %w", ledger.ErrDamaged, key, err)
		}
		rows = append(rows, row)
		return damage == nil
	})
	return rows, errors.Join(err, damage)
}

// Put queues the write of one row.
func Put(disk *kv.Writer, key []byte, value codec.Value) {
	var batch kv.Batch
	batch.Set(key, codec.Encode(value))
	disk.Put(&batch)
}

// Delete queues the deletion of one row.
func Delete(disk *kv.Writer, key []byte) {
	var batch kv.Batch
	batch.Delete(key)
	disk.Put(&batch)
}
