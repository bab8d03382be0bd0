package gate

import (
	"slices"

	"meshlock/internal/core/trust"
)

// The gate has one head, and judges every pair wholly by that: the peer's credential, the rules, and the tags of both.
// It is the view's whole head, or a checkpoint above it of which some pages are proved.
//
// Invariants:
//   - The head never goes back, and every live peer passes at it.
//   - It moves to a checkpoint without its whole roster only to give some peer what the present head does not, or to take
//     that away, and only with the pages of all live peers. So a checkpoint whose pages are withheld stops no traffic.
//   - A page of any later checkpoint may shut a peer out, as a denial does. It lets nobody in.

// Head returns the checkpoint by which the gate judges, or nil before its first review.
func (g *Gate) Head() *trust.Sight { return g.head }

// HeldBack reports whether a peer has been kept waiting because the gate lacks the pages to move its head.
func (g *Gate) HeldBack() bool { return g.heldBack }

// Pageless returns the live peers whose pages a view's newest checkpoint lacks, if the gate is held back.
func (g *Gate) Pageless(v View) (peers []*Live) {
	for _, p := range g.live {
		if g.heldBack && !v.Head.Known.Knows(p.Credential.Slot) {
			peers = append(peers, p)
		}
	}
	return peers
}

// keepUp takes the oldest checkpoint of a view that counts, and is no lower than the head.
func (g *Gate) keepUp(v View) {
	height := v.Floor
	if g.head != nil {
		height = max(height, g.head.Height())
	}
	switch next := v.Head.From(height); {
	case next == nil:
		if g.head == nil {
			g.head = v.Head.Whole()
		}
	case next == g.head:
	case next.Known.Whole() || g.head == nil || g.head.Height() < v.Floor, next.Height() == g.head.Height() && g.judgesAll(v, next):
		g.moveTo(next)
	}
	g.heldBack = g.heldBack && v.Head.Height() > g.head.Height()
}

func (g *Gate) moveTo(next *trust.Sight) {
	last := g.head
	if g.head = next; last != nil && next.Height() == last.Height() {
		return
	}
	g.heldBack = false
	if tell := g.config.Moved; tell != nil {
		tell(next)
	}
}

// judgesAll reports whether a checkpoint has the pages for every live peer, but for those that the view shuts out anyway.
func (g *Gate) judgesAll(v View, at *trust.Sight) bool {
	return !slices.ContainsFunc(g.live, func(p *Live) bool {
		if _, err := g.rulesAt(v, at, p.Credential); err == nil && at.Known.Knows(p.Credential.Slot) {
			return false
		}
		_, err := v.Rejudge(p.Credential, p.Pass)
		return err == nil
	})
}

// follow moves the head to a later checkpoint if that changes what one of some peers gets, and it can judge every live peer.
func (g *Gate) follow(v View, to *trust.Sight, peers ...*Live) (moved bool) {
	changes := func(p *Live) bool {
		then, err := g.termsAt(v, to, p)
		if err != nil {
			return false
		}
		now, err := g.termsAt(v, g.head, p)
		return err != nil || !sameEffect(now, then)
	}
	if moved = to.Height() > g.head.Height() && slices.ContainsFunc(peers, changes) && g.judgesAll(v, to); moved {
		g.moveTo(to)
	}
	return moved
}

// admit gives its terms to a peer that the view passes, at the head or at a later checkpoint that then becomes the head.
func (g *Gate) admit(v View, p *Live) (moved bool, err error) {
	g.keepUp(v)
	moved = g.follow(v, v.Head.At(p.Credential.Slot), p)
	if p.terms, err = g.termsAt(v, g.head, p); err != nil {
		if g.heldBack = true; g.config.HeldBack != nil {
			g.config.HeldBack()
		}
	}
	return moved, err
}

// passesAt reports whether a checkpoint's own page lets in a credential that the view passes.
func (v View) passesAt(at *trust.Sight, k *trust.Credential) bool {
	return at == v.Head && at.Known.Whole() || at.Known.Knows(k.Slot) && v.counts(k.Slot, at) && at.Shows(k) && at.Current(k) == nil
}
