package census

import (
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/feed"
)

// A tree follows a poll down the relays of one depot.
type tree struct {
	// mute says for each rank so far whether its machine was asked and gave no answer.
	mute           []bool
	replicaUnheard bool
}

// place takes a depot's reports in the order of their slots. A machine takes seconds to replace relays that hang,
// so its silence says nothing about it while neither of them answers. The same holds for a root while a replica does not.
// Its report then becomes Unreached, unless a direct call has reached it.
func (t *tree) place(report *control.MachineReport) {
	rank, mute := len(t.mute), report.Answer == control.Silent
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
	}
}
