package proposal

import (
	"errors"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// This file has the forms of 0.9.1. A network uses them for its changes until it has switched to version 4 of the rules,
// and afterwards for the twins of its denials, until it ends support for old agents.

// ErrOutdated refuses a proposal of 0.9.1 that is more than a change of authority. It can be read, and no longer approved.
var ErrOutdated = errors.New("an older release proposed this, in a form that this one does not approve: propose it again")

// The kinds of proposal of 0.9.1.
const oldChange, oldRevoke, oldRelease uint8 = 1, 2, 5

type outdated struct {
	kind    uint8
	revoked []trust.Credential
	release *trust.Release
}

// Outdated reports whether Verify would return ErrOutdated.
func (p *Proposal) Outdated() bool { return p.outdated != nil }

func (p *Proposal) oldKind() uint8 {
	if p.outdated != nil {
		return p.outdated.kind
	}
	return oldChange
}

func (p *Proposal) codeOld(c *codec.Coder, kind uint8) {
	change, machines, rest := p.Change(), p.Machines(Keep), outdated{kind: kind}
	if p.outdated != nil {
		rest, machines = *p.outdated, append(machines, p.outdated.revoked...)
	}
	trust.CodeChange(c, &change)
	codec.List(c, &machines, MaxMachines)
	if codec.Optional(c, &rest.release); !c.Decoding() {
		return
	}
	switch {
	case kind == oldChange && change != nil && len(machines) >= len(change.Revouches):
		p.Parts, machines = []Part{{change, machines[:len(change.Revouches)]}}, machines[len(change.Revouches):]
	case change != nil || kind != oldRevoke && kind != oldRelease:
		c.Reject("not a proposal")
	}
	if rest.revoked = machines; kind != oldChange || len(machines) > 0 || rest.release != nil {
		p.outdated = &rest
	}
}

// oldDigest gives a proposal the ID that it had in 0.9.1.
func (p *Proposal) oldDigest() trust.Hash {
	return trust.HashOf("proposal", codec.Func(func(c *codec.Coder) {
		if change := p.Change(); change != nil {
			c.Fixed(change.Statement(p.Network()))
		}
		if p.outdated == nil {
			return
		}
		for targets := range slices.Chunk(targetsOf(p.outdated.revoked), trust.MaxItems) {
			c.Fixed(trust.RevokeStatement(p.Network(), targets))
		}
		if release := p.outdated.release; release != nil {
			c.Fixed(release.Statement(p.Network()))
		}
	}))
}

// describeOutdated says what there is to propose again.
func (p *Proposal) describeOutdated() (d description) {
	d.add("Nothing: %v.", ErrOutdated)
	if p.Change() != nil {
		d.add("It asked for a change of authority.")
	}
	for _, k := range p.outdated.revoked {
		d.add("It asked to revoke %s.", describeMachine(&k))
	}
	if release := p.outdated.release; release != nil {
		d.add("It asked to release the revocations of signer number %d.", release.Signer)
	}
	return d
}

// oldForm returns a part as 0.9.1 states it, without approvals, or nil if the network has no need of that.
func (p *Proposal) oldForm(part int) *trust.OldDenial {
	if p.Summary().Extension.Settings.OldAgentsEnded {
		return nil
	}
	switch action := p.Parts[part].Action.(type) {
	case *trust.Revocation:
		return &trust.OldDenial{Kind: trust.DenyApproved, Targets: targetsOf(p.Parts[part].Machines)}
	case *trust.Change:
		if !p.mandated() {
			return &trust.OldDenial{Kind: trust.DenyRemoval, Change: action}
		} else if action.RemovesStolen(p.Authority()) {
			return &trust.OldDenial{Kind: trust.DenyRemoval, Change: &trust.Change{Authority: action.Authority, Revouches: action.Revouches}}
		}
	}
	return nil
}
