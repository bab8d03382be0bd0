package kv

import (
	"bytes"

	"github.com/google/btree"
)

// changes is the latest change of each key, in order.
type changes = btree.BTreeG[change]

func newChanges() *changes {
	return btree.NewG(16, func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 })
}

// An overlay reads a map as it will be after some changes.
type overlay struct {
	changes *changes
	under   Reader
}

func (o overlay) Get(key []byte) ([]byte, error) {
	if c, changed := o.changes.Get(change{key: key}); changed {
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
		if visitBefore(key); more && (!pending || !bytes.Equal(next.key, key)) {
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
	o.changes.AscendGreaterOrEqual(change{key: key}, func(c change) bool {
		found, ok = c, !after || !bytes.Equal(c.key, key)
		return !ok
	})
	return found, ok
}
