package store

import (
	"cmp"
	"reflect"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// maxEvidence bounds the pages that are kept, so that no denial waits behind what amounts to a snapshot.
const maxEvidence = 48 << 10

// maxJump bounds the changes of a jump that is kept, which then takes about 32 KiB.
const maxJump = 1024

// evidence is what the journal keeps of a sight. While all of that fits, it is the first part.
// After that the first stays as it was, and only the other two follow.
type evidence [3][]trust.Evidence

const (
	allPages = iota
	ownPage
	newestEpoch
)

// over returns a sight with as much of the evidence as verifies.
func (e evidence) over(v *trust.Verifier, s *trust.Sight) *trust.Sight {
	for _, one := range slices.Concat(e[:]...) {
		if next, err := s.Learn(v, &one); err == nil {
			s = next
		}
	}
	return s
}

func (e evidence) height() (height uint64) {
	for _, one := range slices.Concat(e[:]...) {
		if n := len(one.Checkpoints); n > 0 {
			height = max(height, one.Checkpoints[n-1].Header.Height)
		}
	}
	return height
}

// beyond is what the journal keeps beyond the stored head. It never changes.
type beyond struct {
	evidence evidence
	// proved is what a start would make of that.
	proved *trust.Sight
	// jump leads to the newest head that was worth it, and near enough.
	jump *jump
	// unstored is whom the verified head shuts out, and unpaged whom the pages that are not kept do.
	unstored           exclusions
	unpaged, inherited []exclusions
}

// A lag is how far a machine is ahead of its stored head.
type lag struct {
	stored, verified *trust.State
	revouched        []trust.Credential
	sight            *trust.Sight
	slot             uint32
	// rotated says that the machine's own entry in the verified head is one that its keys give.
	rotated bool
	// paged says that pages may be kept, and free how many bytes of them.
	paged bool
	free  int
}

// byHeads brings up to date what is kept of whole heads.
func (b beyond) byHeads(g lag) beyond {
	height := g.stored.Height()
	if b.unpaged = nil; g.verified.Height() <= height {
		b.unstored = exclusions{}
	} else if b.unstored.from != height || b.unstored.to != g.verified.Height() {
		b.unstored = excludedBetween(g.stored, g.verified, g.revouched)
	}
	b.inherited = slices.DeleteFunc(slices.Clone(b.inherited), func(e exclusions) bool {
		return e.to <= height || e.to <= b.unstored.to && e.from <= height
	})
	if b.jump.height() <= height {
		b.jump = nil
	}
	if g.verified.Height() > b.jump.height() && g.worthAJump(&b.unstored) {
		b.jump = cmp.Or(jumpBetween(g.stored, g.verified, maxJump), b.jump)
	}
	return b
}

// worthAJump reports whether a peer has rotated. It may have missed that, and only the head itself can show it.
// But a start could work out no re-vouch from a jump, nor use an entry of its own that its keys do not give.
func (g lag) worthAJump(e *exclusions) bool {
	return g.verified.Authority().Epoch == g.stored.Authority().Epoch && (g.rotated || !e.changed.has(g.slot)) && !e.vacant.has(g.slot) &&
		slices.ContainsFunc(e.changed, func(slot uint32) bool {
			return slot != g.slot && g.stored.Roster.Entry(slot).Occupied() && !e.gone.has(slot)
		})
}

func (b beyond) across(g lag) beyond {
	height := g.stored.Height()
	if b = b.byHeads(g); b.evidence.height() <= height {
		b.evidence = evidence{}
	}
	if g.paged && g.verified.Height() == height {
		if all := (evidence{g.sight.EvidenceBeyond(&g.stored.Sight)}); all[allPages] == nil || len(codec.Encode(&entry{kind: entryEvidence, evidence: all})) <= min(g.free, maxEvidence) {
			b.evidence, b.proved = all, g.sight.Over(g.stored)
			return b
		}
	}

	last := b.evidence
	if at := g.sight.At(g.slot); g.paged && g.slot < roster.MaxSlots && !at.Known.Whole() {
		b.evidence[ownPage] = []trust.Evidence{*g.sight.Prove(g.slot, height)}
	}
	if !g.sight.Known.Whole() || g.sight.Authority().Epoch > max(g.stored.Authority().Epoch, b.proved.Authority().Epoch) {
		b.evidence[newestEpoch] = checkpointsAbove(g.sight, height)
	}
	if b.proved = b.proved.Over(g.stored); !reflect.DeepEqual(last, b.evidence) {
		b.proved = b.evidence.over(new(trust.Verifier), &g.stored.Sight)
	}
	b.unpaged = excludedByPages(g.stored, g.sight)
	return b
}

// checkpointsAbove proves a sight's newest checkpoint from a height, without any page.
func checkpointsAbove(sight *trust.Sight, height uint64) []trust.Evidence {
	return []trust.Evidence{{Checkpoints: trust.Above(sight.Proof(), height), Proof: sight.Known.Prove(nil)}}
}

// excluded returns whom it shuts out, in as much detail as fits in some bytes.
func (b beyond) excluded(room int) (all []exclusions) {
	whole := distinct(slices.Concat([]exclusions{b.unstored}, b.inherited, b.unpaged))
	for i, e := range whole {
		if room < 2*minExclusions {
			return append(all, lostUpTo(heightOf(whole[i:])))
		}
		e.shrinkTo(room - minExclusions)
		all, room = append(all, e), room-len(codec.Encode(&e))
	}
	return all
}

// distinct leaves out those that tell nothing, or what an earlier one does.
func distinct(all []exclusions) (left []exclusions) {
	for _, e := range all {
		if !e.empty() && !slices.ContainsFunc(left, e.same) {
			left = append(left, e)
		}
	}
	return left
}

func heightOf(all []exclusions) (height uint64) {
	for i := range all {
		height = max(height, all[i].to)
	}
	return height
}
