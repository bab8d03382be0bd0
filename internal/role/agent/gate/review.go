package gate

import (
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
)

// A Scope is the peers that a change of the view may affect. The zero value is all of them.
type Scope struct {
	// slots counts only if the last review was at the head from.
	from  *trust.Sight
	slots []uint32
}

// OfDenial returns the scope of a new denial at some head. A nil denial stands for any number.
func OfDenial(d trust.Denial, head *trust.Sight) (scope Scope) {
	for _, machine := range blocklist.Machines(d) {
		scope.from, scope.slots = head, append(scope.slots, machine.Slot)
	}
	return scope
}

// OfBlocks returns the scope of the blocks that led from a head to the view's. Applied is nil if they are not known.
// A change of authority or a signer's removal affects machines that it does not name, and so may any update that names none.
func OfBlocks(applied []trust.Applied, from *trust.Sight, v View) Scope {
	if len(applied) == 0 || applied[0].Header.Height != from.Height()+1 || !from.Known.Whole() || !v.Head.Known.Whole() ||
		from.Authority().Epoch != v.Head.Authority().Epoch || v.Denials.HasRemovals() {
		return Scope{}
	}
	scope := Scope{from: from}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			switch {
			case effect.Old != nil:
				scope.slots = append(scope.slots, effect.Old.Slot)
			case effect.New != nil:
				scope.slots = append(scope.slots, effect.New.Slot)
			case effect.Kind != trust.KindReturn:
				return Scope{}
			}
		}
	}
	return scope
}

// Affected returns the only slots whose verdicts can have changed since the last review, or nil if any can.
func (g *Gate) Affected(v View, scope Scope) []uint32 {
	if scope.from == nil || scope.from != g.reviewed.Head || v.Floor != g.reviewed.Floor || v.LockOff || g.reviewed.LockOff {
		return nil
	}
	return append([]uint32{}, scope.slots...)
}

// Review brings the peers, live and former, into line with a changed view. It returns the live ones that a denial cut off.
// Own is the machine's credential, or nil until it has joined.
func (g *Gate) Review(v View, scope Scope, own *trust.Credential) (denied []*trust.Credential) {
	narrow := g.Affected(v, scope) != nil
	g.reviewed = v
	g.keepUp(v)
	rejudge := func(p *Live) {
		var err error
		p.Pass, err = v.Rejudge(p.Credential, p.Pass)
		if err == nil {
			p.Listed = p.Pass.ground == listed
			return
		}
		if g.changeOver(v, p) {
			return
		}
		g.Remove(p.Credential.Slot, err)
		if ByDenial(err) {
			denied = append(denied, p.Credential)
		}
	}
	if !narrow {
		for _, p := range slices.Backward(g.live) {
			rejudge(p)
		}
		g.follow(v, v.Head, g.live...)
		g.reviewTerms(v, g.live)
		g.former.review(v, g.former.slots(), own)
		return denied
	}
	for _, slot := range scope.slots {
		if p := g.At(slot); p != nil {
			rejudge(p)
		}
	}
	g.reviewTerms(v, g.affectedBy(scope.slots))
	g.former.review(v, scope.slots, own)
	return denied
}

// affectedBy returns the live peers in some slots, or all of them if one is the machine's own.
func (g *Gate) affectedBy(slots []uint32) (peers []*Live) {
	for _, slot := range slots {
		if g.own != nil && slot == g.own.Slot {
			return g.live
		} else if p := g.At(slot); p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

// CarryOver keeps the sessions of the peers that a new head has vouched for again, renamed or moved, and all
// sessions if it has moved this machine. It comes before that head's Review.
func (g *Gate) CarryOver(v View, revouched []trust.Credential) {
	for i := range revouched {
		k := &revouched[i]
		if g.own != nil && k.Target() == g.own.Target() && v.Head.Shows(k) {
			g.own = new(*k)
		}
		old := g.At(k.Slot)
		if old == nil || old.Credential.Revised() >= k.Revised() || old.Credential.NodeKey != k.NodeKey || old.Credential.Target() != k.Target() {
			continue
		}
		given, err := v.Judge(k)
		next := *old
		if next.Credential, next.Pass = new(*k), given; err == nil {
			_, err = g.admit(v, &next)
		}
		if err == nil {
			if tell := g.config.Removed; tell != nil {
				tell(old.Peer, errRevouched)
			}
			_ = g.put(v, &next, nil) // a failure removes the peer
		}
	}
}
