package feed

import (
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// When a depot is late, all its machines are. If each looked outside for news, they would fill the line that the news must cross.
// So the top of the tree owns the uplink, and a machine needs its permit to cross on a guess. The question goes up the tree.
//
// Invariants:
//   - An owner grants at a fixed rate, whatever the size of its depot, and grants nothing while it fetches a head.
//   - An owner that has long heard no replica limits only fetches of a head, since any machine may be the depot's only way out.
//   - Silence holds nobody back. A machine whose parent does not answer decides as an owner would.
//   - Refusals do not hold a depot back for good. A few machines win a permit by lot, which only verified chunks take away.

// allowances say how often an owner grants each outing, and how many at once.
var allowances = [wire.Outings]struct {
	every time.Duration
	burst int
}{
	wire.ToPing: {time.Second / 8, 64},
	wire.ToDial: {time.Second, 12},
	wire.ToHail: {time.Second, 12},
	// By the next, the first has chunks to show.
	wire.ToFetch: {fetch.Patience, 1},
}

const (
	// The first lotRanks always win the lot, and later ranks ever more seldom. A draw holds for lotLife, which covers a ping and its dial.
	lotRanks, lotLife = 2, fetch.Limit / 2
	// maxAsking bounds the questions that children can make a machine remember.
	maxAsking = 1024
)

// permits is a machine's part in that.
type permits struct {
	*station
	// asking has the questions that a parent has yet to answer, by their tags.
	asking map[uint32]func(granted bool)
	tag    uint32

	budgets [wire.Outings]*rate.Limiter
	// suppliedAt is the last uptime at which this machine is known to have heard a replica or a parent that it follows.
	suppliedAt time.Duration

	wonLot    bool
	lotEndsAt time.Duration
}

// AskPermit says, at once or within fetch.Hedge, whether the machine may cross its depot's uplink to look for news.
// A root needs nobody's word.
func (ps *permits) AskPermit(outing wire.Outing, answer func(granted bool)) {
	switch {
	case ps.State().Height() == 0: // it cannot tell who its parents are
		answer(true)
	case ps.plan.Rank == 0:
		answer(!ps.Yielding())
	default:
		ps.askUp(outing, fetch.Hedge, func(granted bool) { answer(granted || ps.winsLot()) })
	}
}

// askUp asks the parent. A second download is dear, so halfway through the wait it asks the parent's twin for that too.
// It waits no more for a parent that has left the last question unanswered, as one of 0.9.1 does.
func (ps *permits) askUp(outing wire.Outing, wait time.Duration, answer func(granted bool)) {
	ps.tag++
	parent, tag, question := ps.parent(), ps.tag, wire.Encode(&wire.AskPermit{Tag: ps.tag, For: outing})
	if parent != nil {
		ps.send(parent, question)
	}
	if parent == nil || parent.ignoresAsking {
		answer(ps.grants(outing))
		return
	}
	if ps.asking == nil {
		ps.asking = map[uint32]func(bool){}
	}
	ps.asking[tag] = answer
	ps.env.After(wait/2, func() {
		if ps.asking[tag] == nil {
			return
		}
		if twin := ps.twinOf(parent); twin != nil && outing == wire.ToFetch {
			ps.send(twin, question)
		}
		ps.env.After(wait/2, func() {
			if ps.asking[tag] != nil {
				delete(ps.asking, tag)
				parent.ignoresAsking = true
				answer(ps.grants(outing))
			}
		})
	})
}

// onAskPermit waits less long than the child does, so a silent root leaves each of its children to own a part of the depot.
func (ps *permits) onAskPermit(child *peer, m *wire.AskPermit) {
	if child.Follower == 0 && !child.Lazy || ps.isServer() || len(ps.asking) >= maxAsking {
		return
	}
	ps.askUp(m.For, fetch.Hedge/3, func(granted bool) {
		if child.Attached() {
			ps.send(child, wire.Encode(&wire.Permit{Tag: m.Tag, Granted: granted}))
		}
	})
}

func (ps *permits) onPermit(from *peer, m *wire.Permit) {
	from.ignoresAsking = false
	if answer := ps.asking[m.Tag]; answer != nil && from.Chosen && from.Standing() {
		delete(ps.asking, m.Tag)
		answer(m.Granted)
	}
}

// grants is the owner's decision.
func (ps *permits) grants(outing wire.Outing) bool {
	switch {
	case ps.awaitsAnswer() || ps.plan.Moving(ps.env.Uptime()):
		return false
	case outing == wire.ToFetch: // which is how a download that has stalled goes on
	case ps.Downloading() || ps.Jumping():
		return false
	case ps.shutIn():
		return true
	}
	if ps.budgets[outing] == nil {
		ps.budgets[outing] = rate.NewLimiter(rate.Every(allowances[outing].every), allowances[outing].burst)
	}
	return ps.budgets[outing].AllowN(time.Time{}.Add(time.Hour+ps.env.Uptime()), 1)
}

// shutIn allows for the stalls of a stream on a full line, which is when permits matter most.
func (ps *permits) shutIn() bool {
	for _, p := range ps.settled {
		ps.noteSupplier(p)
	}
	return ps.env.Uptime()-max(ps.suppliedAt, ps.startedAt) > StaleAfter
}

// noteSupplier is also called when a link ends.
func (ps *permits) noteSupplier(p *peer) {
	if p.Follow != 0 && p.Marked && (ps.inAuthority(p) || !p.far && ps.inDepot(p)) {
		ps.suppliedAt = max(ps.suppliedAt, p.heard)
	}
}

// winsLot follows a refusal. The first of a run draws nothing, since an honest owner soon has either a head or chunks to show.
func (ps *permits) winsLot() bool {
	switch now := ps.env.Uptime(); {
	case ps.lotEndsAt == 0 || now >= ps.lotEndsAt+2*lotLife:
		ps.wonLot, ps.lotEndsAt = false, now+2*fetch.Patience
	case now >= ps.lotEndsAt:
		ps.wonLot, ps.lotEndsAt = ps.env.Rand().IntN(ps.plan.Rank+1) < lotRanks, now+lotLife
	}
	return ps.wonLot && !ps.Yielding()
}
