package relay

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A search finds sources beyond the standing links. It is the only part of a machine that dials to look for news.
//
// Whatever suggests an address adds a lead to one list: an answer to a ping, a stranger's datagram, or a guess
// that is made because the machine waits for something. The search dials the leads in the order of their origins,
// and drops those that the budget does not cover. So trouble changes whom a machine dials and how soon, but
// never how often.
//
// Invariants:
//   - Every dial takes one token from the budget, and leaves the reserve of its origin.
//   - A dial that may leave the depot also takes a permit from the owner of the uplink: see feed/permits.go.
//   - No lead is dialled while maxHandshakes are under way. On an overloaded host or line, more would finish no sooner.
//   - Hearsay can fill only maxHearsay places of the list, and its handshakes hold up no other lead.
type search struct {
	relay  *Relay
	budget *rate.Limiter
	leads  []lead
	urges  [needs]urge
	timer  node.Timer
}

const maxHandshakes, maxHearsay = 3, 3

// An Origin says where a lead came from. Its number is how many tokens a dial must leave in the budget,
// so no origin can starve a more trustworthy one.
type Origin int

// The origins, from the most trustworthy.
const (
	// routine is the machine's own timer, and leads to an address that the machine has chosen itself.
	routine Origin = 0
	// Waiting is something that the machine waits for.
	Waiting Origin = 2
	// hearsay is a datagram that anyone could have sent.
	hearsay Origin = 5
	// LongShot is an address that has already failed to answer a datagram.
	LongShot Origin = 6
)

// A lead is an address that may have news.
type lead struct {
	candidate
	// due is the uptime until which the standing links get to bring that news.
	due time.Duration
	// useful, if set, is asked just before the dial.
	useful func() bool
}

func newBudget() *rate.Limiter { return rate.NewLimiter(rate.Every(dialGap), dialBurst) }

// Afford takes one dial from the budget, if that has room. It is for a caller that speaks its own protocol on the link.
func (r *Relay) Afford(why Origin) bool {
	return r.search.budget.TokensAt(r.clock()) >= float64(why)+1 && r.search.budget.AllowN(r.clock(), 1)
}

// add lists a lead, to be dialled after a wait. It replaces a like one that is due later.
func (s *search) add(to candidate, why Origin, wait time.Duration, useful func() bool) {
	alike, due := 0, s.relay.env.Uptime()+wait
	s.leads = slices.DeleteFunc(s.leads, func(l lead) bool { return l.origin == why && l.address == to.address && l.due > due })
	for _, other := range s.leads {
		if other.origin == why && other.address == to.address {
			return
		}
		if other.origin == why {
			alike++
		}
	}
	if why == hearsay && alike >= maxHearsay {
		return
	}
	to.origin = why
	s.leads = append(s.leads, lead{to, due, useful})
	s.plan()
}

func (s *search) lists(address string) bool {
	return slices.ContainsFunc(s.leads, func(l lead) bool { return l.address == address })
}

// plan sets the timer for the first lead or urge that is due.
func (s *search) plan() {
	var times []time.Duration
	for _, l := range s.leads {
		times = append(times, l.due)
	}
	for _, u := range s.urges {
		if u.active {
			times = append(times, u.due)
		}
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	if len(times) > 0 {
		s.timer = s.relay.env.After(max(0, slices.Min(times)-s.relay.env.Uptime()), s.step)
	}
}

func (s *search) step() {
	r, now := s.relay, s.relay.env.Uptime()
	if r.stopped {
		return
	}
	for need := range needs {
		s.pursue(need)
	}
	leads := s.leads
	s.leads = nil
	slices.SortStableFunc(leads, func(a, b lead) int { return cmp.Compare(a.origin, b.origin) })
	for _, l := range leads {
		switch {
		case now < l.due:
			s.leads = append(s.leads, l)
		case l.useful != nil && !l.useful(), !s.hasRoomFor(l.origin):
		case l.permitted:
			s.dial(l.candidate)
		default:
			r.askPermit(wire.ToDial, func(granted bool) {
				if granted {
					s.dial(l.candidate)
				}
			})
		}
	}
	s.plan()
}

func (s *search) hasRoomFor(why Origin) bool {
	return s.handshakes(why) < maxHandshakes && s.budget.TokensAt(s.relay.clock()) >= float64(why)+1
}

func (s *search) dial(to candidate) {
	if s.hasRoomFor(to.origin) && s.relay.Afford(to.origin) {
		if s.relay.try(to); to.replica() {
			s.relay.pings.lastResortDue = s.relay.env.Uptime() + longRest
		}
	}
}

// handshakes counts the dials that have been taken, and are making progress.
func (s *search) handshakes(why Origin) int {
	return s.relay.count(func(t *tie) bool {
		return t.slow() && t.link.Silence() < hedge+s.relay.slack && (t.origin < hearsay || why >= hearsay)
	})
}
