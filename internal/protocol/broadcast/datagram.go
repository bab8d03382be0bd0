package broadcast

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// datagramRoom is what a datagram holds after its tag, route and count.
	datagramRoom = node.MaxProbe - 6
	// Denials that come one by one, from links or the node's own role, leave in datagrams once in burstGap at most.
	burstGap = 2 * time.Millisecond
	// maxBatch denials are verified together. A larger batch is hardly cheaper for each.
	maxBatch = 64
	// A machine checks forgeriesPerSecond bad signatures from datagrams, which takes it about 3 ms.
	forgeriesPerSecond = 64
)

// fitsDatagram is true only of revocations and suspensions. A datagram is not encrypted, and must not show a secret or a change of authority.
func fitsDatagram(d trust.Denial) bool {
	switch d := d.(type) {
	case *trust.Hold:
		return true
	case *trust.Order:
		return sizeOf(d) <= datagramRoom
	case *trust.OldDenial:
		return d.Kind == trust.DenySingleSigner || d.Kind == trust.DenyApproved && sizeOf(d) <= datagramRoom
	}
	return false
}

func sizeOf(d trust.Denial) int {
	return len(codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, &d) })))
}

// An outbox lets a burst share datagrams. A lone denial sets no timer, and waits for none.
type outbox struct {
	// A timer for quietAt is set while any are waiting.
	waiting []trust.Denial
	quietAt time.Duration
}

// sendDatagrams has a machine send news to its children, and a signer its own denials to the depots.
func (b *Board) sendDatagrams(news []arrival) {
	timerSet := len(b.outbox.waiting) > 0
	for _, a := range news {
		if (!b.table.Server || b.depots != nil && a.from == nil) && fitsDatagram(a.Denial) {
			b.outbox.waiting = append(b.outbox.waiting, a.Denial)
		}
	}
	switch wait := b.outbox.quietAt - b.table.Env.Uptime(); {
	case len(b.outbox.waiting) == 0:
	case news[0].byDatagram: // the inbox has gathered these already
		b.emptyOutbox()
	case timerSet:
	case wait > 0:
		b.table.Env.After(wait, b.emptyOutbox)
	default:
		b.emptyOutbox()
	}
}

func (b *Board) emptyOutbox() {
	denials := b.outbox.waiting
	b.outbox.waiting = nil
	to, route := b.audience()
	if len(to) == 0 {
		return
	}
	for _, datagram := range Datagrams(b.table.Sight().Network, route, denials) {
		b.table.Env.SendProbes(to, datagram)
	}
	b.outbox.quietAt = b.table.Env.Uptime() + burstGap
	b.depots.followUp(denials)
}

// Datagrams packs small denials into as few datagrams as will hold them.
func Datagrams(network trust.Hash, route wire.Route, denials []trust.Denial) (datagrams [][]byte) {
	for _, denials := range byForm(denials) {
		for len(denials) > 0 {
			count := max(1, fitting(denials))
			datagrams = append(datagrams, codec.Encode(&wire.Broadcast{Network: wire.BroadcastTag(network), Route: route, Denials: denials[:count]}))
			denials = denials[count:]
		}
	}
	return datagrams
}

// fitting returns how many of the first denials fit in one datagram.
func fitting(denials []trust.Denial) int {
	size := 0
	for i, d := range denials {
		size += sizeOf(d)
		if size > datagramRoom || i == wire.MaxBroadcast {
			return i
		}
	}
	return len(denials)
}

// audience lists where this node's datagrams go. A machine serves its followers before those for which it stands by.
func (b *Board) audience() (to []netip.AddrPort, route wire.Route) {
	if b.depots != nil {
		return b.depots.addresses(), wire.FromSigner
	}
	var spares []netip.AddrPort
	for _, p := range b.table.Peers() {
		switch address := b.datagramAddress(p); {
		case !address.IsValid():
		case p.Follower != 0:
			to = append(to, address)
		default:
			spares = append(spares, address)
		}
	}
	return append(to, spares...), wire.FromParent
}

// An inbox holds the denials that datagrams have brought, so that a burst shares a batch verification and a sync.
type inbox struct {
	waiting []arrival
	// forgeries is the budget for bad signatures. While it is spent, the links bring every denial.
	forgeries *rate.Limiter
}

func (b *Board) clock() time.Time { return time.Time{}.Add(time.Hour + b.table.Env.Uptime()) }

// Hear takes a datagram of denials.
func (b *Board) Hear(m *wire.Broadcast) {
	if b.inbox.forgeries.TokensAt(b.clock()) < 1 {
		b.refuseDatagrams()
		return
	}
	for _, d := range m.Denials {
		if !fitsDatagram(d) || b.denials.Get(d.ID()) != nil {
			continue
		}
		b.inbox.waiting = append(b.inbox.waiting, arrival{Denial: d, byDatagram: true, fromHome: m.Route == wire.FromParent || m.Route == wire.ShoutAtHome})
		switch len(b.inbox.waiting) {
		case 1:
			b.table.Env.PostFirst(b.TakeHeard)
		case maxBatch:
			b.TakeHeard()
		}
	}
}

// TakeHeard verifies what waits in the inbox as one batch, and spreads the news together.
func (b *Board) TakeHeard() {
	heard := b.inbox.waiting
	if len(heard) == 0 {
		return
	}
	b.inbox.waiting = nil
	b.trace(VerifyingHeard, nil)
	denials, news := denialsOf(heard), heard[:0]
	for i, outcome := range b.denials.Add(b.table.Verifier, denials...) {
		if outcome.News {
			b.feed.Arrived(denials[i])
			news = append(news, heard[i])
		} else if errors.Is(outcome.Err, trust.ErrBadSignature) {
			b.inbox.forgeries.ReserveN(b.clock(), len(blocklist.Signers(denials[i])))
		}
	}
	if len(news) > 0 {
		b.spread(news)
	}
}

// refuseDatagrams asks the machine's parents, once on each link, to use the link instead.
func (b *Board) refuseDatagrams() {
	for _, p := range b.table.Peers() {
		if p.Chosen && p.Standing() && !b.links.Of(p).toldNoDatagrams && b.locationOf(p).Depot == b.depot {
			b.links.Of(p).toldNoDatagrams = true
			b.table.Send(p, wire.Encode(&wire.NoDatagrams{}))
		}
	}
}

// onNoDatagrams also sends the open denials, since the peer may have passed over any of them.
func (b *Board) onNoDatagrams(p *neighbour.Peer) {
	l := b.links.Of(p)
	if l.noDatagrams {
		return
	}
	l.noDatagrams = true
	for _, d := range b.denials.Open() {
		if fitsDatagram(d) {
			b.pass(p, b.framesOf(d))
		}
	}
}
