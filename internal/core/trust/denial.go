package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// A Denial is a statement that nodes enforce before it is sealed: a *Hold, an *Order, a *Removal, a *Disablement or an *OldDenial.
type Denial interface {
	// ID names what the denial says. It leaves out the signatures, of which one key can make any number.
	ID() Hash

	denialKind() DenialKind
	codeDenial(*codec.Coder)
	// signatures adds those of the denial to some that are to be checked, or says why none could count at a head.
	signatures([]signed, *Trail) ([]signed, error)
}

// DenialKind is the first field of an encoded Denial. The other numbers below these belong to OldDenial.
type DenialKind uint8

const (
	denyDisable DenialKind = 5
	denyHold    DenialKind = 12
	denyOrder   DenialKind = 13
	denyRemoval DenialKind = 14
)

// CodeDenial codes a denial with its kind. It reads all that earlier releases stored or sent as one.
func CodeDenial(c *codec.Coder, d *Denial) {
	var kind DenialKind
	if *d != nil {
		kind = (*d).denialKind()
	}
	if codec.Uint(c, &kind); c.Decoding() {
		*d = emptyDenial(kind)
	}
	(*d).codeDenial(c)
}

func emptyDenial(kind DenialKind) Denial {
	switch kind {
	case denyHold:
		return new(Hold)
	case denyOrder:
		return new(Order)
	case denyRemoval:
		return new(Removal)
	case denyDisable:
		return new(Disablement)
	default:
		return &OldDenial{Kind: kind}
	}
}

// VerifyDenials checks the signatures of denials as one batch. Approvals count only in the head's own epoch, and other
// signatures only if they are a current signer's. It does not look at tickets or machines.
func (t *Trail) VerifyDenials(v *Verifier, denials ...Denial) error {
	var pending []signed
	for _, d := range denials {
		var err error
		if pending, err = d.signatures(pending, t); err != nil {
			return err
		}
	}
	return v.check(pending, nil)
}

func (*Hold) denialKind() DenialKind { return denyHold }

func (h *Hold) codeDenial(c *codec.Coder) {
	h.Code(c)
	codec.Optional(c, &h.Twin)
}

func (h *Hold) signatures(pending []signed, t *Trail) ([]signed, error) {
	if t.Authority().Active(h.Signer) == nil {
		return nil, ErrNotSigner
	}
	return append(pending, h.signed(t.Network, t.Authority())), nil
}

// An Order is an approved Revocation on its way to the log. Nodes take it in its own epoch only, and keep it until a
// whole head fulfils it. If the epoch ends first it is stale: it stays in force until approvers dismiss it.
type Order struct {
	Warrant
	Revocation Revocation
	Approvals  []Vote
	// Twin is as in a Hold.
	Twin *OldDenial
}

// ID implements Denial.
func (o *Order) ID() Hash { return o.idOf(&o.Revocation) }

// idOf covers the action itself, since a denial is named before its warrant is checked.
func (w *Warrant) idOf(action Action) Hash {
	return HashOf("order id", codec.Func(func(c *codec.Coder) {
		w.Mandate.Code(c)
		CodeAction(c, &action)
	}))
}

// Update returns what seals the order. The reason may be nil.
func (o *Order) Update(reason *Reason) Update {
	u := NewApproved(o.Warrant, &o.Revocation, o.Approvals)
	u.Reason = reason
	return u
}

func (*Order) denialKind() DenialKind { return denyOrder }

func (o *Order) codeDenial(c *codec.Coder) {
	codeWarranted(c, &o.Warrant, &o.Revocation, &o.Approvals)
	codec.Optional(c, &o.Twin)
}

func (o *Order) signatures(pending []signed, t *Trail) ([]signed, error) {
	return t.Opened().warranted(pending, t.Network, &o.Warrant, &o.Revocation, o.Approvals)
}

// A Removal is an approved Change that removes a signer or burns its tickets, on its way to the log. It lives as an Order does.
// Meanwhile that key gets no new hold, and if it is stolen, the machines that it vouched for after its cut-off are shut out.
type Removal struct {
	Warrant
	Change    Change
	Approvals []Vote
	// Twin is as in a Hold.
	Twin *OldDenial
}

// ID implements Denial.
func (r *Removal) ID() Hash { return r.idOf(&r.Change) }

// Update returns what seals the removal.
func (r *Removal) Update() Update { return NewApproved(r.Warrant, &r.Change, r.Approvals) }

func (*Removal) denialKind() DenialKind { return denyRemoval }

func (r *Removal) codeDenial(c *codec.Coder) {
	codeWarranted(c, &r.Warrant, &r.Change, &r.Approvals)
	codec.Optional(c, &r.Twin)
}

func (r *Removal) signatures(pending []signed, t *Trail) ([]signed, error) {
	if !r.Change.Denies(t.Authority()) && r.Of(t.Opened()) {
		return nil, ErrMalformed
	}
	return t.Opened().warranted(pending, t.Network, &r.Warrant, &r.Change, r.Approvals)
}

// AsDenial returns the form in which an approved update is enforced before its seal, or nil if it acts only once sealed.
// The authority is that of its approvers.
func (u *Update) AsDenial(approvers *Authority) Denial {
	switch action := u.Action().(type) {
	case *Revocation:
		return &Order{Warrant: *u.Warrant, Revocation: *action, Approvals: u.Approvals}
	case *Change:
		if action.Denies(approvers) {
			return &Removal{Warrant: *u.Warrant, Change: *action, Approvals: u.Approvals}
		}
	}
	return nil
}

// Dismisses reports whether approvers have ended the stale orders and removals of an epoch.
func (s *Summary) Dismisses(epoch uint32) bool { return epoch < s.Extension.Dismissed }

// A Secret switches the lock off. It is 256 random bits.
type Secret [32]byte

// Code implements codec.Value.
func (s *Secret) Code(c *codec.Coder) { c.Fixed(s[:]) }

// Hash returns what the authority lists for the secret.
func (s Secret) Hash() Hash { return HashOf("disablement", &s) }

func (Secret) String() string { return "(secret)" }

// A Disablement presents a secret. It counts for as long as the authority lists that.
type Disablement struct{ Secret Secret }

// ID implements Denial.
func (d *Disablement) ID() Hash {
	return HashOf("denial id", codec.Func(func(c *codec.Coder) { CodeDenial(c, new(Denial(d))) }))
}

func (*Disablement) denialKind() DenialKind { return denyDisable }

func (d *Disablement) codeDenial(c *codec.Coder) { d.Secret.Code(c) }

func (d *Disablement) signatures(pending []signed, t *Trail) ([]signed, error) {
	if !slices.Contains(t.Authority().Disablements, d.Secret.Hash()) {
		return nil, ErrWrongSecret
	}
	return pending, nil
}
