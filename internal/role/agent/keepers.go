package agent

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

// A machine's keepers are a few others that anyone can name from the roster.
// They stand in for the coordinator in two things.
//
// A machine that has moved rotates, which puts its new address in the roster.
// Until that is sealed, which may be never in a depot that is cut off, it leaves
// a signed hint with them. Whoever finds nobody at its old address asks them.
//
// And they hold its re-vouched credential however many others there are.
const (
	errandLimit = 3 * time.Second
	// keepersEach is the number of keepers in the depot, and again in others.
	keepersEach = 3
	// reprobeAfter is the first pause before silent keepers are asked again. The pauses double.
	reprobeAfter = 500 * time.Millisecond
)

// askKeepers asks a slot's keepers what they hold of it.
func (a *Agent) askKeepers(slot uint32, answer func(wire.Message)) {
	for _, keeper := range keepers(a.older, slot) {
		a.ask(keeper, &wire.WhereIs{Slot: slot}, answer)
	}
}

// keepers returns the slots of the next few machines after a slot in its depot, and of the
// next few outside it. Heads that differ a little name nearly the same.
func keepers(table roster.Roster, slot uint32) (slots []uint32) {
	depot, count := table.Location(slot).Depot, table.Slots()
	members := slices.DeleteFunc(slices.Collect(table.Members(depot)), func(other uint32) bool { return other == slot })
	next, _ := slices.BinarySearch(members, slot)
	for i := range min(keepersEach, len(members)) {
		slots = append(slots, members[(next+i)%len(members)])
	}
	for step, all := uint32(1), len(slots)+keepersEach; step < count && len(slots) < all; step++ {
		if other := (slot + step) % count; table.Location(other).Depot != depot && table.Entry(other).Occupied() {
			slots = append(slots, other)
		}
	}
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(a-slot, b-slot) })
	return slots
}

// keepWhereabouts takes an unasked hint only from its own machine, so that a
// stranger cannot put an older one back.
func (a inbound) keepWhereabouts(link node.Link, hint *wire.Whereabouts) {
	if link.Peer() == hint.Credential.Identity {
		a.places.keepHint(&a.view, hint)
	}
	a.hangUp(link)
}

func (a inbound) tellWhere(link node.Link, slot uint32) {
	if p := a.places.of(&a.view, slot); p.hint != nil {
		node.Send(link, p.hint)
	} else if at := a.revouches.index(slot); at >= 0 {
		node.Send(link, &wire.Found{Credential: &a.revouches.held[at]})
	}
	a.hangUp(link)
}

// A search asks a slot's keepers whether its machine has moved. A full line looks the same as a machine
// that has gone, so it asks by datagram, and dials only one that says so, or else, if no relay has answered either, one that has not answered.
type search struct {
	// holding said that they have a hint, and are yet to be dialled.
	asked, holding   []uint32
	askedAt, again   time.Duration
	visited, fetched bool
	// reprobeAt is when those that have not answered are asked again, if the want's first packet still waits then.
	reprobeAt time.Duration
}

func (w *want) askKeepers() {
	a, s, now := w.agent, &w.search, w.agent.env.Uptime()
	switch {
	case !a.head.Entry(w.slot).Occupied():
	case len(s.holding) > 0:
		w.visitHolder()
	case now >= s.again:
		*s = search{asked: keepers(a.older, w.slot), askedAt: now, again: now + max(wantLimit, now-w.began)}
		for _, keeper := range secondKeepers(a.State(), w.slot) {
			if !slices.Contains(s.asked, keeper) {
				s.asked = append(s.asked, keeper)
			}
		}
		s.again = min(s.again, now+announceInterval)
		w.probeKeepers()
	case !s.visited && len(s.asked) > 0 && now-s.askedAt >= searchAfter && !w.call.ReachesRelay() && a.relay.Afford(relay.LongShot):
		s.visited = true
		w.fetchHint(s.asked[a.env.Rand().IntN(len(s.asked))])
	case !s.fetched && now >= s.reprobeAt && now-w.began < wantLimit:
		w.probeKeepers()
	}
}

func (w *want) probeKeepers() {
	a, s, now := w.agent, &w.search, w.agent.env.Uptime()
	s.reprobeAt = now + reprobeAfter + (now - s.askedAt)
	for _, keeper := range s.asked {
		a.env.SendProbe(a.addressOf(keeper), codec.Encode(&wire.HintProbe{Network: wire.HintTag(a.keys.network), Slot: w.slot}))
	}
}

func (a *Agent) onHintProbe(from netip.AddrPort, probe *wire.HintProbe) {
	if !probe.Answer {
		probe.Answer, probe.Held = true, a.places.of(&a.view, probe.Slot).hint != nil
		a.env.SendProbe(from, codec.Encode(probe))
		return
	}
	if w := a.room.bySlot[probe.Slot]; w != nil {
		s := &w.search
		if i := slices.IndexFunc(s.asked, func(keeper uint32) bool { return a.addressOf(keeper) == from }); i >= 0 {
			keeper := s.asked[i]
			if s.asked = slices.Delete(s.asked, i, i+1); probe.Held {
				s.visited, s.holding = true, append(s.holding, keeper)
				if len(s.holding) == 1 && !s.fetched {
					w.visitHolder()
				}
			}
		}
	}
}

// visitHolder dials one at a time, since the first usually serves.
func (w *want) visitHolder() {
	if s := &w.search; w.agent.relay.Afford(relay.Waiting) {
		w.fetchHint(s.holding[0])
		s.holding, s.fetched = s.holding[1:], true
	}
}

func (w *want) fetchHint(keeper uint32) {
	a := w.agent
	a.runErrand(keeper, func(node.Link) wire.Message { return &wire.WhereIs{Slot: w.slot} }, func(m wire.Message) {
		if hint, ok := m.(*wire.Whereabouts); ok && hint.Credential.Slot == w.slot && a.places.keepHint(&a.view, hint) && !w.over {
			w.dial()
		}
	})
}

// ask is an errand that looks for news, which the budget for that may not allow.
func (a *Agent) ask(slot uint32, question wire.Message, answer func(wire.Message)) {
	if a.relay.Afford(relay.Waiting) {
		a.runErrand(slot, func(node.Link) wire.Message { return question }, answer)
	}
}

func (a *Agent) addressOf(slot uint32) netip.AddrPort {
	return cmp.Or(a.places.of(&a.view, slot).worked, a.head.Entry(slot).Address)
}

// An errand is one message to a keeper, and its answer, which is nil if none comes.
type errand struct {
	message func(node.Link) wire.Message
	answer  func(wire.Message)
	timer   node.Timer
}

func (a *Agent) runErrand(slot uint32, message func(node.Link) wire.Message, answer func(wire.Message)) {
	if slot != a.self.credential.Slot {
		a.runErrandAt(a.addressOf(slot).String(), message, answer)
	}
}

func (a *Agent) runErrandAt(address string, message func(node.Link) wire.Message, answer func(wire.Message)) {
	e := &errand{message: message, answer: answer}
	link := a.env.Dial(address, trust.PublicKey{}, e)
	e.timer = a.env.After(errandLimit, func() { e.Received(link, nil) })
}

func (e *errand) Opened(link node.Link)          { node.Send(link, e.message(link)) }
func (e *errand) Closed(link node.Link, _ error) { e.Received(link, nil) }

func (e *errand) Received(link node.Link, message wire.Message) {
	e.timer.Stop()
	link.Close()
	e.answer(message)
}
