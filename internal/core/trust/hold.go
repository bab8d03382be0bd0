package trust

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Hold is one signer's revocation or suspension of one machine, on one of its Tickets. Nodes enforce it as soon
// as they have verified it, and any leader seals it without its signer. It has no date and no epoch:
// it ends only when a whole head shows its ticket spent, or blocks nobody once its machine has gone.
type Hold struct {
	Signer  SignerID
	Ticket  Ticket
	Machine Ref
	// Suspend keeps the machine's admission, name and address for a resumption.
	Suspend   bool
	Motive    Motive
	Signature Signature
	// Twin says the same to agents of 0.9.1. It is no part of what is signed, named or sealed.
	Twin *OldDenial
}

func (h *Hold) codeSigned(c *codec.Coder) {
	codec.Uint(c, &h.Signer)
	codec.Uint(c, &h.Ticket)
	h.Machine.Code(c)
	c.Bool(&h.Suspend)
	h.Motive.Code(c)
}

// Code implements codec.Value. It leaves out the Twin.
func (h *Hold) Code(c *codec.Coder) {
	h.codeSigned(c)
	h.Signature.Code(c)
}

// Statement is what the signer signs.
func (h *Hold) Statement(network Hash) Statement {
	return NewStatement("hold", network, codec.Func(h.codeSigned))
}

// ID implements Denial.
func (h *Hold) ID() Hash { return HashOf("hold id", codec.Func(h.codeSigned)) }

// Update returns what seals the hold. The reason may be nil.
func (h *Hold) Update(reason *Reason) Update {
	bare := *h
	bare.Twin = nil
	return Update{Kind: KindHold, Signer: h.Signer, Hold: &bare, Reason: reason}
}

// CheckHold says why the log would not take a hold after this head, if so. It checks no signature.
func (s *Summary) CheckHold(h *Hold) error {
	switch tickets := s.Tickets(h.Signer); {
	case s.Authority.Active(h.Signer) == nil:
		return ErrNotSigner
	case tickets.Spent(h.Ticket):
		return ErrTicketSpent
	case !tickets.Has(h.Ticket):
		return ErrTicketUnknown
	case h.Suspend && !s.Extension.Settings.OldAgentsEnded:
		return ErrOldAgents
	case s.Extension.Settings.NamesRelay(h.Machine):
		return ErrRelay
	}
	return nil
}

// authorizeHold lets in a hold whatever it names, so that its ticket is spent. That ends it on every node, also one that cannot
// judge its machine. And a signer never has a ticket back on which a lagging node still keeps an earlier hold.
func (r *run) authorizeHold(h *Hold) error {
	if err := r.summary.CheckHold(h); err != nil {
		return err
	}
	r.pending = append(r.pending, h.signed(r.network, &r.summary.Authority))
	return nil
}

func (h *Hold) signed(network Hash, a *Authority) signed {
	return bySigner(a.Signers[h.Signer].SigningKey, h.Statement(network), h.Signature)
}

func (r *run) hold(h *Hold, o Outcome) Refusal {
	old, refusal := r.named(h.Machine, o)
	switch {
	case refusal != 0:
		return refusal
	case h.Suspend:
		r.suspend(old, roster.HeldBy(uint16(h.Signer)))
	default:
		r.vacate(KindRevoke, old)
	}
	return 0
}

// named returns the credential of the machine that a statement names. After a recovery the log may lack that. The outcome
// then has none, and the entry's stand-in takes its place in the effect.
func (r *run) named(ref Ref, o Outcome) (*Credential, Refusal) {
	entry := r.roster.Entry(ref.Slot)
	switch k := o.Old; {
	case !ref.In(entry):
		return nil, ErrNoSuchMachine
	case k == nil && r.summary.Recovered() > 0:
		return StandIn(ref.Slot, entry, r.summary.Recovered()), 0
	case k == nil || k.StandsIn() || !ref.Names(k.Target()):
		return nil, ErrNoSuchMachine
	case !k.Fills(entry):
		return nil, ErrNotCurrent
	default:
		return k, 0
	}
}

// Ref returns the current credential of the machine that a statement names, or its stand-in, or nil.
func (d *Directory) Ref(r Ref) *Credential {
	if k := d.Slot(r.Slot); k != nil && r.Names(k.Target()) {
		return k
	}
	return nil
}

// outcomeFor gives an item that names a machine the credential by which other nodes check it.
func (d *Directory) outcomeFor(r Ref) Outcome {
	switch k := d.Ref(r); {
	case k == nil:
		return Outcome{Refusal: ErrNoSuchMachine}
	case k.StandsIn():
		return Outcome{}
	default:
		return Outcome{Old: k}
	}
}
