package roster

import (
	"encoding/binary"
	"math"
	"slices"

	"meshlock/internal/core/codec"
)

// A Holder says who may end a suspension. Zero means that the machine is not suspended.
type Holder uint16

// Approvers holds a suspension that no single signer may end.
const Approvers Holder = math.MaxUint16

// Idleness holds the suspension of a machine that has stayed away, which any signer may end.
const Idleness = Approvers - 1

// HeldBy returns the holder that stands for a signer.
func HeldBy(signer uint16) Holder { return Holder(signer) + 1 }

// Signer returns the one signer that may end the suspension, if there is one.
func (h Holder) Signer() (signer uint16, single bool) { return uint16(h) - 1, h != 0 && h < Idleness }

// Yields reports whether a signer may end the suspension alone.
func (h Holder) Yields(signer uint16) bool { return h == HeldBy(signer) || h == Idleness }

// A Standing says whether a machine is suspended, and counts its suspensions. It is zero until the first.
// A statement names a count, so it acts once, and a head shows whether it has. The counts wrap around.
type Standing struct {
	Holder Holder
	// Times counts every suspension, and Ordered the approved ones.
	Times   uint16
	Ordered uint8
}

// Suspended reports whether the machine is suspended.
func (s Standing) Suspended() bool { return s.Holder != 0 }

// After reports whether it has counted more suspensions than another.
func (s Standing) After(other Standing) bool { return int16(s.Times-other.Times) > 0 }

// Code implements codec.Value.
func (s *Standing) Code(c *codec.Coder) {
	codec.Uint(c, &s.Holder)
	codec.Uint(c, &s.Times)
	codec.Uint(c, &s.Ordered)
}

// standingBytes end each binding cell of a page in which any machine has a Standing.
const standingBytes = 5

// splitWidth returns the two parts of a binding cell's width. No width can be read in both ways.
func splitWidth(width uint8) (binding, standing uint8) {
	if slices.Contains(bindingWidths[:], int(width)) {
		return width, 0
	}
	return width - standingBytes, standingBytes
}

func validWidth(width int) bool {
	return slices.Contains(bindingWidths[:], width) || slices.Contains(bindingWidths[:], width-standingBytes)
}

// joinWidths returns the least width that holds what either holds.
func joinWidths(a, b uint8) uint8 {
	bindingA, standingA := splitWidth(a)
	bindingB, standingB := splitWidth(b)
	return max(bindingA, bindingB) + max(standingA, standingB)
}

// width returns the size of the smallest binding cell that holds the entry's binding and standing.
func (e Entry) width() uint8 {
	if e.Standing == (Standing{}) {
		return e.Binding.width()
	}
	return e.Binding.width() + standingBytes
}

func readStanding(cell []byte) Standing {
	if len(cell) == 0 {
		return Standing{}
	}
	return Standing{Holder(binary.BigEndian.Uint16(cell)), binary.BigEndian.Uint16(cell[2:]), cell[4]}
}

func writeStanding(cell []byte, s Standing) {
	if len(cell) > 0 {
		binary.BigEndian.PutUint16(cell, uint16(s.Holder))
		binary.BigEndian.PutUint16(cell[2:], s.Times)
		cell[4] = s.Ordered
	}
}
