package bulletin

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// pagePause is the time between two pages on a link. The bulletins of 40,000 machines then take 16 s.
const pagePause = 50 * time.Millisecond

// An Exchange keeps a server's Book level with those of the servers that it has links to.
//
// When a link opens, each end sends its sums, and gets the groups that differ. From then on a replica passes on each bulletin
// that is new to it. A server that had to skip some, because its log was behind, sends its sums again once it has caught up.
// So links carry nothing while no machine has news.
type Exchange struct {
	*Book
	env node.Env
	// relays is set on a replica. Signers have links only to those.
	relays  bool
	peers   []*peer
	sending bool
}

// A peer is the server at the other end of a link.
type peer struct {
	link node.Link
	// wantsSums is set while it is owed this server's sums, and greets until the first are sent. WantsPage follows its own, since even an empty page tells it that it is level.
	wantsSums, greets, wantsPage bool
	// differing holds the groups whose sums have differed, until their rows are owed.
	differing []*group
	// owed is what it has yet to be sent, in order, and queued is the same as a set.
	owed   []subject
	queued map[subject]bool
	// awaited is the height at which this server can judge the bulletins of that peer which it has skipped, or 0.
	awaited uint64
	// heard is set by its first sums, and level by its first page that leaves nothing more to come.
	heard, level bool
}

// Open reads the book that is beside a ledger.
func Open(env node.Env, l *ledger.Live, v *trust.Verifier, isReplica bool) (*Exchange, error) {
	book, err := openBook(l, v)
	return &Exchange{Book: book, env: env, relays: isReplica}, err
}

// Greet starts the exchange with another server. One end of a link is enough.
func (x *Exchange) Greet(link node.Link) {
	p := x.peer(link)
	p.wantsSums, p.greets = true, true
	x.sendSoon()
}

// Forget ends the exchange on a link, if there is one.
func (x *Exchange) Forget(link node.Link) {
	x.peers = slices.DeleteFunc(x.peers, func(p *peer) bool { return p.link == link })
}

func (x *Exchange) peer(link node.Link) *peer {
	if at := slices.IndexFunc(x.peers, func(p *peer) bool { return p.link == link }); at >= 0 {
		return x.peers[at]
	}
	p := &peer{link: link, queued: map[subject]bool{}}
	x.peers = append(x.peers, p)
	return p
}

// Fetching reports whether the server knows that it lacks bulletins, and has yet to get all that any one other server has.
func (x *Exchange) Fetching() bool {
	return slices.ContainsFunc(x.peers, func(p *peer) bool { return p.heard }) && !slices.ContainsFunc(x.peers, func(p *peer) bool { return p.level })
}

// Post takes a bulletin from the machine that has proved an identity, and calls kept once the disk has it or a later one.
// It returns false if that machine may not post it, as far as the head shows. One that has gone may still raise an alarm, and can clear none.
func (x *Exchange) Post(from trust.PublicKey, news wire.Bulletin, kept func(later *wire.Bulletin)) bool {
	if news.Identity != from || !news.Alarm && !x.isMember(from) {
		return false
	}
	if result := x.take(nil, news); result != added && result != outdated {
		return false
	}
	var later *wire.Bulletin
	if row, _ := x.row(subjectOf(&news)); row.Replaces(&news) {
		later = &row
	}
	x.ledger.Disk.Then("", func() { kept(later) })
	return true
}

// Handle takes another server's message, if it belongs to the exchange.
func (x *Exchange) Handle(link node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.BulletinSums:
		x.onSums(x.peer(link), m)
	case *wire.Bulletins:
		x.onPage(x.peer(link), m)
	default:
		return false
	}
	return true
}

func (x *Exchange) onSums(from *peer, m *wire.BulletinSums) {
	from.heard, from.wantsPage, from.wantsSums, from.differing = true, true, from.wantsSums || m.AskBack, nil
	for i, theirs := range m.Sums {
		if g := &x.groups[i]; g.sum != theirs {
			from.differing = append(from.differing, g)
		}
	}
	x.sendSoon()
}

func (x *Exchange) onPage(from *peer, page *wire.Bulletins) {
	for _, news := range page.List {
		if x.take(from, news) == unknown && !x.hasReached(page.Height) {
			from.awaited = max(from.awaited, page.Height)
		}
	}
	from.level = from.level || !page.More && from.awaited == 0 && !from.wantsSums
}

func (x *Exchange) hasReached(height uint64) bool {
	return !x.ledger.Loading() && x.ledger.State().Height() >= height
}

// Advanced follows each new head, and the loading of the directory.
func (x *Exchange) Advanced() {
	for _, p := range x.peers {
		if p.awaited != 0 && x.hasReached(p.awaited) {
			p.awaited, p.wantsSums = 0, true
			x.sendSoon()
		}
	}
}

// take adds a bulletin that has come from a peer, or with nil from its machine.
func (x *Exchange) take(from *peer, news wire.Bulletin) verdict {
	result := x.add(news)
	if result == added && x.relays {
		for _, p := range x.peers {
			if p != from {
				p.owe(subjectOf(&news))
			}
		}
		x.sendSoon()
	}
	return result
}

func (p *peer) owe(s subject) {
	if !p.queued[s] {
		p.owed, p.queued[s] = append(p.owed, s), true
	}
}

func (p *peer) isOwed() bool { return len(p.owed)+len(p.differing) > 0 }

func (p *peer) waits() bool { return p.wantsSums || p.wantsPage || p.isOwed() }

func (x *Exchange) sendSoon() {
	if !x.sending && slices.ContainsFunc(x.peers, (*peer).waits) {
		x.sending = true
		x.env.After(pagePause, x.send)
	}
}

// send gives each link a page at most, and none while it has other things to carry.
func (x *Exchange) send() {
	for _, p := range x.peers {
		if !p.waits() || node.Busy(p.link) {
			continue
		}
		if p.wantsSums {
			node.Send(p.link, &wire.BulletinSums{Sums: x.sums(), AskBack: p.greets})
			p.wantsSums, p.greets = false, false
		}
		if p.wantsPage || p.isOwed() {
			x.sendPage(p)
		}
	}
	x.sending = false
	x.sendSoon()
}

func (x *Exchange) sendPage(p *peer) {
	for ; len(p.owed) < wire.MaxBulletins && len(p.differing) > 0; p.differing = p.differing[1:] {
		for _, s := range x.sweep(p.differing[0]) {
			p.owe(s)
		}
	}
	n := min(len(p.owed), wire.MaxBulletins)
	page := &wire.Bulletins{Height: x.ledger.State().Height()}
	for _, s := range p.owed[:n] {
		delete(p.queued, s)
		if row, has := x.row(s); has {
			page.List = append(page.List, row)
		}
	}
	p.owed, p.wantsPage = p.owed[n:], false
	page.More = p.isOwed() || !p.heard
	node.Send(p.link, page)
}
