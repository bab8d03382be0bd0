package relay

import (
	"math"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// onward has a depot rung by every relay, although its roots link only to the first few. Any other relay passes its rings to one of those.
// That needs a link between the two, and this release at both ends. So the first relays say whose rings reach them, and a root links to the rest itself.
type onward struct {
	// told is what a relay has last said.
	told *wire.Onward
	// strayFrom is when a root links to relays that none of its first has named, or 0 while there are none.
	strayFrom time.Duration
}

// passesRings reports whether the machine is one of more relays than a root links to. Each then keeps a link to every other,
// on which it gets the rings for its depots.
func (r *Relay) passesRings() bool {
	_, named := circuit.Named(r.feed.Sight(), r.config.Slot)
	return named && len(r.feed.Sight().Settings().Relays) > circuit.PerRoot
}

// tellOnward is a part of a relay's repair loop. A link that is held counts, or all roots would dial a relay that is only slow.
func (r *Relay) tellOnward() {
	if !r.passesRings() {
		r.onward.told = nil
		return
	}
	var from []uint32
	for _, t := range r.ties {
		if t.relays && t.onward != nil && (t.wanted || t.held()) {
			from = append(from, t.slot)
		}
	}
	slices.Sort(from)
	if from = slices.Compact(from); r.onward.told != nil && slices.Equal(from, r.onward.told.From) {
		return
	}
	r.onward.told = &wire.Onward{From: from[:min(len(from), trust.MaxRelays)]}
	frame := wire.Encode(r.onward.told)
	for _, link := range slices.Concat(r.served, r.feed.SettledDependants()) {
		link.Send(frame)
	}
}

func (r *Relay) showOnward(link node.Link) {
	if r.onward.told != nil && !r.feed.Roams(link) {
		node.Send(link, r.onward.told)
	}
}

// keepStrays is a root's part. It first gives the relays time to answer, and to link to each other.
func (r *Relay) keepStrays(ranked []trust.Relay) {
	if len(ranked) <= circuit.PerRoot {
		return
	}
	strays := slices.Clone(ranked[circuit.PerRoot:])
	for _, first := range ranked[:circuit.PerDepot] {
		if t := r.tieTo(first.Machine.Slot); t != nil && t.onward != nil {
			strays = slices.DeleteFunc(strays, func(relay trust.Relay) bool { return slices.Contains(t.onward.From, relay.Machine.Slot) })
		}
	}
	if len(strays) == 0 {
		r.onward.strayFrom = 0
	} else if r.onward.strayFrom == 0 {
		r.onward.strayFrom = r.now + answerTime + r.slack
	}
	if len(strays) > 0 && r.reached(r.onward.strayFrom) {
		r.keepRelays(strays, math.MaxInt, 0, quiet)
	}
}
