package disktest

import (
	"bytes"
	"slices"
	"unique"
	"unsafe"
)

// mostUnshared is the largest write that a file keeps a copy of. Looking for an equal one would cost more than it saves.
const mostUnshared = 1 << 10

// contents is the bytes of a file in memory: its last write, laid over what the file held before.
// It never changes, so a write or a sync copies nothing, however large the file is. Nil is an empty file.
type contents struct {
	before *contents
	// The write reaches from offset to end, and leaves the file with length bytes.
	offset, end, length int
	// It consists of own or of shared, and then of zeros.
	own    []byte
	shared []unique.Handle[piece]
}

// A piece is data, or a run of zeros, which takes no memory.
type piece struct {
	data  string
	zeros int
}

func isBlank(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Count(data, data[:1]) == len(data)
}

func share(data []byte) unique.Handle[piece] {
	if isBlank(data) {
		return unique.Make(piece{zeros: len(data)})
	}
	// Make copies a string before it keeps one, so this view does not escape.
	return unique.Make(piece{data: unsafe.String(unsafe.SliceData(data), len(data))}) //nolint:gosec // see above
}

func sizeOf(pieces [][]byte) (n int) {
	for _, data := range pieces {
		n += len(data)
	}
	return n
}

func (c *contents) size() int {
	if c == nil {
		return 0
	}
	return c.length
}

func (c *contents) bytes() []byte {
	var writes []*contents
	for w := c; w != nil; w = w.before {
		writes = append(writes, w)
	}
	data := make([]byte, c.size())
	for _, w := range slices.Backward(writes) {
		rest := data[w.offset:w.end]
		if w.before != nil {
			clear(rest)
		}
		copy(rest, w.own)
		for _, p := range w.shared {
			rest = rest[copy(rest, p.Value().data)+p.Value().zeros:]
		}
	}
	return data
}

// with returns c after a write at an offset, which may be beyond its end.
func (c *contents) with(offset int, pieces ...[]byte) *contents {
	end := offset + sizeOf(pieces)
	next := &contents{before: c, offset: offset, end: end, length: max(c.size(), end)}
	if c != nil && offset != c.end {
		next.before = c.without(offset, end)
	}
	for len(pieces) > 0 && isBlank(pieces[len(pieces)-1]) {
		pieces = pieces[:len(pieces)-1]
	}
	if sizeOf(pieces) <= mostUnshared {
		next.own = slices.Concat(pieces...)
		return next
	}
	next.shared = make([]unique.Handle[piece], len(pieces))
	for i, data := range pieces {
		next.shared[i] = share(data)
	}
	return next
}

// without drops the writes that lie wholly in a range, so that a file which is written in place does not grow in memory.
func (c *contents) without(from, to int) *contents {
	if c == nil {
		return nil
	}
	before := c.before.without(from, to)
	switch {
	case from <= c.offset && c.end <= to:
		return before
	case before == c.before:
		return c
	}
	kept := *c
	kept.before = before
	return &kept
}
