package broadcast

import (
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// A contact may be all that a machine can reach, so it lasts until each end has the head and the denials that
// the other first showed. Either may get those from its own links meanwhile. Denials are offered by name, so few cross twice.

// maxSpent bounds the names that are remembered of denials which are no longer open here, and may be where heads are late.
const maxSpent = 512

// maxLacks bounds the names that are heeded of one inventory. Twelve signers have that many open only if all are stolen.
const maxLacks = 4096

// maxPressed denials cost a link about as much as a proof does.
const maxPressed = 64

// pressAfter is how long a contact may pass over a list of names in silence.
const pressAfter = 2 * time.Second

// evening is how far the two ends of a link have got.
type evening struct {
	// shown and first are the first marks that were sent and received.
	shown, first wire.SyncSummary
	// offered says that it has been sent an inventory, and listed that it has sent one.
	offered, listed bool
	// unanswered is set from then until it has said which it lacks.
	unanswered bool
	// lacks are the names in its inventory that have yet to come. They were last asked for in the epoch before askedEpoch.
	lacks      []wire.DenialName
	askedEpoch uint32
	// toldEven and isEven say that wire.Even has been sent and received.
	toldEven, isEven bool
}

// An inventory is the open denials by name, while their digest stays the same.
type inventory struct {
	digest [8]byte
	names  []wire.DenialName
	open   map[wire.DenialName]trust.Denial
	// held has the settled ones that the node keeps, too.
	held map[wire.DenialName]bool
}

func nameOf(id trust.Hash) wire.DenialName { return wire.DenialName(id[:]) }

func (b *Board) inventory() *inventory {
	if digest := b.denials.Digest(); digest != b.named.digest || b.named.held == nil {
		b.named = inventory{digest: digest, open: map[wire.DenialName]trust.Denial{}, held: map[wire.DenialName]bool{}}
		for _, d := range b.denials.All() {
			b.named.held[nameOf(d.ID())], b.named.held[nameOf(blocklist.Name(d))] = true, true
		}
		for _, d := range b.denials.Open() {
			name := nameOf(blocklist.Name(d))
			b.named.names, b.named.open[name] = append(b.named.names, name), d
		}
	}
	return &b.named
}

func (b *Board) spend(id trust.Hash) {
	if name := nameOf(id); !slices.Contains(b.spent, name) {
		b.spent = append(b.spent[max(0, len(b.spent)+1-maxSpent):], name)
	}
}

func (b *Board) knows(name wire.DenialName) bool {
	return b.inventory().held[name] || slices.Contains(b.spent, name)
}

// listWaits reports whether a contact's list is put off for a head that the peer has. That is likely to settle most of it.
func (b *Board) listWaits(p *neighbour.Peer) bool {
	return p.Height > b.table.State().Height() && b.feed.Yields(p)
}

func (b *Board) offer(p *neighbour.Peer) {
	l := b.links.Of(p)
	l.offered, l.unanswered = true, !l.offered
	b.table.Send(p, wire.Encode(&wire.Inventory{Names: b.inventory().names}))
}

func (b *Board) onInventory(p *neighbour.Peer, m *wire.Inventory) {
	l := b.links.Of(p)
	if !m.Wanted {
		l.lacks, l.listed, l.askedEpoch = slices.Clone(m.Names[:min(len(m.Names), maxLacks)]), true, 0
		b.askForLacking(p)
		if len(l.lacks) == 0 && p.Contact {
			b.table.Send(p, wire.Encode(&wire.Inventory{Wanted: true}))
		}
		b.EvenOut(p)
		return
	}
	l.unanswered = false
	open, sent, full := b.inventory().open, 0, p.Link.Backlog() > maxUnread
	for _, name := range m.Names {
		if d := open[name]; d != nil && sent < len(open) && !full {
			b.pass(p, b.framesOf(d))
			sent++
		}
	}
	if sent < len(m.Names) { // a newer head has settled it, or the peer is to ask again when it has read that far
		b.feed.ShowSummary(p)
		b.offer(p)
	}
}

// askForLacking asks once in each epoch, since a denial may be signed by one that an earlier epoch did not know.
func (b *Board) askForLacking(p *neighbour.Peer) {
	l := b.links.Of(p)
	epoch := b.table.Sight().Authority().Epoch
	l.lacks = slices.DeleteFunc(l.lacks, b.knows)
	if len(l.lacks) > 0 && l.askedEpoch <= epoch {
		l.askedEpoch = epoch + 1
		b.table.Send(p, wire.Encode(&wire.Inventory{Wanted: true, Names: l.lacks}))
	}
}

func deniesMore(mark, than wire.SyncSummary) bool {
	return mark.Denials != [8]byte{} && mark.Denials != than.Denials
}

func showsMore(mark, than wire.SyncSummary) bool {
	return mark.Height > than.Height || deniesMore(mark, than)
}

// EvenOut takes a contact's next step, if any is due.
func (b *Board) EvenOut(p *neighbour.Peer) {
	l := b.links.Of(p)
	if !p.Contact || !p.Marked || !p.Introduced {
		return
	}
	if !l.offered && deniesMore(l.shown, l.first) && !b.listWaits(p) {
		b.offer(p)
	}
	if !l.toldEven && showsMore(l.first, l.shown) && b.hasAllOf(p) {
		l.toldEven = true
		b.table.Send(p, wire.Encode(&wire.Even{}))
	}
}

func (b *Board) EvenOutAll() {
	for _, p := range b.table.Peers() {
		b.EvenOut(p)
	}
}

func (b *Board) hasAllOf(p *neighbour.Peer) bool {
	l := b.links.Of(p)
	if len(l.lacks) > 0 {
		b.askForLacking(p)
	}
	return p.Height <= b.table.State().Height() && (!deniesMore(l.first, l.shown) || l.listed && len(l.lacks) == 0)
}

// pressOffer sends the denials themselves to a contact that has passed over their names in silence, on a line that is not full.
func (b *Board) pressOffer(p *neighbour.Peer) {
	l := b.links.Of(p)
	if !l.unanswered || l.listed || p.Link.Silence() < pressAfter || b.feed.Queued(p.Link) || b.denials.Len() > maxPressed || l.digest == b.denials.Digest() {
		return
	}
	l.unanswered = false
	for _, d := range b.denials.Open() {
		b.pass(p, b.framesOf(d))
	}
}

// Even reports whether neither end of a contact has any more to get from the other.
func (b *Board) Even(p *neighbour.Peer) bool {
	l := b.links.Of(p)
	b.EvenOut(p)
	b.pressOffer(p)
	return (l.toldEven || !showsMore(l.first, l.shown)) && (l.isEven || !showsMore(l.shown, l.first))
}
