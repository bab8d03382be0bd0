package disktest

import (
	"bytes"
	"slices"
	"strings"
	"unique"
	"unsafe"
)

// leastShared is the size from which equal pieces are stored once. Looking up a smaller one would cost more than it saves.
const leastShared = 256

// contents is the bytes of a file in memory. It is appended to or copied, and
// never changed, so that its copies can share memory.
type contents []piece

// A piece is data, or a run of zeros, which takes no memory.
type piece struct {
	data  string
	zeros int
	// shared keeps large data on offer to later writes of the same.
	shared unique.Handle[string]
}

func (p piece) size() int { return len(p.data) + p.zeros }

func (p piece) slice(from, to int) piece {
	if p.zeros > 0 {
		return piece{zeros: to - from}
	}
	return piece{data: p.data[from:to], shared: p.shared}
}

// contentsOf joins each run of small pieces into one.
func contentsOf(pieces ...[]byte) (c contents) {
	var small strings.Builder
	endRun := func() {
		if small.Len() > 0 {
			c = append(c, piece{data: small.String()})
			small.Reset()
		}
	}
	for _, data := range pieces {
		if len(data) < leastShared {
			small.Write(data)
			continue
		}
		endRun()
		c = append(c, largePiece(data))
	}
	endRun()
	return c
}

func largePiece(data []byte) piece {
	if data[0] == 0 && bytes.Count(data, data[:1]) == len(data) {
		return piece{zeros: len(data)}
	}
	// Make copies a string before it keeps one, so this view does not escape.
	shared := unique.Make(unsafe.String(unsafe.SliceData(data), len(data))) //nolint:gosec // see above
	return piece{data: shared.Value(), shared: shared}
}

func (c contents) size() (n int) {
	for _, p := range c {
		n += p.size()
	}
	return n
}

func (c contents) bytes() []byte {
	data, at := make([]byte, c.size()), 0
	for _, p := range c {
		copy(data[at:], p.data)
		at += p.size()
	}
	return data
}

// appendRange appends to another the part of c that lies between two offsets.
func (c contents) appendRange(to contents, from, end int) contents {
	for _, p := range c {
		if first, last := max(from, 0), min(end, p.size()); first < last {
			to = append(to, p.slice(first, last))
		}
		from, end = from-p.size(), end-p.size()
	}
	return to
}

// cut returns what is before an offset, and the rest.
func (c contents) cut(offset int) (before, rest contents) {
	return c.appendRange(nil, 0, offset), c.appendRange(nil, offset, c.size())
}

// with returns c after a write at an offset, which may be beyond its end.
func (c contents) with(offset int, data contents) contents {
	size := c.size()
	switch {
	case offset == size:
		return append(c, data...)
	case offset > size:
		return slices.Concat(c, contents{{zeros: offset - size}}, data)
	}
	before := c.appendRange(make(contents, 0, len(c)+len(data)+1), 0, offset)
	return c.appendRange(append(before, data...), offset+data.size(), size)
}
