package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
)

// Signers judge a change by their own denials, which may differ from the leader's. However few refuse
// it, the rest may be no quorum. The change then has to make way, or nothing else would be sealed.
// Nor may changes keep the log between them: the next block holds none, and the disputed ones rest, and then take turns.

// A disputed change waits firstPatience for slower signers, and twice as long each time, so that a liar's refusal only delays it.
const firstPatience, lastPatience = time.Second, 16 * time.Second

var errDisputed = errors.New("signers that a quorum needs refuse the change; `meshlock proposal list` on each says why")

// A dispute is how the signers have answered a block that holds a change.
type dispute struct {
	answered []trust.SignerID
	refused  bool
	// since is when a quorum had answered, and not all of it with a vote.
	since time.Duration
}

// A setback is what is kept of a change that has made way.
type setback struct{ patience, at, until time.Duration }

// setbacks is what a reign keeps of them all.
type setbacks struct {
	byChange map[string]setback
	// fresh is set from a setback until the next block is built.
	fresh bool
	// rest is when a change that has made way may next be offered.
	rest time.Duration
	// waiting is set if the last block that was built left a change for later.
	waiting bool
}

// change returns the one in the leader's proposal, or nil.
func (g *reign) change() *trust.Update {
	if g.proposal == nil {
		return nil
	}
	if at := slices.IndexFunc(g.proposal.Entries, func(e trust.Entry) bool { return e.Update.Change != nil }); at >= 0 {
		return &g.proposal.Entries[at].Update
	}
	return nil
}

func (g *reign) nameOf(u *trust.Update) string { return string(u.Change.Statement(g.head().Network)) }

func (g *reign) noteDispute(id trust.SignerID, reply *sealing.Reply) {
	d := &g.dispute
	if reply.Step != sealing.StepPrepare || reply.Height != g.head().Height()+1 || reply.Outcome != sealing.Signed && reply.Outcome != sealing.Invalid {
		return
	}
	if d.refused = d.refused || reply.Outcome == sealing.Invalid; !slices.Contains(d.answered, id) {
		d.answered = append(d.answered, id)
	}
	if d.since == 0 && d.refused && g.votesOf(d.answered) >= g.head().Authority().Quorum() {
		d.since = g.env.Uptime()
	}
}

func (g *reign) setbackOf(u *trust.Update) setback { return g.setbacks.byChange[g.nameOf(u)] }

// reviewDispute sets a change aside if that has had its time, and other updates wait.
func (g *reign) reviewDispute() {
	if g.setbacks.waiting {
		g.considerSoon()
	}
	if g.dispute.since == 0 || g.change() == nil || g.change().Recovers() {
		return
	}
	name := g.nameOf(g.change())
	other := func(s *submission) bool { return s.update.Change == nil || g.nameOf(s.update) != name }
	othersWait := slices.ContainsFunc(g.pool.queued(), other) || len(g.sealable()) > 0
	if g.env.Uptime()-g.dispute.since >= max(firstPatience, g.setbackOf(g.change()).patience) && othersWait {
		g.env.Log().Warn("building the block again without its change", "error", errDisputed)
		g.setChangeAside()
		g.startHeight()
	}
}

func (g *reign) setChangeAside() {
	if u := g.change(); u != nil && !u.Recovers() {
		now, waited := g.env.Uptime(), max(firstPatience, g.setbackOf(u).patience)
		g.setbacks.byChange[g.nameOf(u)] = setback{min(2*waited, lastPatience), now, now + 2*waited}
		g.setbacks.fresh, g.setbacks.rest = true, max(g.setbacks.rest, now+waited)
	}
}

// inTurn returns those of some changes that the next block may hold or refuse. First come the ones
// that have never made way, in the order given, and then the one that did so longest ago.
func (g *reign) inTurn(changes []*submission) []*submission {
	all, s := len(changes), &g.setbacks
	changes = slices.DeleteFunc(slices.DeleteFunc(changes, g.awaitsLearners), func(c *submission) bool {
		return !c.update.Recovers() && g.setAside(c.update) == nil && (s.fresh || g.setbackOf(c.update).at > 0 && g.env.Uptime() < s.rest)
	})
	s.fresh, s.waiting = false, len(changes) < all
	slices.SortStableFunc(changes, func(a, b *submission) int { return cmp.Compare(g.setbackOf(a.update).at, g.setbackOf(b.update).at) })
	return changes
}

// setAside says so of a change that is left out of blocks for now.
func (g *reign) setAside(u *trust.Update) error {
	if u.Change != nil && g.env.Uptime() < g.setbackOf(u).until {
		return errDisputed
	}
	return nil
}
