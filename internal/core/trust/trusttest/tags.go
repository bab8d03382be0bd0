package trusttest

import "meshlock/internal/core/trust"

// AdmitTagged returns the update by which a signer admits a machine by hand, with tags.
func (n *Network) AdmitTagged(signer trust.SignerID, m *Machine, tags ...trust.TagID) trust.Update {
	u := n.Admit(signer, m)
	u.Admissions[0].Tags = trust.TagSet(tags...)
	return n.Sign(signer, u)
}

// Retag returns one signer's change of a machine's tags, on its budget.
func (n *Network) Retag(signer trust.SignerID, m *Machine, tags ...trust.TagID) trust.Update {
	return n.Sign(signer, trust.Update{Kind: trust.KindRetag, Retags: []trust.Retag{n.Credential(m).Retag(trust.TagSet(tags...))}})
}

// ApproveRetags returns an approved change of machines' tags.
func (n *Network) ApproveRetags(retags ...trust.Retag) trust.Update {
	return n.Change(func(c *trust.Change) { c.Settings, c.Retags = n.State.Settings().Clone(), retags })
}
