package tunnel

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The tunnel joins fragments itself. An IP stack keeps those whose fellows were lost for half a minute, and
// takes no more once its room is full. Here they give way, and only to their own peer's.
const (
	maxPartial = 16  // packets from one peer
	maxPieces  = 256 // of one packet
	// A packet's number comes round again, so its pieces do not wait for long.
	maxDistance, joinFor = 256, 10 * time.Second
)

// A joiner holds one peer's incomplete packets, oldest first.
type joiner struct {
	partials []*partial
	count    int // of all the pieces that have come
}

type partial struct {
	pieces []header.IPv4 // by offset
	// count and at are those of the latest piece.
	count int
	at    time.Time
}

func isFragment(ip header.IPv4) bool { return ip.More() || ip.FragmentOffset() != 0 }

func endOf(piece header.IPv4) int { return int(piece.FragmentOffset()) + len(piece.Payload()) }

// add takes a fragment. It returns the packet that this completes, at an offset in a new buffer, or nil.
func (j *joiner) add(piece header.IPv4, offset int, now time.Time) []byte {
	if !piece.IsValid(len(piece)) || !piece.IsChecksumValid() || len(piece.Payload()) == 0 {
		return nil
	}
	j.count++
	j.partials = slices.DeleteFunc(j.partials, func(p *partial) bool { return j.count-p.count > maxDistance || now.Sub(p.at) > joinFor })
	p := new(partial)
	if i := slices.IndexFunc(j.partials, func(p *partial) bool {
		return p.pieces[0].ID() == piece.ID() && p.pieces[0].Protocol() == piece.Protocol()
	}); i >= 0 {
		p = j.partials[i]
		j.partials = slices.Delete(j.partials, i, i+1)
	}
	p.count, p.at = j.count, now
	if p.insert(slices.Clone(piece)); p.isComplete() {
		return p.join(offset)
	}
	if j.partials = append(j.partials, p); len(j.partials) > maxPartial {
		j.partials = slices.Delete(j.partials, 0, 1)
	}
	return nil
}

// insert starts again at an overlap: that piece is of a later packet with the same number.
func (p *partial) insert(piece header.IPv4) {
	i, _ := slices.BinarySearchFunc(p.pieces, piece, func(a, b header.IPv4) int { return cmp.Compare(a.FragmentOffset(), b.FragmentOffset()) })
	follows := func(a, b header.IPv4) bool { return a.More() && endOf(a) <= int(b.FragmentOffset()) }
	if len(p.pieces) == maxPieces || i > 0 && !follows(p.pieces[i-1], piece) || i < len(p.pieces) && !follows(piece, p.pieces[i]) {
		p.pieces, i = nil, 0
	}
	p.pieces = slices.Insert(p.pieces, i, piece)
}

func (p *partial) isComplete() bool {
	end := 0
	for _, piece := range p.pieces {
		if int(piece.FragmentOffset()) != end {
			return false
		}
		end = endOf(piece)
	}
	return !p.pieces[len(p.pieces)-1].More()
}

// join returns nil for a packet that is longer than any can be.
func (p *partial) join(offset int) []byte {
	head := p.pieces[0][:p.pieces[0].HeaderLength()]
	size := len(head) + endOf(p.pieces[len(p.pieces)-1])
	if size > math.MaxUint16 {
		return nil
	}
	buffer := append(make([]byte, offset, offset+size), head...)
	for _, piece := range p.pieces {
		buffer = append(buffer, piece.Payload()...)
	}
	whole := header.IPv4(buffer[offset:])
	whole.SetTotalLength(uint16(size))
	whole.SetFlagsFragmentOffset(0, 0)
	whole.SetChecksum(0)
	whole.SetChecksum(^whole.CalculateChecksum())
	return buffer
}
