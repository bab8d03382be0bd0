// Package broadcast spreads denials: revocations, suspensions and removals that count before the log has sealed them.
//
// A node verifies a new denial, passes it on, has its role enforce it, and only then stores it (take.go).
//
// A small revocation travels as a datagram, which no lost packet before it can hold up. Its signer sends it to two
// machines of each depot (depots.go). Each machine sends it to those of its depot that keep links to it, and each of
// those has two such parents (datagram.go). Links carry it at once wherever a datagram cannot go, as from a relay to a
// root behind NAT, and elsewhere a little later, as repair. Every other denial goes on all links at once (forward.go).
//
// Flooding loses denials when links break, so every sync summary carries a digest of the open ones.
// Two nodes whose digests differ send each other what they hold (reconcile.go). A link that was opened for traffic
// lasts until each end has what the other showed at first (contact.go).
//
// Package feed owns the links and the head. It tells the Board of each message, summary and new head.
package broadcast

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// maxUnread is the backlog at which a link's requests are put off.
const maxUnread = 2 << 20

// A Store is the part of feed.Store that a Board uses.
type Store interface {
	Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error)
	KeepDenials(news trust.Denial, forgotten []trust.Hash) error
}

// A BurstStore is a Store that can keep many new denials with one sync.
type BurstStore interface {
	KeepBurst(news []trust.Denial)
}

// A LazyStore is a Store that leaves forgotten denials on its disk, since a start forgets them again at the same head.
// A start would not forget one that a leftover has replaced, so such a store is told to erase it.
type LazyStore interface {
	EraseDenials(ids []trust.Hash)
}

// A Feed does for a Board what concerns heads and downloads.
type Feed interface {
	// ShowSummary sends a peer this node's sync summary.
	ShowSummary(*neighbour.Peer)
	// Review has the denials judged again at the present head.
	Review()
	// Hurry fetches a link's head without waiting for the tree.
	Hurry(node.Link)
	// Announce returns what is flooded in place of a denial whose frame is too large for that, or nil. Nodes fetch such a denial.
	Announce(d trust.Denial, whole wire.Frame) wire.Frame
	// Arrived ends any fetch of a denial.
	Arrived(trust.Denial)
	// Yields reports whether a contact leaves a full uplink to a download.
	Yields(*neighbour.Peer) bool
	// Queued reports whether a link's handshake stood in a queue.
	Queued(node.Link) bool
}

// Config connects a Board to its node's role. The fields are those of feed.Config, and only StoreFailed is required.
type Config struct {
	Denied      func(trust.Denial)
	StoreFailed func(error)
	Trace       Tracer
}

// A Board takes a node's denials and passes them on.
type Board struct {
	table   *neighbour.Table
	feed    Feed
	store   Store
	config  Config
	denials *blocklist.List
	links   neighbour.PerLink[link]

	// unsettled is what the latest heads ask of the store.
	unsettled blocklist.Change
	// cancelling are the latest blocks that took an approval back, each with those up to the next seal.
	cancelling [][]trust.SealedBlock
	// parked are the peers that have sent denials from above the head.
	parked []*neighbour.Peer

	// changedAt is when a denial last came into force.
	changedAt time.Duration
	onNews    []func(trust.Denial)
	named     inventory
	// spent names the latest denials that are no longer open here.
	spent []wire.DenialName
	// unconfirmed are the denials that no other node is known to hold.
	unconfirmed map[trust.Hash]bool

	// depot is a machine's own, and depots is where a signer sends its own denials.
	depot   roster.Depot
	depots  *depots
	inbox   inbox
	outbox  outbox
	roamers roamers
	// repairDue says that some link is owed a denial, and the timer for that is set.
	repairDue bool
}

// link is what has passed on one link about denials.
type link struct {
	// digest is that of the denials in the peer's latest summary.
	digest [8]byte
	told   telling
	// toldRemovals says that the peer has been sent the removals.
	toldRemovals bool
	// passed counts the new denials that it has been sent while the link was not a standing one.
	passed int
	doubts doubts
	// provesAgainAt is when it may next be sent a wire.CalledOff.
	provesAgainAt time.Duration
	// owed are the denials that it gets at the next repair.
	owed []trust.Denial
	// inTurn are those that a mobile machine gets in its turn.
	inTurn []denialFrames
	// noDatagrams and toldNoDatagrams say that wire.NoDatagrams has been received and sent.
	noDatagrams, toldNoDatagrams bool

	evening
	ahead ahead
}

