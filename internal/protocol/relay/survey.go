package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

const (
	// surveyLimit is the longest that traffic waits for answers.
	surveyLimit = 2 * time.Second
	// surveyStep is how often more machines are asked while it waits.
	surveyStep = 250 * time.Millisecond
)

// A survey asks around after a start or a wake, when the machine cannot tell whether
// what it holds is old. A source has answered once the machine has all that it claims.
type survey struct {
	relay *Relay
	// old are the links from before a wake, whose messages may be as old.
	old     []node.Link
	asked   []netip.AddrPort
	visits  []*visitor
	answers []answer
	retry   func()
	step    node.Timer
}

type answer struct {
	from    trust.PublicKey
	replica bool
	// upstream marks a replica or a parent, on whose word the machine depends anyway.
	upstream bool
}

// Survey starts to ask for what the machine may have missed. It calls retry whenever Surveyed may have changed.
func (r *Relay) Survey(retry func()) {
	s := &survey{relay: r, retry: retry}
	for _, a := range r.followed() {
		s.old = append(s.old, a.link)
	}
	r.survey = s
	for range 1 + min(1, len(s.old)) {
		s.ask(0)
	}
	r.env.After(surveyLimit, func() {
		if r.survey == s {
			r.survey = nil
			retry()
		}
	})
}

// Surveyed reports whether traffic with a peer need wait no longer. If it must, more machines are asked.
func (r *Relay) Surveyed(peer trust.PublicKey) bool {
	s := r.survey
	if s == nil {
		return true
	}
	if s.collect(); s.enoughFor(peer) {
		return true
	}
	if s.step == nil {
		s.ask(0)
		s.ask(0)
		s.ask(r.depot) // which may be all that it can reach
		s.step = r.env.After(surveyStep, func() {
			s.step = nil
			s.retry()
		})
	}
	return false
}

func (r *Relay) followed() []*attempt {
	return slices.DeleteFunc([]*attempt{r.main.current, r.side.current}, func(a *attempt) bool { return a == nil })
}

// enoughFor wants two answers besides the peer's own, of which one is not from upstream.
// A network of a few machines has no such two, and is done when a replica and all of them have answered.
func (s *survey) enoughFor(peer trust.PublicKey) bool {
	others, independent, machines := 0, false, 0
	for _, a := range s.answers {
		if a.from != peer {
			others, independent = others+1, independent || !a.upstream
		}
		if !a.replica {
			machines++
		}
	}
	everyone := machines < len(s.answers) && machines+1 >= int(s.relay.feed.State().Summary.Machines)
	return others >= 2 && independent || everyone
}

// ask visits a machine that it has not asked yet and does not mean to follow: in a depot, unless that is 0.
func (s *survey) ask(depot roster.Depot) {
	r, table := s.relay, s.relay.feed.State().Roster
	start := r.env.Rand().Uint32N(max(1, table.Slots()))
	for step := range table.Slots() {
		slot := (start + step) % table.Slots()
		entry := table.Entry(slot)
		if !entry.Occupied() || slot == r.config.Slot || depot != 0 && entry.Depot != depot || slices.Contains(s.asked, entry.Address) ||
			len(s.old) == 0 && !r.config.Direct && len(r.place.Parents) > 0 && slot == r.place.Parents[0] {
			continue
		}
		v := visit(r.env, r.feed, candidate{address: entry.Address.String()}, nil)
		v.heard, s.asked, s.visits = r.heard, append(s.asked, entry.Address), append(s.visits, v)
		return
	}
}

// heard follows each message from a source.
func (r *Relay) heard() {
	if s := r.survey; s != nil && s.collect() {
		s.retry()
	}
}

// collect notes the new answers, and ends the visits that brought them.
func (s *survey) collect() (news bool) {
	r, before := s.relay, len(s.answers)
	s.visits = slices.DeleteFunc(s.visits, func(v *visitor) bool {
		level := r.feed.Level(v.link)
		if level {
			s.note(answer{from: v.link.Peer()})
			v.end()
		}
		return level
	})
	for _, a := range r.followed() {
		if !slices.Contains(s.old, a.link) && r.feed.Level(a.link) {
			s.note(answer{from: a.link.Peer(), replica: a.replica})
		}
		for i := range s.answers {
			s.answers[i].upstream = s.answers[i].upstream || s.answers[i].from == a.link.Peer()
		}
	}
	return len(s.answers) > before
}

func (s *survey) note(given answer) {
	if !slices.ContainsFunc(s.answers, func(a answer) bool { return a.from == given.from }) {
		s.answers = append(s.answers, given)
	}
}
