package wire

import (
	"crypto/sha256"
	"hash"

	"meshlock/internal/core/codec"
)

// An answer is cut into slices of SliceBytes, so that even the thinnest line can spare one. A Part has MaxSlices at most.
const SliceBytes, MaxSlices = 300, 32

func init() {
	define[Allow](48)
	define[Part](MaxSlices*SliceBytes + 24)
}

// Allow asks for Count slices of an answer, from the First. A node that never sends it gets its answers whole.
type Allow struct {
	// Opens takes back the last answer on this link, and gives the next its number. If that is of
	// more than Count slices, and Count is not 0, only those are sent.
	Opens                bool
	Answer, First, Count uint32
	// Kept is what the asker has from another source. If this answer starts alike, the slices follow that.
	Kept Prefix
}

// Kind implements Message.
func (*Allow) Kind() Kind { return 32 }

// Code implements codec.Value.
func (m *Allow) Code(c *codec.Coder) {
	c.Bool(&m.Opens)
	codec.Uint(c, &m.Answer)
	codec.Uint(c, &m.First)
	codec.Uint(c, &m.Count)
	if codec.Uint(c, &m.Kept.Slices); m.Kept.Slices > 0 {
		c.Fixed(m.Kept.Digest[:])
	}
}

// A Prefix names the start of an answer.
type Prefix struct {
	Slices uint32
	Digest [16]byte
}

// Prefixes names ever longer starts of one answer, and reads each byte once.
type Prefixes struct {
	digest hash.Hash
	read   int
}

// Of takes one or more whole slices. It leaves the first out of the digest, since that says how much follows, and the log grows.
// It returns the zero Prefix for a start that is shorter than the last.
func (p *Prefixes) Of(start []byte) Prefix {
	if p.digest == nil {
		p.digest, p.read = sha256.New(), SliceBytes
	}
	if len(start) < p.read {
		return Prefix{}
	}
	p.digest.Write(start[p.read:])
	p.read = len(start)
	return Prefix{uint32(len(start) / SliceBytes), [16]byte(p.digest.Sum(nil))}
}

// A Part is consecutive slices of the frames that answer a Pull or a request for pages. Those have Total bytes.
type Part struct {
	Answer, Total, First uint32
	Bytes                []byte
}

// Kind implements Message.
func (*Part) Kind() Kind { return 33 }

// Code implements codec.Value.
func (m *Part) Code(c *codec.Coder) {
	codec.Uint(c, &m.Answer)
	codec.Uint(c, &m.Total)
	codec.Uint(c, &m.First)
	c.Bytes(&m.Bytes, MaxSlices*SliceBytes)
}

// SlicesIn returns how many slices some bytes make.
func SlicesIn(bytes int) int { return (bytes + SliceBytes - 1) / SliceBytes }
