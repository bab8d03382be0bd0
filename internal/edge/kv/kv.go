// Package kv is the storage edge of replicas and signers: an ordered map of
// byte strings that is changed in atomic batches.
//
// Disk keeps the map in pebble, and package kvtest has its twin for
// simulations. A Writer puts either behind an event loop.
//
// A store that has failed once fails every later call, because what it holds
// in memory may no longer be what is on the disk. Its owner opens it again and
// then finds a prefix of its batches, which includes every one that Write
// confirmed. The batch that failed may be there or not.
package kv

import (
	"bytes"
	"errors"
)

// ErrNotFound reports a key that has no value.
var ErrNotFound = errors.New("key not found")

// A Reader reads an ordered map. Its methods may be called concurrently.
type Reader interface {
	// Get returns a copy of key's value, or ErrNotFound.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in order, until visit returns false.
	// A nil to means no end. The slices are valid only during the visit, which
	// must not write to the store.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// A Map is an ordered map that is changed in batches.
type Map interface {
	Reader
	// View shows read the map as it is now, whatever is written meanwhile. Read
	// must not call the Map itself.
	View(read func(Reader) error) error
	// Write applies a batch.
	Write(batch *Batch) error
}

// A Store is a Map on a disk, whose writes are durable when they return. Its
// methods may be called concurrently.
type Store interface {
	Map
	Close() error
}

// A Batch is a list of changes that take effect together or not at all. The
// zero Batch is empty. It keeps the slices that it is given.
type Batch struct{ changes []change }

type change struct {
	key, value []byte
	deleted    bool
}

func (c change) size() int { return len(c.key) + len(c.value) }

// Set gives key a value.
func (b *Batch) Set(key, value []byte) { b.changes = append(b.changes, change{key: key, value: value}) }

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.changes = append(b.changes, change{key: key, deleted: true}) }

// Each visits the changes in the order in which they were made.
func (b *Batch) Each(visit func(key, value []byte, deleted bool)) {
	for _, c := range b.changes {
		visit(c.key, c.value, c.deleted)
	}
}

// Len is the number of changes.
func (b *Batch) Len() int { return len(b.changes) }

// PrefixEnd returns the first key after all that start with prefix, or nil if
// there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return end
		}
	}
	return nil
}
