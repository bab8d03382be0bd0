package relay

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// This file chooses the deputies of a machine that reaches no relay. Perhaps only one machine of the depot has a way out.

const (
	// A deputy has deputyTime to reach a relay, which allows for several addresses that do not answer.
	deputyTime = 2 * answerTime
	// maxDraw bounds the children that have their turn at one time.
	maxDraw = 16
)

// A rota is what a machine remembers of its children as deputies.
type rota struct {
	// veterans are the slots of the last two that reached a relay. They need no turn, even on a new link.
	veterans []uint32
	turns    map[node.Link]turn
	// began is when the machine last lacked no relay, and width is how many it may draw next.
	began time.Duration
	width int
}

// A turn says when a child linked to this machine, and when it was last made a deputy, if ever.
type turn struct{ linkedAt, triedAt time.Duration }

func (r *rota) restart(now time.Duration) { r.began, r.width = now, feed.Roots }

func (r *rota) succeeded(slot uint32) {
	others := slices.DeleteFunc(r.veterans, func(v uint32) bool { return v == slot })
	r.veterans = append([]uint32{slot}, others[:min(len(others), feed.Roots-1)]...)
}

// draw picks those that have gone longest without a turn. The newest link goes first, since its machine may be the one that was missing.
// A wide draw doubles each time, but only until every child has had one turn since the relays were lost.
func (r *rota) draw(children []node.Link, count int, wide bool) []node.Link {
	slices.SortStableFunc(children, func(a, b node.Link) int { return cmp.Compare(r.turns[a].triedAt, r.turns[b].triedAt) })
	waiting := 0
	for i, link := range children {
		if r.turns[link].triedAt <= r.began {
			waiting++
		}
		if t := r.turns[link]; t.triedAt == 0 && t.linkedAt > r.turns[children[0]].linkedAt {
			children[0], children[i] = link, children[0]
		}
	}
	if wide {
		count = max(count, min(r.width, waiting))
	}
	r.width = min(2*count, maxDraw)
	return children[:min(len(children), count)]
}

func (s *rings) isVeteran(child node.Link) bool {
	slot, _ := access.Member(child)
	return slices.Contains(s.rota.veterans, slot) && !s.chart.denied(slot)
}

// chooseDeputies keeps the veterans, and draws others unless two of those have a relay.
// Only a root that gets nothing from outside searches widely, from its second draw on.
// Otherwise the relays are probably down, or the line is full, and more dials would only add to that.
func (s *rings) chooseDeputies(children []node.Link) (chosen []node.Link) {
	found := slices.ContainsFunc(children, s.hasRelay)
	if found {
		s.rota.restart(s.now)
	}
	gotOut := func(t *tie) bool { return (t.relays || t.replica()) && !t.untouched() }
	wide := s.rota.width > feed.Roots && s.head && s.shutIn() && s.count(gotOut) == 0
	var others []node.Link
	proved := 0
	for _, i := range s.env.Rand().Perm(len(children)) {
		link := children[i]
		switch slot, _ := access.Member(link); {
		case s.chart.denied(slot):
		case s.isVeteran(link) && s.hasRelay(link):
			chosen, proved = append(chosen, link), proved+1
		case s.isVeteran(link), wide && s.reports[link].Parent:
			chosen = append(chosen, link) // a parent searches among its own children for as long as it is a deputy
		default:
			others = append(others, link)
		}
	}
	return append(chosen, s.rota.draw(others, max(0, feed.Roots-proved), wide)...)
}

// depute makes deputies of exactly the chosen children. Each must report anew, so one that has died does not count as having a relay.
func (s *rings) depute(children, chosen []node.Link) {
	for _, link := range children {
		if slices.Contains(chosen, link) {
			s.appoint(link)
		} else if s.deputies[link] != nil {
			delete(s.deputies, link)
			s.reports[link] = wire.RingReport{Parent: s.reports[link].Parent}
			node.Send(link, &wire.Depute{})
		}
	}
}

func (s *rings) appoint(child node.Link) {
	s.deputies[child], s.reports[child] = rate.NewLimiter(ringRate, ringBurst), wire.RingReport{Parent: s.reports[child].Parent}
	s.rota.turns[child] = turn{triedAt: s.now}
	node.Send(child, &wire.Depute{On: true})
}
