package trust

import (
	"cmp"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// An Amendment retags, renames or moves machines. It is one signer's update, on a ticket for each machine, or an approved action.
//
// It is no vouch. A renamed or moved credential keeps the signatures that it had, with the Label that they are of,
// so a signer neither adopts a thief's machine by amending it, nor shuts out an honest one by being stolen later.
type Amendment struct {
	Machines []Amend
	Motive   Motive
}

func (*Amendment) kind() Kind { return KindAmendment }

func (v *Amendment) codeAction(c *codec.Coder) {
	codec.List(c, &v.Machines, MaxItems)
	v.Motive.Code(c)
}

// An Amend is one machine of an Amendment.
type Amend struct {
	Machine Ref
	// After is what the machine's binding must show as Amended. So an amendment acts once, and undoes none that its author has not seen.
	After uint64
	// Tags replace all that the machine has.
	Tags roster.Tags
	// Label has the new name and the new depot. Either is empty if it stays.
	Label
	// Ticket is the one that it spends. Approvers leave it zero.
	Ticket Ticket
}

// Code implements codec.Value.
func (m *Amend) Code(c *codec.Coder) {
	m.Machine.Code(c)
	codec.Uint(c, &m.After)
	m.Tags.Code(c)
	m.Label.Code(c)
	codec.Uint(c, &m.Ticket)
}

// NewAmend returns what gives a machine that is in at this head some tags, and any new name or depot.
func (s *State) NewAmend(machine Target, tags roster.Tags, label Label) Amend {
	return Amend{Machine: machine.Ref(), After: s.Roster.Entry(machine.Slot).Binding.Amended, Tags: tags, Label: label}
}

// NewAmendUpdate returns one signer's amendment, which it has yet to Sign.
func NewAmendUpdate(v *Amendment, reason *Reason) Update {
	return Update{Kind: KindAmend, Amendment: v, Reason: reason}
}

// Touches returns the tags of which one signer must be a granter, to amend a machine that has some. A name or a depot decides what
// every tag is good for, so a rename or a move gives them all anew.
func (m *Amend) Touches(had roster.Tags) roster.Tags {
	if m.Label != (Label{}) {
		return had.With(m.Tags)
	}
	return had.Without(m.Tags).With(m.Tags.Without(had))
}

// A Label is a machine's name and depot.
type Label struct{ Name, Depot string }

// Code implements codec.Value.
func (l *Label) Code(c *codec.Coder) {
	c.String(&l.Name, MaxName)
	c.String(&l.Depot, MaxName)
}

// Label returns the subject's name and depot.
func (s *Subject) Label() Label { return Label{s.Name, s.Depot} }

// Signed returns the subject that the credential's vouch and first claim are of.
func (k *Credential) Signed() *Subject {
	if k.Relabelled == 0 {
		return &k.Subject
	}
	return &Subject{k.Identity, k.First.Name, k.First.Depot}
}

// VouchStatement is what a signer signs to vouch for the credential's machine.
func (k *Credential) VouchStatement(network Hash) Statement {
	return k.Signed().VouchStatement(network)
}

// Revised returns the height at which the log last changed the credential, other than by its machine's own rotation.
func (k *Credential) Revised() uint64 { return max(k.Vouched, k.Relabelled) }

// Over returns the label that results from an amendment's, in which an empty name or depot stays as it was.
func (l Label) Over(was Label) Label {
	return Label{cmp.Or(l.Name, was.Name), cmp.Or(l.Depot, was.Depot)}
}

func (k *Credential) relabelled(l Label, height uint64) *Credential {
	next := *k
	next.Name, next.Depot, next.Relabelled, next.First = l.Name, l.Depot, height, k.Signed().Label()
	return &next
}

// AsKnownIn returns an earlier credential of an entry's machine without any name or depot that the entry no longer has.
// It shows operators the machine, and passes no gate.
func (k *Credential) AsKnownIn(entry roster.Entry) *Credential {
	if entry.Binding.Amended == 0 || k.labels(entry) {
		return k
	}
	label := StandIn(k.Slot, entry, 0).Label()
	if entry.Binding.Name == k.NameHash() {
		label.Name = k.Name
	}
	if entry.Depot == DepotOf(k.Depot) {
		label.Depot = k.Depot
	}
	return k.relabelled(label, entry.Binding.Amended)
}

// CheckAmend says why every node would refuse an amendment of a machine, whoever made it, if so.
func (s *State) CheckAmend(m *Amend, old *Credential) error {
	return m.refusal(s.Settings(), s.Roster.Entry(old.Slot).Binding, old).Err()
}

func (m *Amend) refusal(settings *Settings, bound roster.Binding, old *Credential) Refusal {
	switch next := m.Over(old.Label()); {
	case !settings.OldAgentsEnded:
		return ErrOldAgents
	case !bound.Bound() || old.StandsIn() && m.Label != Label{}:
		return ErrCredentialUnknown
	case bound.Amended != m.After:
		return ErrAmendedSince
	case !settings.HasTags(m.Tags):
		return ErrUnknownTag
	case CheckName(next.Name) != nil || CheckName(next.Depot) != nil:
		return ErrBadName
	case m.Tags == bound.Tags && next == old.Label():
		return ErrNothingToDo
	}
	return 0
}

// amend spends a ticket only if it succeeds. A signer's update that is refused has used up its number, and so never acts later.
func (r *run) amend(u *Update, m *Amend, o Outcome) Refusal {
	old, refusal := r.named(m.Machine, o)
	if refusal != 0 {
		return refusal
	}
	had, alone := r.roster.Entry(old.Slot).Binding, u.Kind == KindAmend
	switch refusal := m.refusal(&r.summary.Extension.Settings, had, old); {
	case refusal != 0:
		return refusal
	case m.After == r.height: // its own height would not tell a repeat of it
		return ErrAmendedSince
	case alone && !r.mayGrant(u.Signer, m.Touches(had.Tags)):
		return ErrTagNotGranted
	case alone && !r.summary.Tickets(u.Signer).Has(m.Ticket):
		return ErrTicketSpent
	}
	r.retag(old.Slot, m.Tags)
	if alone {
		r.spendTicket(u.Signer, m.Ticket)
		entry := r.roster.Entry(old.Slot)
		entry.Binding = entry.Binding.Granted(m.Touches(had.Tags).Without(had.Tags.Without(m.Tags)), uint16(u.Signer))
		r.roster.Set(old.Slot, entry)
	}
	effect := Effect{Kind: KindAmend, Old: old, New: old}
	if m.Label == (Label{}) {
		r.effects = append(r.effects, effect)
		return 0
	}
	if effect.New = old.relabelled(m.Over(old.Label()), r.height); effect.New.NameHash() != had.Name {
		effect.Logged = r.freed(m.Machine, had)
	}
	r.replace(effect)
	return 0
}
