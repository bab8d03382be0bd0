package replica

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
)

const (
	// A machine takes only so many polls, and operators need them. So all the signers share one,
	// which is repeated after canvassEvery, or once sooner for a signer that missed it.
	canvassEvery = 8 * time.Second
	// canvassed is how many machines are sent each poll. Each passes it to those that follow it.
	canvassed = 16
)

// canvass asks machines that have dialled in, for signers that have just started and cannot dial them. Each is
// asked for any higher head, which proves itself. Some are also polled, for the signed word that they have none.
type canvass struct {
	starters confirm.Starters
	// owing holds the machines that were asked for a higher head, and have yet to answer.
	owing map[*conn]time.Duration
	// asked counts the machines that were asked since signers began to wait, and settled those that answered on a link that had long stood.
	asked, settled int

	// kept is nil until the store has been asked.
	kept *bool

	// asking holds the nonces that signers sent lately.
	asking map[trust.SignerID]askedAt
	pace   *rate.Limiter
	// The open poll, with those who share it, and how many more machines may be sent it.
	poll   wire.Poll
	askers wire.Askers
	until  time.Duration
	room   int
	// unserved counts the ticks for which a signer has asked that the open poll does not serve.
	unserved int
	// answers are passed on at each tick, since signers verify many faster than a few.
	answers []wire.Report
	queue   answerQueue
}

type askedAt struct {
	nonce trust.Hash
	tick  int
}

func newCanvass() canvass {
	return canvass{
		starters: confirm.Starters{}, owing: map[*conn]time.Duration{},
		asking: map[trust.SignerID]askedAt{}, pace: rate.NewLimiter(rate.Every(canvassEvery), 2),
	}
}

func (r *Replica) starters() []trust.SignerID { return r.canvass.starters.List(r.env.Uptime()) }

// signerStarting asks every machine when a signer begins to wait. A proof reaches the signers ahead of the word that none is owed.
func (r *Replica) signerStarting(from *conn, m *wire.Starting) {
	c, now, first := &r.canvass, r.env.Uptime(), len(r.starters()) == 0
	c.starters.Note(from.signer, m, now)
	if first && !m.Over {
		c.asked, c.settled = 0, 0
		for _, to := range r.links.inOrder() {
			r.askForHead(to)
		}
	}
	maps.DeleteFunc(c.owing, func(to *conn, asked time.Duration) bool {
		return m.Over && len(c.starters) == 0 || to.closed || now-asked >= confirm.Patience && !to.link.Arriving()
	})
	from.send(&wire.Awaiting{Answers: len(c.owing) > 0 || r.bridge.AwaitsProof()})
	if 2*c.settled > c.asked {
		from.send(&wire.Settled{})
	}
	if r.isKept() {
		from.send(&wire.Kept{})
	}
}

// isKept reads the store's mark, and sets it once the replica is abreast of a leader that the signers have confirmed.
func (r *Replica) isKept() bool {
	c := &r.canvass
	if c.kept == nil {
		kept, err := r.ledger.Kept()
		r.ledger.Failed(err)
		c.kept = &kept
	}
	if !*c.kept && (r.proposed != nil || r.reign != nil && r.reign.current() || r.followsHealthyLeader()) && !r.group.Behind() && r.feed.Shown() == nil {
		*c.kept = true
		r.ledger.Failed(r.ledger.SetKept(true))
	}
	return *c.kept
}

// followsHealthyLeader reports whether the leader has said that it can seal, and has no more blocks than this replica.
func (r *Replica) followsHealthyLeader() bool {
	leader := r.links.linkTo(r.group.Leader())
	return leader != nil && leader.healthAt > 0 && leader.health.Trouble == "" && leader.marked && r.feed.Height(leader.link) <= r.head().Height()
}

func (r *Replica) askForHead(to *conn) {
	if to.marked && to.role == roleStranger {
		r.canvass.asked++
		r.canvass.owing[to] = r.env.Uptime()
		to.send(&wire.AskFront{After: r.head().Height()})
	}
}

