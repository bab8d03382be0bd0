package replica

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

const (
	// A machine takes only so many polls, and operators need them. So all the signers share one,
	// which is repeated after canvassEvery, or once sooner for a signer that missed it.
	canvassEvery = 8 * time.Second
	// canvassed is how many machines are sent each poll. Each passes it to those that follow it.
	canvassed = 16
)

// canvass polls machines that have dialled in, for signers that have just started and cannot dial them.
type canvass struct {
	// asking holds the nonces that signers sent lately.
	asking map[trust.SignerID]askedAt
	pace   *rate.Limiter
	// The open poll, with those who share it, and how many more machines may be sent it.
	poll   wire.Poll
	askers wire.Askers
	until  time.Duration
	room   int
}

type askedAt struct {
	nonce trust.Hash
	tick  int
}

func newCanvass() canvass {
	return canvass{asking: map[trust.SignerID]askedAt{}, pace: rate.NewLimiter(rate.Every(canvassEvery), 2)}
}

// tickCanvass opens a poll if a signer waits that no open one serves.
func (r *Replica) tickCanvass() {
	c, now := &r.canvass, r.env.Uptime()
	maps.DeleteFunc(c.asking, func(_ trust.SignerID, a askedAt) bool { return r.ticks > a.tick+ticksPerSecond })
	var askers wire.Askers
	for _, id := range slices.Sorted(maps.Keys(c.asking)) {
		askers = append(askers, c.asking[id].nonce)
	}
	unserved := func(nonce trust.Hash) bool { return now >= c.until || !slices.Contains(c.askers, nonce) }
	if r.loading() || !slices.ContainsFunc(askers, unserved) || !c.pace.AllowN(time.Unix(0, 0).Add(now), 1) {
		return
	}
	c.askers, c.until, c.room = askers[:min(len(askers), trust.MaxActiveSigners)], now+canvassEvery, canvassed
	c.poll = wire.Poll{Nonce: c.askers.Nonce(), Height: r.head().Height()}
	conns := r.links.inOrder()
	for _, i := range r.env.Rand().Perm(len(conns)) {
		r.pollMachine(conns[i])
	}
}

func (r *Replica) pollMachine(to *conn) {
	if c := &r.canvass; c.room > 0 && r.env.Uptime() < c.until && r.ledger.Directory().ByIdentity(to.key) != nil {
		c.room--
		to.send(&c.poll)
	}
}

// passAnswers sends on the reports of the open poll. Only the signers verify them.
func (r *Replica) passAnswers(from *conn, m *wire.Reports) {
	c := &r.canvass
	if m.Nonce != c.poll.Nonce || r.env.Uptime() >= c.until || r.ledger.Directory().ByIdentity(from.key) == nil {
		return
	}
	r.links.sendToSigners(&wire.MachineAnswers{Askers: c.askers, Reports: m.Reports}, func(to *conn) bool {
		_, waits := c.asking[to.signer]
		return waits
	})
}
