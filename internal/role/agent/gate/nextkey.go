package gate

import (
	"errors"
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

var errRotated = errors.New("it goes on under its next key")

// A standByer is a Tunnel that can shake hands with a peer's next key, and pass no packet under that until the peer is added with it.
type standByer interface {
	StandBy(address netip.Addr, key trust.NodeKey) bool
	EndOldKey(address netip.Addr)
}

// Expect takes a live peer's word for the claim that it is about to submit. That lets nothing in:
// the credential that would result is judged like any other, once the view refuses the present one.
func (g *Gate) Expect(host roster.Host, next trust.Claim) {
	tunnel, can := g.config.Tunnel.(standByer)
	if p := g.byHost[host]; can && p != nil && next.Generation == p.Credential.Generation+1 {
		if p.next = nil; tunnel.StandBy(p.Address(), next.NodeKey) {
			p.next = &next
		}
	}
}

// changeOver replaces a peer that the view refuses by the same machine with its next key, and reports whether that passes. Its paths stay.
func (g *Gate) changeOver(v View, old *Live) bool {
	if old.next == nil {
		return false
	}
	k := *old.Credential
	k.Claim = *old.next
	given, err := v.Judge(&k)
	if err != nil {
		return false
	}
	next := *old
	next.Credential, next.Pass, next.next = &k, given, nil
	if _, err = g.admit(v, &next); err != nil { // the review that is under way follows any move
		return false
	}
	g.config.Tunnel.(standByer).EndOldKey(old.Address())
	if tell := g.config.Removed; tell != nil {
		tell(old.Peer, errRotated)
	}
	_ = g.put(v, &next, nil) // a failure removes the peer
	return true
}
