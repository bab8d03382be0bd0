package wire

import "meshlock/internal/core/codec"

// An answer is cut into slices of SliceBytes, which fit a packet. A Part has MaxSlices at most.
const SliceBytes, MaxSlices = 1200, 8

func init() {
	define[Allow](24)
	define[Part](MaxSlices*SliceBytes + 24)
}

// Allow asks for Count slices of an answer, from the First, or for its last if it has none there.
// It may come on any link that has the asker's key. A node that never sends it gets its answers whole.
type Allow struct {
	// Opens takes back the last answer on this link, and gives the next its number. If that is of
	// more than Count slices, and Count is not 0, only those are sent.
	Opens                bool
	Answer, First, Count uint32
}

// Kind implements Message.
func (*Allow) Kind() Kind { return 32 }

// Code implements codec.Value.
func (m *Allow) Code(c *codec.Coder) {
	c.Bool(&m.Opens)
	codec.Uint(c, &m.Answer)
	codec.Uint(c, &m.First)
	codec.Uint(c, &m.Count)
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

// An Assembly gathers the Parts of one answer, in any order.
type Assembly struct {
	Bytes []byte
	// Has says which slices have come, and Missing counts the rest.
	Has     []bool
	Missing int
}

// Add reports whether a part is of whole slices within its answer. One of another size starts afresh.
func (a *Assembly) Add(m *Part) bool {
	start := int(m.First) * SliceBytes
	end := start + len(m.Bytes)
	if m.Total > MaxBody || len(m.Bytes) == 0 || end > int(m.Total) || end < int(m.Total) && end%SliceBytes != 0 {
		return false
	}
	if count := SlicesIn(int(m.Total)); len(a.Bytes) != int(m.Total) {
		*a = Assembly{make([]byte, m.Total), make([]bool, count), count}
	}
	copy(a.Bytes[start:], m.Bytes)
	for i := int(m.First); i < SlicesIn(end); i++ {
		if !a.Has[i] {
			a.Has[i], a.Missing = true, a.Missing-1
		}
	}
	return true
}
