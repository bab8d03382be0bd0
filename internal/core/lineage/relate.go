package lineage

import (
	"slices"

	"meshlock/internal/core/codec"
)

// A Head is a sealed block with the lineage of its state.
type Head struct {
	Height uint64
	Hash   [32]byte
	Lineage
	// complete says that Extend has listed every run of the head's history.
	complete bool
}

// Extend adds the older runs that an earlier checkpoint lists. It does nothing unless that checkpoint has the oldest run
// of the head. A run's ID hashes all the history before it, so the added runs are then the head's own.
func (h Head) Extend(earlier *Lineage) Head {
	if !h.truncated() {
		return h
	}
	if at := slices.Index(earlier.Runs, h.Runs[0]); at >= 0 {
		h.Runs, h.complete = slices.Concat(earlier.Runs[:at], h.Runs), len(earlier.Runs) < MaxRuns
	}
	return h
}

// truncated reports whether the head may have had runs before those that it lists.
func (h Head) truncated() bool { return len(h.Runs) >= MaxRuns && !h.complete }

// A Relation is what one head is to another, which is not above it.
type Relation uint8

const (
	// Rival means that the two heads are on different branches.
	Rival Relation = iota
	// Descendant means that the head follows from the other, or is that head.
	Descendant
	// Superseding means that the head is on another branch, which has replaced that of the other.
	Superseding
	// Untold means that the other head is older than all the runs that this one still lists.
	// It may be an ancestor or a rival, and only hashes can tell.
	Untold
)

// Relate says what a head is to one that is not above it.
func Relate(lower, higher Head) Relation {
	return higher.relationTo(span(lower.Point()))
}

// A Point names a head by its run, its height and its hash. That is enough for a higher head to tell whether it has that head.
type Point span

// Code implements codec.Value.
func (p *Point) Code(c *codec.Coder) {
	p.Stretch.Code(c)
	c.Fixed(p.end[:])
}

// Point returns the name of the head.
func (h Head) Point() Point { return Point{Stretch{h.Current(), h.Height}, ShortHash(h.Hash[:])} }

// Includes reports whether the head is proved to have all the revocations of another: it is that head, descends from it, or supersedes it.
func (h Head) Includes(other Point) bool {
	relation := h.relationTo(span(other))
	return relation == Descendant || relation == Superseding
}

// Continues is Includes for a head of which only the run and the height are known.
func (h Head) Continues(other Stretch) bool {
	own, listed := find(h.spans(), other.Run)
	return listed && other.Last <= own.Last || h.Covers(other)
}

// A span is the blocks of one run in one head's history.
type span struct {
	Stretch
	// end names the block at the height Last.
	end ShortHash
}

// spans returns the runs of a head's history, the oldest first. The blocks before the
// first run count as one, unless runs may have been dropped from the list.
func (h Head) spans() []span {
	spans, id := make([]span, 0, len(h.Runs)+1), ID{}
	for i, run := range h.Runs {
		if i > 0 || !h.truncated() {
			spans = append(spans, span{Stretch{id, run.First - 1}, run.Parent})
		}
		id = run.ID
	}
	return append(spans, span{Stretch{id, h.Height}, ShortHash(h.Hash[:])})
}

func find(spans []span, run ID) (span, bool) {
	if i := slices.IndexFunc(spans, func(s span) bool { return s.Run == run }); i >= 0 {
		return spans[i], true
	}
	return span{}, false
}

// relationTo says what h is to the last block of a span.
func (h Head) relationTo(other span) Relation {
	own, listed := find(h.spans(), other.Run)
	switch {
	case other.Last == 0, listed && (other.Last < own.Last || other.Last == own.Last && other.end == own.end):
		return Descendant
	case h.Covers(other.Stretch):
		return Superseding
	case h.truncated() && other.Last < h.Runs[0].First:
		return Untold
	default:
		return Rival
	}
}

// SupersedesAt reports whether the head supersedes a branch that may have had a block of its own at a height.
func (h Head) SupersedesAt(height uint64) bool {
	return slices.ContainsFunc(h.Superseded, func(s Stretch) bool {
		own, listed := find(h.spans(), s.Run)
		return height <= s.Last && (!listed || s.Run == ID{} || height >= own.Last)
	})
}

// Parted reports whether neither of two heads, of any heights, can be shown to descend from the other.
// It is false of two rivals within one run, which only signers that lie or have
// lost votes unawares can seal.
func Parted(a, b Head) bool {
	if a.Height > b.Height {
		a, b = b, a
	}
	if a.Current() == b.Current() {
		return false
	}
	return Relate(a, b) != Descendant
}

// Rivals reports whether the runs of two heads, of any heights, show them to be on different branches.
func Rivals(a, b Head) bool {
	if a.Height > b.Height {
		a, b = b, a
	}
	return Parted(a, b) && Relate(a, b) != Untold
}

// Shared returns the greatest height up to which two heads are proved to have the same
// blocks. It is 0 if they list no run in common.
func Shared(a, b Head) uint64 {
	theirs := b.spans()
	for _, ours := range slices.Backward(a.spans()) {
		other, listed := find(theirs, ours.Run)
		if !listed || ours.Run == (ID{}) {
			continue
		}
		if ours.Last == other.Last && ours.end != other.end {
			return ours.Last - 1
		}
		return min(ours.Last, other.Last)
	}
	return 0
}

// SharedAtMost returns the greatest height up to which two heads may have the same blocks. It is
// Shared if they list a run in common. Otherwise they parted before any run that one has and the other would list.
func SharedAtMost(a, b Head) uint64 {
	if slices.ContainsFunc(a.Runs, func(run Run) bool { return slices.Contains(b.Runs, run) }) {
		return Shared(a, b)
	}
	height := min(a.Height, b.Height)
	for _, pair := range [][2]Head{{a, b}, {b, a}} {
		ours, theirs := pair[0].Runs, pair[1]
		if len(ours) > 0 && (!theirs.truncated() || theirs.Runs[0].First <= ours[0].First) {
			height = min(height, ours[0].First-1)
		}
	}
	return height
}

// Unsuperseded returns the stretches that a live head must supersede, for the machines on
// a rival head and on all that head's ancestors to move. It is empty if there are none left.
func Unsuperseded(live, rival Head) (stretches []Stretch) {
	if Relate(live, rival) == Untold {
		return nil // the rival may descend from the live head, and is then for a recovery to continue
	}
	for _, s := range newest(rival.spans()) {
		// Earlier runs that the live head no longer lists are most likely its own, and would crowd the list.
		if relation := live.relationTo(s); relation == Rival || relation == Untold && s.Run == rival.Current() {
			stretches = append(stretches, s.Stretch)
		}
	}
	return stretches
}
