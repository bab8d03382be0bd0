package feed

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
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
	open   map[wire.DenialName]*trust.Denial
	// held has the settled ones that the node keeps, too.
	held map[wire.DenialName]bool
}

func nameOf(id trust.Hash) wire.DenialName { return wire.DenialName(id[:]) }

func (b *board) inventory() *inventory {
	if digest := b.denials.Digest(); digest != b.named.digest || b.named.held == nil {
		b.named = inventory{digest: digest, open: map[wire.DenialName]*trust.Denial{}, held: map[wire.DenialName]bool{}}
		for _, d := range b.denials.All() {
			b.named.held[nameOf(d.ID())] = true
		}
		for _, d := range b.denials.Open() {
			name := nameOf(d.ID())
			b.named.names, b.named.open[name] = append(b.named.names, name), d
		}
	}
	return &b.named
}

func (b *board) spend(id trust.Hash) {
	if name := nameOf(id); !slices.Contains(b.spent, name) {
		b.spent = append(b.spent[max(0, len(b.spent)+1-maxSpent):], name)
	}
}

func (b *board) knows(name wire.DenialName) bool {
	return b.inventory().held[name] || slices.Contains(b.spent, name)
}

// listWaits reports whether a contact's list is put off for a head that the peer has. That is likely to settle most of it.
func (b *board) listWaits(p *peer) bool {
	return p.Height > b.State().Height() && b.yields(p)
}

func (b *board) offer(p *peer) {
	p.offered, p.unanswered = true, !p.offered
	b.send(p, wire.Encode(&wire.Inventory{Names: b.inventory().names}))
}

func (b *board) onInventory(p *peer, m *wire.Inventory) {
	if !m.Wanted {
		p.lacks, p.listed, p.askedEpoch = slices.Clone(m.Names[:min(len(m.Names), maxLacks)]), true, 0
		if b.askForLacking(p); len(p.lacks) == 0 && p.Contact {
			b.send(p, wire.Encode(&wire.Inventory{Wanted: true}))
		}
		b.evenOut(p)
		return
	}
	if p.unanswered = false; p.Link.Backlog() > maxUnread {
		return
	}
	open, sent := b.inventory().open, 0
	for _, name := range m.Names {
		if d := open[name]; d != nil && sent < len(open) {
			b.pass(p, b.framesOf(d))
			sent++
		}
	}
	if sent < len(m.Names) { // a newer head has settled it
		b.sendHave(p)
		b.offer(p)
	}
}

// askForLacking asks once in each epoch, since a denial may be signed by one that an earlier epoch did not know.
func (b *board) askForLacking(p *peer) {
	epoch := b.Sight().Authority().Epoch
	if p.lacks = slices.DeleteFunc(p.lacks, b.knows); len(p.lacks) > 0 && p.askedEpoch <= epoch {
		p.askedEpoch = epoch + 1
		b.send(p, wire.Encode(&wire.Inventory{Wanted: true, Names: p.lacks}))
	}
}

func deniesMore(mark, than wire.SyncSummary) bool {
	return mark.Denials != [8]byte{} && mark.Denials != than.Denials
}

func showsMore(mark, than wire.SyncSummary) bool {
	return mark.Height > than.Height || deniesMore(mark, than)
}

// evenOut takes a contact's next step, if any is due.
func (b *board) evenOut(p *peer) {
	if !p.Contact || !p.Marked || !p.Introduced {
		return
	}
	if !p.offered && deniesMore(p.shown, p.first) && !b.listWaits(p) {
		b.offer(p)
	}
	if !p.toldEven && showsMore(p.first, p.shown) && b.hasAllOf(p) {
		p.toldEven = true
		b.send(p, wire.Encode(&wire.Even{}))
	}
}

func (b *board) evenOutAll() {
	for _, p := range b.peers {
		b.evenOut(p)
	}
}

func (b *board) hasAllOf(p *peer) bool {
	if len(p.lacks) > 0 {
		b.askForLacking(p)
	}
	return p.Height <= b.State().Height() && (!deniesMore(p.first, p.shown) || p.listed && len(p.lacks) == 0)
}

// pressOffer sends the denials themselves to a contact that has passed over their names in silence, on a line that is not full.
func (b *board) pressOffer(p *peer) {
	if !p.unanswered || p.listed || p.Link.Silence() < stalledAfter || b.Queued(p.Link) || b.denials.Len() > maxPressed || *p.denials == b.denials.Digest() {
		return
	}
	p.unanswered = false
	for _, d := range b.denials.Open() {
		b.pass(p, b.framesOf(d))
	}
}

// Even reports whether neither end of a contact has any more to get from the other.
// One that shows no mark is given up once it falls silent: it may not take this machine for a member.
func (b *board) Even(link node.Link) bool {
	p := b.byLink[link]
	if p == nil || !p.Marked {
		return link.Silence() >= 2*stalledAfter
	}
	b.evenOut(p)
	b.pressOffer(p)
	return (p.toldEven || !showsMore(p.first, p.shown)) && (p.isEven || !showsMore(p.shown, p.first))
}
