package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/google/btree"
)

// changes is the latest change of each key, in order.
type changes = btree.BTreeG[ordered]

// An ordered is a change with the first eight bytes of its key. Most comparisons need no more, and so miss no cache.
type ordered struct {
	start uint64
	*change
}

func order(c *change) ordered {
	var start [8]byte
	copy(start[:], c.key)
	return ordered{binary.BigEndian.Uint64(start[:]), c}
}

func newChanges() *changes {
	return btree.NewG(16, func(a, b ordered) bool {
		return a.start < b.start || a.start == b.start && bytes.Compare(a.key, b.key) < 0
	})
}

// An overlay reads a map as it will be after some changes.
type overlay struct {
	changes *changes
	under   Reader
}

func (o overlay) Get(key []byte) ([]byte, error) {
	if c, changed := o.changes.Get(order(&change{key: key})); changed {
		return c.read()
	}
	return o.under.Get(key)
}

func (c change) read() ([]byte, error) {
	if c.deleted {
		return nil, ErrNotFound
	}
	return bytes.Clone(c.value), nil
}

func (o overlay) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	next, pending := o.first(from, false)
	more := true
	// visitBefore visits the changes below a key, or all that are left if it is nil.
	visitBefore := func(key []byte) {
		for more && pending && (key == nil || bytes.Compare(next.key, key) < 0) {
			more = next.deleted || visit(next.key, next.value)
			next, pending = o.first(next.key, true)
		}
	}
	err := o.under.Scan(from, to, func(key, value []byte) bool {
		visitBefore(key)
		if more && (!pending || !bytes.Equal(next.key, key)) {
			more = visit(key, value)
		}
		return more
	})
	if err == nil {
		visitBefore(to)
	}
	return err
}

// first returns the first change at a key or, if after is set, beyond it.
func (o overlay) first(key []byte, after bool) (found change, ok bool) {
	o.changes.AscendGreaterOrEqual(order(&change{key: key}), func(c ordered) bool {
		found, ok = *c.change, !after || !bytes.Equal(c.key, key)
		return !ok
	})
	return found, ok
}
