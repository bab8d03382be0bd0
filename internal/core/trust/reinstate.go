package trust

import (
	"cmp"
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A reinstatement is a new admission of a revoked identity, with its old name, tags, term and mesh address. Every earlier statement names
// the old admission, and so is dead. The new credential has a node key that nobody holds and a claim that nobody signed, so
// it passes no gate. The machine finds it by its identity and rotates, which is a fresh signature and a new key.
// Until then the entry keeps the name and the address, and a revocation ends it like any other.

// A Reinstatement is an approved action that lets revoked machines return.
type Reinstatement struct {
	Machines []Returning
	Motive   Motive
}

func (*Reinstatement) kind() Kind { return KindReinstate }

func (v *Reinstatement) codeAction(c *codec.Coder) {
	codec.List(c, &v.Machines, MaxItems)
	v.Motive.Code(c)
}

// A Returning is one machine of a Reinstatement. Approvers check it against the credential that was revoked.
type Returning struct {
	Subject
	// Ended is the height of the admission that was revoked.
	Ended uint64
	Host  roster.Host
	// Address is where the machine was last dialled.
	Address netip.AddrPort
	Voucher SignerID
	Vouch   Signature
	// Tagging is as it was when the machine was revoked, so a stolen signer's removal ends that signer's tags whether it comes before or after.
	Tagging
}

// NewReturning returns what reinstates a revoked credential's machine, on a signer's new vouch for its Subject.
func NewReturning(revoked *Credential, tags Tagging, voucher SignerID, vouch Signature) Returning {
	return Returning{revoked.Subject, revoked.Admitted, revoked.Host(), revoked.Address, voucher, vouch, tags}
}

// Code implements codec.Value.
func (m *Returning) Code(c *codec.Coder) {
	m.Subject.Code(c)
	codec.Uint(c, &m.Ended)
	codec.Uint(c, &m.Host)
	c.Address(&m.Address)
	codec.Uint(c, &m.Voucher)
	m.Vouch.Code(c)
	m.Tagging.Code(c)
}

func (m *Returning) credential(height uint64, slot uint32) *Credential {
	k := &Credential{Subject: m.Subject, Slot: slot, Fresh: freshHost(slot, m.Host), Admitted: height, Vouched: height, Voucher: m.Voucher, Vouch: m.Vouch}
	k.NodeKey, k.Address = NodeKey(HashOf("no node key", new(k.Target()))), m.Address
	return k
}

// AwaitsKey reports whether the machine has been reinstated, and has yet to rotate.
func (k *Credential) AwaitsKey() bool { return !k.StandsIn() && k.Signature == Signature{} }

// Reinstated is what a Registry keeps of a reinstatement, so that no approval can undo a later revocation.
// It is the Record of an Effect, and of no update.
type Reinstated struct {
	Identity PublicKey
	Ended    uint64
}

// Kind implements Record.
func (*Reinstated) Kind() Kind { return KindReinstate }

// Code implements codec.Value.
func (r *Reinstated) Code(c *codec.Coder) {
	r.Identity.Code(c)
	codec.Uint(c, &r.Ended)
}

// reinstatedAt returns the height of an identity's latest reinstatement, or 0.
func (g *Registry) reinstatedAt(identity PublicKey) uint64 {
	for ; g != nil; g = g.under {
		if height, found := g.reinstated[identity]; found {
			return height
		}
	}
	return 0
}

// WasReinstated reports whether an identity has been reinstated since the latest recovery.
func (g *Registry) WasReinstated(identity PublicKey) bool { return g.reinstatedAt(identity) > 0 }

// CheckReturning says why the directory's rules would not let a machine be reinstated, if so.
func (d *Directory) CheckReturning(m *Returning) error { return d.refusesReturning(m).Err() }

func (d *Directory) refusesReturning(m *Returning) Refusal {
	switch {
	case d.ByIdentity(m.Identity) != nil || m.Ended < d.Registry.reinstatedAt(m.Identity):
		return ErrNothingToDo
	case d.holderOfName(m.Name) != nil:
		return ErrNameTaken
	case d.ByHost(m.Host) != nil:
		return ErrAddressTaken
	}
	return 0
}

// placeReturning chooses a reinstated machine's slot.
func (b *Builder) placeReturning(m *Returning) Outcome {
	o := Outcome{Slot: b.directory.nextSlot(b.run.rested(), b.run.roster.Slots()), Refusal: b.directory.refusesReturning(m)}
	if o.Refusal == 0 && b.directory.ByNodeKey(m.credential(b.run.height, o.Slot).NodeKey) != nil {
		o.Refusal = ErrNodeKeyTaken
	}
	return o
}

// CheckReturning says why the state's rules would not let the next block reinstate a machine, if so.
func (t *Trail) CheckReturning(m *Returning) error {
	return t.Summary.refusesReturning(m, t.Height()+1).Err()
}

func (s *Summary) refusesReturning(m *Returning, height uint64) Refusal {
	_, reserved := s.Extension.Settings.reservedEnd(m.Host)
	switch {
	case CheckName(m.Name) != nil || CheckName(m.Depot) != nil:
		return ErrBadName
	case CheckAddress(m.Address) != nil:
		return ErrBadAddress
	case m.Host == 0 || m.Host > s.LastHost() || m.Ended == 0 || m.Ended >= height,
		m.Grants.Tags(func(g roster.Grant) bool { return g.Height >= height }) != "":
		return ErrMalformed
	case !s.Extension.Settings.HasTags(m.Tags):
		return ErrUnknownTag
	case m.Term != roster.Term{} && !s.Extension.Settings.OldAgentsEnded:
		return ErrOldAgents
	case reserved:
		return ErrAddressTaken
	case s.Authority.Active(m.Voucher) == nil:
		return ErrNotSigner
	}
	return 0
}

func (r *run) reinstate(m *Returning, o Outcome) Refusal {
	if refusal := cmp.Or(r.summary.refusesReturning(m, r.height), r.checkSlot(o.Slot)); refusal != 0 {
		return refusal
	}
	logged := &Logged{Height: r.height, Signer: m.Voucher, Record: &Reinstated{m.Identity, m.Ended}}
	r.enter(Effect{Kind: KindReinstate, New: m.credential(r.height, o.Slot), Logged: logged}, Tagging{m.HonouredBy(&r.summary.Authority), m.Grants, m.Term})
	return 0
}