// New returns a Board with the denials that a node has stored. The first Settle tells the store which of those have ended.
func New(table *neighbour.Table, stored []trust.Denial, feed Feed, store Store, config Config) *Board {
	denials := blocklist.New(table.Sight())
	b := &Board{table: table, feed: feed, store: store, config: config, denials: denials, unconfirmed: map[trust.Hash]bool{}}
	b.unsettled = denials.Restore(stored)
	b.inbox.forgeries = rate.NewLimiter(forgeriesPerSecond, forgeriesPerSecond)
	for _, d := range denials.Open() {
		b.unconfirmed[d.ID()] = true
	}
	return b
}

// Handle takes a message about denials.
func (b *Board) Handle(p *neighbour.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Denial, *wire.Decree, *wire.OldDenial, *wire.OldDecree:
		b.Take(p, wire.DenialIn(m))
	case *wire.AskHead:
		b.feed.ShowSummary(p)
	case *wire.Inventory:
		b.onInventory(p, m)
	case *wire.NoDatagrams:
		b.onNoDatagrams(p)
	case *wire.CalledOff:
		b.onCalledOff(m.Blocks.Blocks)
	case *wire.Even:
		b.links.Of(p).isEven = true
	}
}

// Introduced notes the first summary that was sent to a peer.
func (b *Board) Introduced(p *neighbour.Peer, ours wire.SyncSummary) { b.links.Of(p).shown = ours }

// Heard notes a peer's summary. It is called before the peer is Marked.
func (b *Board) Heard(p *neighbour.Peer, theirs wire.SyncSummary) {
	l := b.links.Of(p)
	l.digest = theirs.Denials
	if !p.Marked {
		l.first = theirs
	}
}

// Reconcile answers a peer's summary with the denials that the peer may lack.
func (b *Board) Reconcile(p *neighbour.Peer, theirs wire.SyncSummary) {
	if b.links.Of(p).told.done || p.Chosen || p.Standing() {
		b.compareDenials(p, theirs)
	} else {
		b.table.Env.Post(func() { b.compareDenials(p, theirs) }) // by then a spare has said that it is one
	}
	b.EvenOut(p)
}

// HoldsAllOf reports whether a peer's latest summary shows this node's own denials, or none.
func (b *Board) HoldsAllOf(p *neighbour.Peer) bool {
	theirs := b.links.Of(p).digest
	return p.Marked && (theirs == b.denials.Digest() || theirs == [8]byte{})
}

// Wants reports whether a denial that a peer has announced is worth fetching. Late depots go on offering those that a head has settled here.
func (b *Board) Wants(p *neighbour.Peer, id trust.Hash) bool {
	return b.table.Env.Uptime() >= b.links.Of(p).doubts.largeUntil && b.denials.Get(id) == nil && !slices.Contains(b.spent, nameOf(id))
}

// List returns the node's denials, to read.
func (b *Board) List() *blocklist.List { return b.denials }

// Advance moves the denials to a new head, or to new evidence. Settle follows once that has been passed on.
func (b *Board) Advance(head *trust.Sight) { b.note(b.denials.Advance(head)) }

func (b *Board) note(change blocklist.Change) {
	due := &b.unsettled
	due.Ended, due.Leftovers, due.Replaced = append(due.Ended, change.Ended...), append(due.Leftovers, change.Leftovers...), append(due.Replaced, change.Replaced...)
}

// Settle follows the start and each Advance. The store forgets the denials that have ended, and those that waited for the head are tried again.
func (b *Board) Settle() {
	change := b.unsettled
	b.unsettled = blocklist.Change{}
	for _, leftover := range change.Leftovers {
		b.keep(leftover, nil)
	}
	forgotten := slices.Concat(change.Ended, change.Replaced)
	for _, id := range forgotten {
		b.spend(id)
	}
	b.keep(nil, forgotten)
	b.forgetEnded()
	if store, isLazy := b.store.(LazyStore); isLazy && len(change.Replaced) > 0 {
		store.EraseDenials(change.Replaced)
	}
	if len(b.parked) > 0 {
		b.table.Env.Post(b.retryParked)
	}
}

// Forget drops what is known of a link that has ended.
func (b *Board) Forget(p *neighbour.Peer) { b.links.Forget(p) }

// WatchDenials calls news with each new denial, once it is on the links.
func (b *Board) WatchDenials(news func(trust.Denial)) { b.onNews = append(b.onNews, news) }

// RestoreDenials puts back denials that this node verified and stored earlier.
func (b *Board) RestoreDenials(denials []trust.Denial) {
	b.note(b.denials.Restore(denials))
	b.enforce(nil)
	b.Settle()
}

// TakeVerified enforces and stores denials that this node's role has verified, although the list would no longer take them.
func (b *Board) TakeVerified(denials []trust.Denial) {
	b.RestoreDenials(denials)
	for _, d := range denials {
		if b.denials.Enforces(d.ID()) {
			b.keep(d, nil)
		}
	}
}
