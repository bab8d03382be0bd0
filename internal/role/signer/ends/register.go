package ends

import (
	"math"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/clock"
)

// never is an uptime before any other.
const never = time.Duration(math.MinInt64 / 2)

// A register is what one signer has seen of each machine in the roster.
type register struct {
	env   node.Env
	clock *clock.Clock
	// roster is the one that machines follows. That is indexed by slot.
	roster   roster.Roster
	machines []machine
	// expired counts, by depot, the lasting machines that have been suspended as idle. It drains at the approved rate.
	expired map[roster.Depot]float64
}

// A machine is one slot of the register. The zero value is a vacant one.
type machine struct {
	history
	// sponsors are the machines that were last near it. They are stored too.
	sponsors []sponsor
	depot    roster.Depot
	term     roster.Term
	// heardAt is the uptime of its last sign of life, askedAt that of the last call,
	// and dueUntil that up to which its last roll call is recent enough for a vote.
	heardAt, askedAt, dueUntil time.Duration
	// wantsWitness says that it is silent, and a call for ephemeral machines alone has found nobody at its site.
	wantsWitness bool
}

// A history is the part of a machine that is stored.
type history struct {
	occupant [2]byte
	identity [8]byte
	standing roster.Standing
	// lan is the last that it has named while it was not mobile, if it is located. Mobile is its last word.
	lan             [8]byte
	located, mobile bool
	// seen is the date of its last sign of life, in Unix seconds, or 0.
	seen uint64
	// unheard is for how long the signer has asked for it in vain. Silent is the part of
	// that which counts toward an end, since its last suspension or resumption.
	unheard, silent time.Duration
}

func (m *machine) vacant() bool { return m.depot == 0 }

func (m *machine) ephemeral() bool { return m.term.Idle > 0 }

func (m *machine) idle() bool { return m.standing.Holder == roster.Idleness }

func (m *machine) locate(site wire.Site) {
	if m.located, m.mobile = true, site.Mobile; !site.Mobile {
		m.lan = site.LAN
	}
}

// follow brings the register up to a head, and reports whether any machine with a term has changed.
func (g *register) follow(head *trust.State) (hasTerms bool) {
	g.machines = append(g.machines, make([]machine, max(0, int(head.Roster.Slots())-len(g.machines)))...)[:head.Roster.Slots()]
	for change := range head.Roster.Differing(g.roster) {
		m, entry := &g.machines[change.Slot], change.Entry
		if !entry.Occupied() {
			*m = machine{}
			continue
		}
		if m.occupant != entry.Occupant || m.identity != entry.Binding.Identity {
			*m = machine{history: history{occupant: entry.Occupant, identity: entry.Binding.Identity, standing: entry.Standing}}
		}
		if m.vacant() {
			m.heardAt, m.askedAt, m.dueUntil = never, never, never
		} else if m.depot != entry.Depot {
			m.located, m.silent, m.sponsors = false, 0, nil
		}
		m.depot, m.term = entry.Depot, entry.Binding.Term
		if m.standing != entry.Standing {
			if m.standing, m.silent = entry.Standing, 0; m.idle() && !m.ephemeral() {
				g.expired[m.depot]++
			}
		}
		hasTerms = hasTerms || m.term != roster.Term{}
	}
	g.roster = head.Roster
	return hasTerms
}

// noteUpdates takes a machine's admission and its rotations as signs of life, at their blocks' dates.
// Only a replica dates a block. But one that gives an early date could as well have withheld the update.
func (g *register) noteUpdates(applied []trust.Applied) {
	for i := range applied {
		age := max(0, g.now().Sub(time.UnixMilli(int64(applied[i].Header.Time))))
		for _, e := range applied[i].Effects {
			if (e.Kind == trust.KindAdmit || e.Kind == trust.KindRotate) && e.New.Target().Ref().In(g.roster.Entry(e.New.Slot)) {
				g.hear(e.New.Slot, min(age, roll.Seconds(math.MaxUint64)))
			}
		}
	}
}

// now is the time of most signers' clocks, or else of this one's.
func (g *register) now() time.Time {
	now, _ := g.clock.Now()
	return now
}

// at returns the machine in a slot, or nil.
func (g *register) at(slot uint32) *machine {
	if uint64(slot) >= uint64(len(g.machines)) || g.machines[slot].vacant() {
		return nil
	}
	return &g.machines[slot]
}

// all yields the machines by slot.
func (g *register) all(yield func(uint32, *machine) bool) {
	for slot := range g.machines {
		if m := &g.machines[slot]; !m.vacant() && !yield(uint32(slot), m) {
			return
		}
	}
}

// hear notes a sign of life of some age.
func (g *register) hear(slot uint32, age time.Duration) {
	if m, at := g.at(slot), g.env.Uptime()-age; m != nil && at > m.heardAt {
		m.heardAt, m.unheard, m.silent = at, min(m.unheard, age), min(m.silent, age)
		m.seen = max(1, uint64(max(0, g.now().Add(-age).Unix())))
	}
}

// asked adds to the time for which a machine is unheard, after a call that began some time after the one before.
// The first call that it misses adds nothing without a witness, who would have told of a later sign of life.
func (m *machine) asked(c *call, between time.Duration, witnessed bool) {
	if c.began <= m.askedAt {
		return
	}
	if witnessed || m.askedAt > m.heardAt {
		m.unheard = min(m.unheard+min(between, c.began-m.askedAt), max(0, c.began-m.heardAt))
	}
	m.askedAt = c.began
}