// noteForCanvass looks at a message before the feed takes it.
func (r *Replica) noteForCanvass(from *conn, message wire.Message) {
	switch m := message.(type) {
	case *wire.Reports:
		r.gatherAnswers(from, m)
	case *wire.Front:
		if asked, owed := r.canvass.owing[from]; owed && asked-from.opened >= confirm.Settling {
			r.canvass.settled++
		}
		delete(r.canvass.owing, from)
	case *wire.Have:
		first := !from.marked
		from.marked = true
		if first && len(r.starters()) > 0 {
			r.askForHead(from)
			if len(r.canvass.owing) == 1 {
				r.links.sendToSigners(&wire.Awaiting{Answers: true}, everySigner)
			}
		}
	}
}

// tickCanvass keeps the mark of the store up to date, and opens a poll if a signer waits that no open one serves.
func (r *Replica) tickCanvass() {
	c, now := &r.canvass, r.env.Uptime()
	r.isKept()
	r.passAnswers()
	maps.DeleteFunc(c.asking, func(_ trust.SignerID, a askedAt) bool { return r.ticks > a.tick+ticksPerSecond })
	var askers wire.Askers
	for _, id := range slices.Sorted(maps.Keys(c.asking)) {
		askers = append(askers, c.asking[id].nonce)
	}
	unserved := func(nonce trust.Hash) bool {
		return now >= c.until && !r.allHaveAnswersToCome() || !slices.Contains(c.askers, nonce)
	}
	if r.loading() || !slices.ContainsFunc(askers, unserved) {
		c.unserved = 0
		return
	}
	// Signers that start together ask within a round of each other, and one poll should serve them all.
	c.unserved++
	if len(askers) < len(r.starters()) && c.unserved < rollCallTicks || !c.pace.AllowN(time.Unix(0, 0).Add(now), 1) {
		return
	}
	c.unserved = 0
	c.askers, c.until, c.room = askers[:min(len(askers), trust.MaxActiveSigners)], now+canvassEvery, canvassed
	c.poll = wire.Poll{Nonce: c.askers.Nonce(), Height: r.head().Height()}
	conns := r.links.inOrder()
	for _, i := range r.env.Rand().Perm(len(conns)) {
		r.pollMachine(conns[i])
	}
}

// pollMachine goes beyond the poll's room once for each machine, if the signers have to hear them all. An answer spares them a dial.
func (r *Replica) pollMachine(to *conn) {
	c := &r.canvass
	if r.env.Uptime() < c.until && (c.room > 0 || to.polled != c.poll.Nonce && r.startTogether()) && r.ledger.Directory().ByIdentity(to.key) != nil {
		c.room, to.polled = c.room-1, c.poll.Nonce
		to.send(&c.poll)
	}
}

// startTogether reports whether signers with half the votes wait for machines.
func (r *Replica) startTogether() bool {
	authority, votes := r.head().Authority(), 0
	for _, id := range r.starters() {
		votes += authority.Weight(id)
	}
	return 2*votes >= authority.TotalVotes()
}

// gatherAnswers takes the reports of the last poll, however long their line took. Only the signers verify them.
func (r *Replica) gatherAnswers(from *conn, m *wire.Reports) {
	c := &r.canvass
	if m.Nonce != c.poll.Nonce || len(c.askers) == 0 || r.ledger.Directory().ByIdentity(from.key) == nil {
		return
	}
	if len(c.answers)+len(m.Reports) > wire.MaxReports {
		r.passAnswers()
	}
	c.answers = append(c.answers, m.Reports...)
}

func (r *Replica) passAnswers() {
	c := &r.canvass
	if len(c.answers) > 0 {
		c.queue.add(&wire.MachineAnswers{Askers: c.askers, Reports: c.answers}, int(r.head().Summary.Machines)+wire.MaxReports)
		c.answers = nil
	}
	for _, to := range r.links.named {
		if asking, waits := c.asking[to.signer]; waits && to.role == roleSigner {
			to.answered = c.queue.send(to.link, asking.nonce, to.answered)
		}
	}
	if len(c.asking) == 0 && len(r.starters()) == 0 {
		c.queue.clear()
	}
}

// allHaveAnswersToCome reports whether no signer that asks could use another poll yet.
func (r *Replica) allHaveAnswersToCome() bool {
	return !slices.ContainsFunc(r.links.named, func(to *conn) bool {
		_, waits := r.canvass.asking[to.signer]
		return waits && to.role == roleSigner && to.answered == r.canvass.queue.end()
	})
}
