// Package recovery finds out that a signer or replica is behind, and takes it across blocks that nobody has.
//
// A server whose feed has lost the way to a sealed head fetches that head's roster, from
// a machine or another server, and holds it in memory. That changes nothing. Only an order,
// which is a recovery with all its approvals, lets the ledger cross to it. The ledger keeps
// the order and the roster with the gap, so a server that comes later crosses in the same way.
package recovery

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const tickInterval = 500 * time.Millisecond

// Config is what a Bridge needs of its role.
type Config struct {
	Ledger   *ledger.Ledger
	Feed     *feed.Feed
	Verifier *trust.Verifier
	// Servers returns the open links to other servers.
	Servers func() []node.Link
}

// A Bridge is one server's part. Call its methods only from its Env.
type Bridge struct {
	env node.Env
	cfg Config
	// order is the last that was given to Enact.
	order *trust.Update
	// landings are those of the ledger's gaps that others have asked for, by height.
	landings map[uint64]*trust.State

	questions map[node.Link]*question

	sources []source
	fetch   *fetch
}

// New starts a Bridge. Its role must show Handle the messages of its links, before the feed.
func New(env node.Env, cfg Config) *Bridge {
	b := &Bridge{env: env, cfg: cfg, landings: map[uint64]*trust.State{}, questions: map[node.Link]*question{}}
	env.After(tickInterval, b.tick)
	return b
}

// Furthest returns the highest head of which the server has the roster.
func (b *Bridge) Furthest() *trust.State { return b.cfg.Feed.Furthest() }

// Order returns the approved recovery that is yet to be sealed, or nil.
func (b *Bridge) Order() *trust.Update {
	epoch := b.cfg.Ledger.State().Authority().Epoch
	if b.order != nil && b.order.Change.Authority.Epoch > epoch {
		return b.order
	}
	if gaps := b.cfg.Ledger.Gaps(); len(gaps) > 0 && gaps[len(gaps)-1].Order.Change.Authority.Epoch > epoch {
		return &gaps[len(gaps)-1].Order
	}
	return nil
}

// Enact takes a recovery whose approvals the caller has verified, and spreads it.
func (b *Bridge) Enact(order *trust.Update) {
	b.order = order
	b.env.Post(func() {
		b.cross(b.Furthest(), order)
		b.Announce()
	})
}

// cross moves the ledger to a later head, if an order allows that.
func (b *Bridge) cross(to *trust.State, order *trust.Update) bool {
	own := b.cfg.Ledger.State()
	if order == nil || !own.Leads(&to.Trail) || to.CheckOrder(b.cfg.Verifier, order) != nil {
		return false
	}
	b.env.Log().Warn("going on without lost blocks, as an approved recovery allows", "first", own.Height()+1, "last", to.Height())
	if err := b.cfg.Ledger.Cross(to, order); err != nil {
		b.env.Fail(err)
		return false
	}
	b.cfg.Feed.Crossed()
	b.Announce()
	return true
}

func (b *Bridge) tick() {
	b.env.After(tickInterval, b.tick)
	b.expireQuestions()
	if m := b.landing(); m.Height > 0 || m.Order != nil {
		b.Announce()
	}
	b.pursue()
}

// landing is what this server has to offer while a recovery is wanted or under way.
func (b *Bridge) landing() *wire.Landing {
	m := &wire.Landing{Order: b.Order()}
	if own, furthest := b.cfg.Ledger.State(), b.Furthest(); furthest != own {
		m.Height = furthest.Height()
	} else if gaps := b.cfg.Ledger.Gaps(); m.Order != nil && len(gaps) > 0 && m.Order.Change.Recovery.From <= gaps[len(gaps)-1].End() {
		m.Height = gaps[len(gaps)-1].End()
	}
	return m
}

// Announce tells the other servers what this one has. Those that have more answer.
func (b *Bridge) Announce() {
	frame := wire.Encode(b.landing())
	for _, link := range b.cfg.Servers() {
		if link.Backlog() < maxUnread {
			link.Send(frame)
		}
	}
}

func (b *Bridge) onLanding(link node.Link, m *wire.Landing) {
	if own := b.landing(); own.Height > m.Height {
		send(link, own)
	}
	// With an order, even a lower head is wanted: the one in hand may be from after that recovery.
	furthest := b.Furthest()
	if !b.cross(furthest, m.Order) && (m.Height > furthest.Height() || m.Order != nil && m.Height > b.cfg.Ledger.State().Height()) {
		b.addSource(source{link, m})
		b.pursue()
	}
}

// Handle takes a message if it is this package's alone. It only looks at those that the feed needs too.
func (b *Bridge) Handle(link node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Landing:
		b.onLanding(link, m)
		return true
	case *wire.AskLanding:
		b.serveCheckpoints(link, m)
		return true
	case *wire.AskLandingPages:
		b.servePages(link, m)
		return true
	case *wire.Pages:
		b.onPages(link, m)
		return true
	case *wire.Ahead: // a checkpoint proves that the server is behind, whether or not the sender has its roster
		b.onClaim(link, m.Height)
		return true
	case *wire.Front:
		b.onFront(link, m)
		return true
	case *wire.Have:
		b.onClaim(link, m.Height)
	case *wire.Checkpoints:
		b.onCheckpoints(link, m)
	case *wire.Pull:
		if g := b.cfg.Ledger.GapAt(m.After + 1); g != nil && m.Mode == wire.PullBlocks {
			send(link, &wire.Landing{Height: g.End(), Order: &g.Order})
		}
	case *wire.Blocks:
		if m.Pulled && len(m.Blocks) == 0 {
			b.addSource(source{link: link})
		}
	}
	return false
}
