package census

import (
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/feed"
	polls "meshlock/internal/protocol/poll"
)

// A tree follows a poll down the relays of one depot.
type tree struct {
	// mute says for each rank so far whether its machine was asked and gave no answer.
	mute           []bool
	replicaUnheard bool
	// broods has the children of each mute parent, by its rank.
	broods map[int]brood
	// calledUpTo is the last rank that the machines so far would have called directly.
	calledUpTo int
}

// A brood counts a parent's children, those of them that gave no answer, and those of these that no depot-mate has called.
type brood struct{ children, missing, uncalled int }

// hasOrphans reports whether some children of a mute parent may have lost their spare too, and be about to find that out.
// That holds for any missing child that only the tree has asked, and if over a quarter of the children are missing.
func (t *tree) hasOrphans() bool {
	for _, b := range t.broods {
		if b.uncalled > 0 || 4*b.missing > b.children {
			return true
		}
	}
	return false
}

func (t *tree) countChild(rank int, missing bool) {
	if rank < feed.Roots {
		return
	}
	if parent, _ := feed.ParentAndSpare(rank); t.mute[parent] {
		b := t.broods[parent]
		b.children++
		if missing {
			b.missing++
		}
		if missing && rank > t.calledUpTo {
			b.uncalled++
		}
		t.broods[parent] = b
	}
}

// place takes a depot's reports in the order of their slots. A machine takes seconds to replace relays that hang,
// so its silence says nothing about it while neither of them answers. The same holds for a root while a replica does not.
// Its report then becomes Unreached, unless a direct call has reached it. Caller says that the machine has called its depot-mates.
func (t *tree) place(report *control.MachineReport, caller bool) {
	rank, mute := len(t.mute), report.Answer == control.Silent
	t.countChild(rank, mute && report.Refused != control.StateBlocked) // even if a call was refused, since a router may have done that
	switch {
	case !mute || report.Reached():
	case rank < feed.Roots:
		if t.replicaUnheard {
			report.Answer = control.Unreached
		}
	default:
		parent, spare := feed.ParentAndSpare(rank)
		if t.mute[parent] && t.mute[spare] {
			report.Answer = control.Unreached
		}
	}
	if report.Refused != control.StateBlocked { // the others pass over a denied machine when they take their places
		t.mute = append(t.mute, mute)
		if caller {
			t.calledUpTo = rank + polls.MateReach
		}
	}
}
