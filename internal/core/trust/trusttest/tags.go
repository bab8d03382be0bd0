package trusttest

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// SetRules returns the approved change that sets the tags and the encoded access rules.
func (n *Network) SetRules(tags []trust.Tag, encoded string) trust.Update {
	return n.Set(func(s *trust.Settings) {
		s.Tags = tags
		s.SetAccess(encoded)
	})
}

// Tags returns the set of the tags with some names.
func (n *Network) Tags(names ...string) roster.Tags { return Must(n.State.Settings().FindTags(names)) }

// TagsOf returns a current machine's tags.
func (n *Network) TagsOf(m *Machine) roster.Tags {
	return n.State.Roster.Entry(n.Credential(m).Slot).Binding.Tags
}

// AdmitTagged is Admit with tags.
func (n *Network) AdmitTagged(signer trust.SignerID, tags roster.Tags, machines ...*Machine) trust.Update {
	u := n.Admit(signer, machines...)
	for i := range u.Admissions {
		u.Admissions[i].Tags = tags
	}
	return n.Sign(signer, u)
}

// Retag returns what replaces a machine's tags.
func (n *Network) Retag(m *Machine, tags roster.Tags) trust.Amend {
	return n.State.NewAmend(n.Credential(m).Target(), tags, trust.Label{})
}

// Relabel returns what renames or moves a machine. An empty name or depot stays.
func (n *Network) Relabel(m *Machine, name, depot string) trust.Amend {
	return n.State.NewAmend(n.Credential(m).Target(), n.TagsOf(m), trust.Label{Name: name, Depot: depot})
}

// Amend returns one signer's amendment, on its newest tickets.
func (n *Network) Amend(signer trust.SignerID, machines ...trust.Amend) trust.Update {
	tickets := n.State.Summary.Tickets(signer).Unspent
	for i := range machines {
		machines[i].Ticket = tickets[len(tickets)-1-i]
	}
	return n.Sign(signer, trust.NewAmendUpdate(&trust.Amendment{Machines: machines}, nil))
}

// Amendment returns an approved amendment.
func (n *Network) Amendment(machines ...trust.Amend) trust.Update {
	return n.Approved(&trust.Amendment{Machines: machines})
}

func (n *Network) noteTags(effects []trust.Effect) {
	for _, e := range effects {
		if e.Logged == nil || e.New != nil || e.Old == nil {
			continue
		}
		if n.lastTags == nil {
			n.lastTags = map[trust.PublicKey]trust.Tagging{}
		}
		n.lastTags[e.Old.Identity] = e.Logged.Record.(*trust.Freed).Tagging
	}
}
