package stamp

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// minWitnesses is how many signers must agree, however few the policy lets lie. No answer rests on one clock.
const minWitnesses = 2

// Evidence answers questions about time from some stamps. It checks each stamp that it relies on, so they may come from anywhere.
type Evidence struct {
	log      *trust.Trail
	holds    func(trust.Head) bool
	verifier *trust.Verifier
	// bySigner has each signer's stamps in the order of Compare.
	bySigner map[trust.SignerID][]Stamp
	checked  map[*Stamp]bool
}

// NewEvidence takes the end of a verified log, and a test of whether a head lies on that log.
func NewEvidence(log *trust.Trail, holds func(trust.Head) bool, stamps []Stamp) *Evidence {
	e := &Evidence{log, holds, new(trust.Verifier), map[trust.SignerID][]Stamp{}, map[*Stamp]bool{}}
	for _, s := range stamps {
		e.bySigner[s.Signer] = append(e.bySigner[s.Signer], s)
	}
	for _, own := range e.bySigner {
		slices.SortFunc(own, Compare)
	}
	return e
}

// A Span is what stamps show of the log's height at one time.
type Span struct {
	// Low is a height that was sealed by then.
	Low uint64
	// High is a height above which nothing was sealed by then, if Bounded is set.
	High    uint64
	Bounded bool
}

// Exact reports whether the height was Low and no other.
func (s Span) Exact() bool { return s.Bounded && s.High == s.Low }

// String says what is known, for a refusal that offers heights.
func (s Span) String() string {
	if !s.Bounded {
		return fmt.Sprintf("the signers' stamps show only that height %d was sealed by that time", s.Low)
	}
	return fmt.Sprintf("the signers' stamps put that time between heights %d and %d", s.Low, s.High)
}

// At bounds the height at a time. The accused are signers whose keys may be stolen, though the log does not say so yet.
func (e *Evidence) At(t time.Time, accused ...trust.SignerID) Span {
	// A signer's stamps are in the order of heights. Its head at that time lies between the last stamp
	// that it dated earlier and the first that it dated later. If its clock has jumped, those two are the wrong way round.
	ms := t.UnixMilli()
	before, after := e.lastBefore(ms), e.firstFrom(ms)
	widest := map[trust.SignerID]uint64{}
	for id, height := range after {
		widest[id] = max(height, before[id])
	}
	span := Span{Low: e.sealedBy(ms, accused)}
	if span.High, span.Bounded = e.atMost(widest, accused); span.Bounded {
		span.High = max(span.High, e.atLeast(before, accused))
	}
	return span
}

// TimeOf returns the earliest time by which the stamps show that a height was sealed.
func (e *Evidence) TimeOf(height uint64) (by time.Time, known bool) {
	const never = 1 << 46 // milliseconds, which is two thousand years
	// This is sort.Search for times that an int may not hold.
	first := int64(0)
	for end := int64(never); first < end; {
		if middle := (first + end) / 2; e.sealedBy(middle, nil) >= height {
			end = middle
		} else {
			first = middle + 1
		}
	}
	return time.UnixMilli(first).UTC(), first < never
}

// sealedBy returns the highest block that more signers than may lie held at a time. A stamp is no evidence
// of that if its own signer, or a quorum, dates a lower head later. Clocks that slip at different times thus do not add up.
func (e *Evidence) sealedBy(t int64, accused []trust.SignerID) uint64 {
	later := e.firstFrom(t + 1)
	limit, limited := e.atMost(later, accused)
	return e.atLeast(e.heights(slices.Backward, func(s *Stamp) bool {
		own, stamped := later[s.Signer]
		return t >= 0 && s.Time <= uint64(t) && (!stamped || s.Head.Height <= own) && (!limited || s.Head.Height <= limit)
	}), accused)
}

// lastBefore returns the highest head that each signer dates before a time, and firstFrom the lowest of its other heads.
func (e *Evidence) lastBefore(t int64) map[trust.SignerID]uint64 {
	return e.heights(slices.Backward, func(s *Stamp) bool { return t >= 0 && s.Time < uint64(t) })
}

func (e *Evidence) firstFrom(t int64) map[trust.SignerID]uint64 {
	return e.heights(slices.All, func(s *Stamp) bool { return t < 0 || s.Time >= uint64(t) })
}

// atLeast returns the highest of some heads that more signers than may lie have reached. It leaves out stolen keys,
// since over the years more may be stolen than may lie at once, and a thief can sign any old time.
func (e *Evidence) atLeast(held map[trust.SignerID]uint64, accused []trust.SignerID) uint64 {
	maps.DeleteFunc(held, func(id trust.SignerID, _ uint64) bool { return slices.Contains(accused, id) || e.stolen(id) })
	for _, height := range slices.Backward(slices.Sorted(maps.Values(held))) {
		authority := e.authorityAt(height)
		votes, witnesses := count(authority, held, accused, func(theirs uint64) bool { return theirs >= height })
		if votes > authority.Tolerance() && witnesses >= minWitnesses {
			return height
		}
	}
	return 0
}

// atMost returns the lowest of some heads above which a quorum has not voted. The votes of the
// accused count toward that quorum as they do toward a seal, as those of signers that may lie.
func (e *Evidence) atMost(stayed map[trust.SignerID]uint64, accused []trust.SignerID) (uint64, bool) {
	for _, height := range slices.Sorted(maps.Values(stayed)) {
		authority := e.authorityAt(height)
		votes, witnesses := count(authority, stayed, accused, func(theirs uint64) bool { return theirs <= height })
		if votes >= authority.Quorum() && witnesses >= minWitnesses {
			return height, true
		}
	}
	return 0, false
}

// heights returns, for each signer, the height of its first stamp in some order that is wanted, genuine, and for a head of this log.
func (e *Evidence) heights(order func([]Stamp) iter.Seq2[int, Stamp], wanted func(*Stamp) bool) map[trust.SignerID]uint64 {
	found := map[trust.SignerID]uint64{}
	for id, own := range e.bySigner {
		for i := range order(own) {
			if s := &own[i]; wanted(s) && e.sound(s) {
				found[id] = s.Head.Height
				break
			}
		}
	}
	return found
}

func (e *Evidence) sound(s *Stamp) bool {
	verdict, checked := e.checked[s]
	if !checked {
		verdict = e.holds(s.Head) && s.Genuine(e.verifier, e.log)
		e.checked[s] = verdict
	}
	return verdict
}

// count returns the votes of the signers whose heights agree, and how many of those signers are not accused.
func count(authority *trust.Authority, heights map[trust.SignerID]uint64, accused []trust.SignerID, agrees func(uint64) bool) (votes, witnesses int) {
	for id, height := range heights {
		if !agrees(height) || authority.Weight(id) == 0 {
			continue
		}
		votes += authority.Weight(id)
		if !slices.Contains(accused, id) {
			witnesses++
		}
	}
	return votes, witnesses
}

// authorityAt returns the signers that seal the block after a height.
func (e *Evidence) authorityAt(height uint64) *trust.Authority {
	then := e.log.Back(height)
	return then.Authority()
}

func (e *Evidence) stolen(id trust.SignerID) bool {
	handOver := e.log.Authority().Signers[id].HandOver
	return handOver != nil && handOver.Stolen
}
