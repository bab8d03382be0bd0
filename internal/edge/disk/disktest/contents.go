package disktest

import (
	"bytes"
	"slices"
	"unique"
	"unsafe"
)

// contents is the bytes of a file in memory. It is appended to or copied, and
// never changed, so that its copies can share memory.
type contents []unique.Handle[piece]

// A piece is data, or a run of zeros, which takes no memory.
type piece struct {
	data  string
	zeros int
}

func (p piece) size() int { return len(p.data) + p.zeros }

func (p piece) slice(from, to int) piece {
	if p.zeros > 0 {
		return piece{zeros: to - from}
	}
	return piece{data: p.data[from:to]}
}

func contentsOf(pieces ...[]byte) contents {
	c := make(contents, 0, len(pieces))
	for _, data := range pieces {
		switch {
		case len(data) == 0:
		case data[0] == 0 && bytes.Count(data, data[:1]) == len(data):
			c = append(c, unique.Make(piece{zeros: len(data)}))
		default:
			// Make copies a string before it keeps one, so this view does not escape.
			c = append(c, unique.Make(piece{data: unsafe.String(unsafe.SliceData(data), len(data))})) //nolint:gosec // see above
		}
	}
	return c
}

func (c contents) size() (n int) {
	for _, p := range c {
		n += p.Value().size()
	}
	return n
}

func (c contents) bytes() []byte {
	data, at := make([]byte, c.size()), 0
	for _, p := range c {
		copy(data[at:], p.Value().data)
		at += p.Value().size()
	}
	return data
}

// cut returns what is before an offset, and the rest.
func (c contents) cut(offset int) (before, rest contents) {
	for i := range c {
		p := c[i].Value()
		if offset == 0 {
			return c[:i:i], c[i:]
		} else if offset < p.size() {
			return append(c[:i:i], unique.Make(p.slice(0, offset))), append(contents{unique.Make(p.slice(offset, p.size()))}, c[i+1:]...)
		}
		offset -= p.size()
	}
	return slices.Clip(c), nil
}

// with returns c after a write at an offset, which may be beyond its end.
func (c contents) with(offset int, data contents) contents {
	switch gap := offset - c.size(); {
	case gap == 0:
		return append(c, data...)
	case gap > 0:
		return slices.Concat(c, contents{unique.Make(piece{zeros: gap})}, data)
	}
	before, rest := c.cut(offset)
	_, after := rest.cut(data.size())
	return slices.Concat(before, data, after)
}
