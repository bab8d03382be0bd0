package gate

import (
	"fmt"
	"slices"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

// errTermsUnproved keeps a pair apart for as long as the view cannot tell what the rules allow it. That resets no connection.
var errTermsUnproved = fmt.Errorf("%w, which the access rules need", ErrUnproved)

// A ruleCache holds the rules that were decoded last, the oldest first. While a machine catches up, it compares several.
type ruleCache []decodedRules

type decodedRules struct {
	hash trust.Hash
	set  *rules.Set
}

const maxRuleSets = 8

// of returns nil for an open network. Equal rules get the same pointer, which is how the tunnel compares them.
func (c *ruleCache) of(settings *trust.Settings) *rules.Set {
	if settings.AccessRules == (trust.Hash{}) {
		return nil
	}
	i := slices.IndexFunc(*c, func(d decodedRules) bool {
		return d.hash == settings.AccessRules && len(d.set.Tags) == len(settings.Tags)
	})
	if i < 0 {
		set, _ := rules.Decode(settings.Tags, settings.Access()) // rules that cannot be read allow nothing
		*c = append(slices.Delete(*c, 0, len(*c)/maxRuleSets), decodedRules{settings.AccessRules, set})
		i = len(*c) - 1
	}
	if set := (*c)[i].set; set.Mode != rules.Open {
		return set
	}
	return nil
}

// Show gives the gate the machine's own credential, which the access rules need. It comes before any peer.
func (g *Gate) Show(own *trust.Credential) { g.own = own }

// Terms returns what decides the traffic between this machine and a member at the gate's head. The rules apply while the lock is off too.
func (g *Gate) Terms(v View, peer *trust.Credential) (tunnel.Terms, error) {
	g.keepUp(v)
	return g.rulesAt(v, g.head, peer)
}

// termsAt returns the terms of a peer that the view passes, if a checkpoint alone lets it in too.
func (g *Gate) termsAt(v View, at *trust.Sight, p *Live) (tunnel.Terms, error) {
	if p.Pass.ground != listed && !v.passesAt(at, p.Credential) {
		return tunnel.Terms{}, ErrUnproved
	}
	return g.rulesAt(v, at, p.Credential)
}

func (g *Gate) rulesAt(v View, at *trust.Sight, peer *trust.Credential) (tunnel.Terms, error) {
	set := g.rules.of(at.Settings())
	switch {
	case at.Height() < v.Floor && (set != nil || g.rules.of(v.Head.Settings()) != nil): // the machine may have enforced later rules or tags than these
		return tunnel.Terms{}, errTermsUnproved
	case set == nil:
		return tunnel.Terms{}, nil
	case g.own == nil:
		return tunnel.Terms{}, ErrNotReady
	}
	ofOwn, knowsOwn := at.BindingOf(g.own)
	ofPeer, knowsPeer := at.BindingOf(peer)
	if set.Mode == rules.Enforce && (!knowsOwn || !knowsPeer) {
		return tunnel.Terms{}, errTermsUnproved
	}
	return tunnel.Terms{
		Rules: set,
		Own:   rules.Machine{Tags: v.Denials.HonouredTags(ofOwn), Depot: g.own.Depot},
		Peer:  rules.Machine{Tags: v.Denials.HonouredTags(ofPeer), Depot: peer.Depot},
	}, nil
}

// sameEffect reports whether two terms let the same packets pass.
func sameEffect(a, b tunnel.Terms) bool {
	if a == b || a.Rules == nil || b.Rules == nil {
		return a == b
	}
	return a.Access().Equal(b.Access())
}

// Terms returns those by which the tunnel judges the peer's packets.
func (p *Live) Terms() tunnel.Terms { return p.terms }

func (p *Live) inTunnel(reset bool) tunnel.Peer {
	return tunnel.Peer{Key: p.Credential.NodeKey, Address: p.Address(), Endpoint: p.Endpoint, Reset: reset, RoundTrip: p.RoundTrip, Terms: p.terms, Credential: p.Credential}
}

// keepsMachines reports whether a view shows every machine with the tags and the depot that it had at the last review.
func (g *Gate) keepsMachines(v View) bool {
	last := g.settled
	return last != nil && isSettled(v) && last.Summary.Extension.Amended == v.Head.Summary.Extension.Amended && last.Precedes(&v.Head.Trail)
}

// isSettled reports whether a view's head alone gives every machine's tags.
func isSettled(v View) bool { return v.Head.Known.Whole() && !v.Denials.HasRemovals() }

// reviewTerms tells the tunnel of those among some live peers whose rules or tags have changed. Their sessions go on.
// New rules alone cost no look at the roster.
func (g *Gate) reviewTerms(v View, peers []*Live) {
	set := g.rules.of(v.Head.Settings())
	sameMachines := set != nil && g.head == v.Head && len(peers) > 0 && g.keepsMachines(v)
	termsOf := func(p *Live) (tunnel.Terms, error) {
		if sameMachines && p.terms.Rules != nil {
			return tunnel.Terms{Rules: set, Own: p.terms.Own, Peer: p.terms.Peer}, nil
		}
		return g.termsAt(v, g.head, p)
	}
	g.settled = nil
	if isSettled(v) && g.head == v.Head {
		g.settled = v.Head
	}
	var changed []tunnel.Peer
	for i, p := range slices.Backward(peers) {
		switch terms, err := termsOf(p); {
		case err != nil:
			g.Remove(p.Credential.Slot, err)
		case terms != p.terms:
			if changed == nil {
				changed = make([]tunnel.Peer, 0, i+1)
			}
			p.terms = terms
			changed = append(changed, p.inTunnel(false))
		}
	}
	if changed != nil {
		g.config.Tunnel.ChangeTerms(changed)
	}
}
