package gate

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// A ruleCache holds the access rules that were decoded last.
type ruleCache struct {
	encoded string
	set     *rules.Set
}

func (c *ruleCache) of(settings *trust.Settings) *rules.Set {
	if c.encoded != settings.AccessRules {
		c.encoded = settings.AccessRules
		c.set, _ = rules.Of(settings) // rules that cannot be read allow nothing
	}
	return c.set
}

// accessTo returns what the rules at a view allow between this machine and a peer. They apply while the lock is off too.
func (g *Gate) accessTo(v View, peer *trust.Credential) *rules.Access {
	if v.Head.Settings().AccessRules == "" {
		return nil
	} else if v.Own == nil {
		return new(rules.Access)
	}
	at, ofOwn, ofPeer := v.Head.PairAt(v.Own.Target(), peer.Target())
	own, theirs := v.tagsUnder(at, v.Own, ofOwn), v.tagsUnder(at, peer, ofPeer)
	return g.rules.of(at.Settings()).Access(rules.Machine{Tags: own, Depot: v.Own.Depot}, rules.Machine{Tags: theirs, Depot: peer.Depot})
}

// isStolen reports whether a signer's removal ends a grant that a page still shows. An approved removal does so before its seal.
func (v View) isStolen(g roster.Grant) bool {
	giver, signers := trust.SignerID(g.Giver), v.Head.Authority().Signers
	ends := func(d *trust.Denial) bool { return d.Unmet(giver, v.Head).EndsGrant(g) && v.Denials.Enforces(d.ID()) }
	return int(giver) < len(signers) && (signers[giver].HandOver.EndsGrant(g) || slices.ContainsFunc(v.Denials.Removals(), ends))
}

// tagsUnder returns those of a machine's tags that count under a checkpoint's rules, although a later page may have proved them.
// Approvers may have allowed a later tag only because they narrowed the rules too. So a tag counts if the machine has had it
// without a break since that checkpoint. If the machine joined later, the tags of its admission count that its signer could then grant.
func (v View) tagsUnder(at *trust.Sight, k *trust.Credential, b roster.Binding) roster.Tags {
	tags := b.TagsWithout(func(g roster.Grant) bool { return g.Height > at.Height() || v.isStolen(g) })
	if k.Admitted <= at.Height() {
		return tags
	}
	isLater := func(tag uint16) bool { return at.Settings().CheckGrant(k.Voucher, roster.NewTags(tag), "") != nil }
	return roster.NewTags(slices.DeleteFunc(tags.Numbers(), isLater)...)
}

// reviewAccess tells the tunnel if the rules or the tags of a live peer now allow something else. The session goes on.
func (g *Gate) reviewAccess(v View, p *Live) error {
	access := g.accessTo(v, p.Credential)
	if access.Equal(p.access) {
		return nil
	}
	p.access = access
	return g.config.Tunnel.AddPeer(p.inTunnel(false))
}
