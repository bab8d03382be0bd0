package access

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A standing is what one head says of the other end of a link.
type standing struct {
	reader bool
	// A machine reads for as long as its slot has the same occupant, whatever its keys and its
	// voucher. A denial does not end that: it may be void, and only the log can say so.
	machine  bool
	slot     uint32
	occupant [2]byte
	// renewed is set if the machine has missed its re-vouch.
	renewed *trust.Credential
	// height is that of the head.
	height uint64
}

// yieldsTo reports whether a head can say more than the one that gave the standing. Evidence of the same height may lack the machine's page.
func (s standing) yieldsTo(head *trust.Sight) bool {
	return head.Height() > s.height || head.Height() == s.height && (!s.machine || head.Known.Knows(s.slot))
}

// judge brings the link's standing up to a head.
func (l *link) judge(head *trust.Sight) {
	if head == nil {
		l.standing = standing{reader: l.guard.named(l.key)}
		return
	}
	s := l.standing
	if !s.machine || !s.holds(l.guard.machinesOf(head), l.key) {
		s = l.guard.standingOf(head, l.key, l.shown)
	}
	s.height = head.Height()
	l.standing = s
}

// machinesOf returns the head whose roster counts.
func (g *Guard) machinesOf(head *trust.Sight) *trust.Sight {
	if g.cfg.Furthest != nil && g.cfg.Furthest().Height() > g.cfg.Head().Height() {
		return &g.cfg.Furthest().Sight
	}
	return head
}

func (s standing) holds(head *trust.Sight, key trust.PublicKey) bool {
	entry := head.Entry(s.slot)
	return entry.Occupied() && entry.Occupant == s.occupant && (!entry.Binding.Bound() || entry.Binding.Identity == [8]byte(key[:]))
}

// standingOf checks no signature. The roster is sealed, so a credential that it holds needs none. One that it does not hold
// counts for nothing, however it is signed: a vouch covers neither slot nor height, so a former machine could claim any.
func (g *Guard) standingOf(head *trust.Sight, key trust.PublicKey, shown []trust.Credential) standing {
	machines := g.machinesOf(head)
	if k := g.renew(machines, shown); k != nil {
		return standing{reader: true, machine: true, slot: k.Slot, occupant: machines.Entry(k.Slot).Occupant, renewed: k}
	}
	if slot, found := g.slotOf(machines, key, shown); found {
		return standing{reader: true, machine: true, slot: slot, occupant: machines.Entry(slot).Occupant}
	}
	return standing{reader: head.Authority().Lists(key) || machines.Authority().Lists(key) || g.named(key) || g.sponsored(head, key)}
}

// renew puts a vouch that this machine knows into a credential whose owner has missed it. It returns nil unless the head proves the result.
func (g *Guard) renew(head *trust.Sight, shown []trust.Credential) (renewed *trust.Credential) {
	for i := range shown {
		if g.cfg.Renewals == nil || head.Authority().Honours(&shown[i]) == nil {
			continue
		}
		for _, k := range g.cfg.Renewals(shown[i]) {
			if head.Shows(&k) {
				return &k
			} else if k.Owns(head.Entry(k.Slot)) {
				renewed = &k
			}
		}
	}
	return renewed
}

func (g *Guard) slotOf(head *trust.Sight, key trust.PublicKey, shown []trust.Credential) (slot uint32, found bool) {
	if i := slices.IndexFunc(shown, func(k trust.Credential) bool { return head.Shows(&k) || head.Current(&k) == nil }); i >= 0 {
		return shown[i].Slot, true
	}
	// A machine with an old disk has an old credential, and its binding proves that as well.
	if len(shown) > 0 && (shown[0].Owns(head.Entry(shown[0].Slot)) || g.cfg.Furthest != nil && shown[0].Owns(g.cfg.Furthest().Roster.Entry(shown[0].Slot))) {
		return shown[0].Slot, true
	}
	if g.cfg.Register != nil {
		target, current := g.cfg.Register.Member(key)
		return target.Slot, current && !head.Gone(target)
	}
	if g.cfg.Own == nil {
		return 0, false
	}
	// A sealed rotation ties the key to its slot as well as a credential does.
	if len(shown) > 0 && shown[0].Admitted <= head.At(shown[0].Slot).Height() && !head.Gone(shown[0].Target()) && g.cfg.Rotated(shown[0].Target()) {
		return shown[0].Slot, true
	}
	// A machine that has missed its re-vouch knows its claim, and this one may know its vouch.
	for _, k := range g.cfg.Revouched() {
		if k.Identity == key && (head.Shows(&k) || slices.ContainsFunc(shown, func(old trust.Credential) bool {
			k.Claim = old.Claim
			return head.Shows(&k)
		})) {
			return k.Slot, true
		}
	}
	return 0, false
}

// unproved reports whether the other end has shown a credential whose page has yet to come.
func (l *link) unproved() bool {
	head := l.guard.cfg.Head()
	return len(l.shown) > 0 && head != nil && !head.Known.Knows(l.shown[0].Slot)
}

// gone reports whether the head shows that the credential which it has shown has ended.
func (l *link) gone() bool {
	head := l.guard.cfg.Head()
	return len(l.shown) > 0 && head != nil && head.Gone(l.shown[0].Target())
}

// early reports whether it will be a reader once this node has caught up, if its credential is true.
func (l *link) early() bool {
	head := l.guard.cfg.Head()
	return l.unproved() || len(l.shown) > 0 && head != nil && l.shown[0].Revised() > head.Height()
}

func (g *Guard) named(key trust.PublicKey) bool {
	return g.cfg.Named != nil && slices.ContainsFunc(g.cfg.Named(), func(c trust.Coordinator) bool { return c.Key == key })
}

func (g *Guard) sponsored(head *trust.Sight, key trust.PublicKey) bool {
	return slices.ContainsFunc(g.sponsors, func(l *link) bool {
		return !l.closed && slices.Contains(l.guests, key) && head.Authority().Lists(l.key)
	})
}
