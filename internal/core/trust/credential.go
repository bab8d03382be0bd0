package trust

import (
	"cmp"
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Subject is who a signer vouches for.
type Subject struct {
	Identity PublicKey
	Name     string
	Depot    string
}

// Code implements codec.Value.
func (s *Subject) Code(c *codec.Coder) {
	s.Identity.Code(c)
	c.String(&s.Name, MaxName)
	c.String(&s.Depot, MaxName)
}

// VouchStatement is what a signer signs to vouch for s.
func (s *Subject) VouchStatement(network Hash) Statement { return NewStatement("vouch", network, s) }

// A Claim is a machine's node key and address, signed by its identity key.
// Generation 0 is made before admission, and each rotation adds one.
type Claim struct {
	Generation uint32
	NodeKey    NodeKey
	Address    netip.AddrPort
	Signature  Signature
}

func (k *Claim) codeSigned(c *codec.Coder) {
	codec.Uint(c, &k.Generation)
	k.NodeKey.Code(c)
	c.Address(&k.Address)
}

// Code implements codec.Value.
func (k *Claim) Code(c *codec.Coder) {
	k.codeSigned(c)
	k.Signature.Code(c)
}

// statement binds the claim to its owner: a Subject for generation 0, and a
// Target after that.
func (k *Claim) statement(network Hash, owner codec.Value) Statement {
	return NewStatement("claim", network, codec.Func(func(c *codec.Coder) {
		k.codeSigned(c)
		owner.Code(c)
	}))
}

// A Target names one admission of one machine, whatever its node key.
type Target struct {
	Identity PublicKey
	Slot     uint32
	Admitted uint64
}

// Code implements codec.Value.
func (t *Target) Code(c *codec.Coder) {
	t.Identity.Code(c)
	codec.Uint(c, &t.Slot)
	codec.Uint(c, &t.Admitted)
}

func (t *Target) occupant() [2]byte {
	if t.StandsIn() {
		return [2]byte(t.Identity[occupantAt:])
	}
	hash := HashOf("occupant", t)
	return [2]byte(hash[:])
}

// A Credential is a machine's proof of membership. It has two signatures after
// any number of rotations: a signer's on the Subject, and the machine's own in
// the Claim.
//
// Later fields are packed so that a credential without them keeps its older bytes. The slot's integer has Fresh times 2^32
// added. The voucher's has Backers times 2^33 added, and 2^32 if Relabelled and First follow the vouch. Both signatures are of
// the Subject as it was admitted.
type Credential struct {
	Subject
	Claim
	Slot uint32
	// Fresh is the machine's mesh address, or zero if it has that of its slot. Use Host or MeshAddress.
	Fresh roster.Host
	// Admitted and Vouched are the heights that logged the admission and the
	// current vouch.
	Admitted uint64
	Vouched  uint64
	Voucher  SignerID
	Backers  Backers
	Vouch    Signature
	// Relabelled is the height of the machine's last rename or move, and First the name and depot with which it was admitted.
	// Both are zero until then.
	Relabelled uint64
	First      Label
}

// Code implements codec.Value.
func (k *Credential) Code(c *codec.Coder) {
	k.Subject.Code(c)
	k.Claim.Code(c)
	codeSlot(c, &k.Slot, &k.Fresh)
	codec.Uint(c, &k.Admitted)
	codec.Uint(c, &k.Vouched)
	relabelled := codeBacked(c, &k.Voucher, k.Relabelled > 0, &k.Backers)
	if k.Vouch.Code(c); !relabelled {
		return
	}
	codec.Uint(c, &k.Relabelled)
	if k.First.Code(c); k.Relabelled == 0 {
		c.Reject("a credential that was never relabelled has no first name")
	}
}

// Target returns the admission that k belongs to.
func (k *Credential) Target() Target { return Target{k.Identity, k.Slot, k.Admitted} }

// Fingerprint returns what the roster holds of k.
func (k *Credential) Fingerprint() [16]byte {
	hash := HashOf("credential", k)
	return [16]byte(hash[:])
}

func (k *Credential) claimed(network Hash) signed {
	var owner codec.Value = k.Signed()
	if k.Generation > 0 {
		owner = new(k.Target())
	}
	return signed{key: k.Identity, statement: k.statement(network, owner), signature: k.Signature}
}

// An Application is a machine's request to be admitted, with proof that it
// holds its identity key.
type Application struct {
	Subject
	Claim
}

// NewApplication signs a machine's first node key and address.
func NewApplication(network Hash, identity PrivateKey, name, depot string, key NodeKey, address netip.AddrPort) Application {
	a := Application{Subject{identity.Public(), name, depot}, Claim{NodeKey: key, Address: address}}
	a.Signature = identity.Sign(a.statement(network, &a.Subject))
	return a
}

// Code implements codec.Value.
func (a *Application) Code(c *codec.Coder) {
	a.Subject.Code(c)
	a.Claim.Code(c)
}

// Check verifies an application's form, its keys and its signature.
func (a *Application) Check(v *Verifier, network Hash) error {
	if err := cmp.Or(a.form().Err(), a.checkKeys()); err != nil {
		return err
	}
	if !v.Verify(a.Identity, a.statement(network, &a.Subject), a.Signature) {
		return ErrBadSignature
	}
	return nil
}

func (a *Application) form() Refusal {
	switch {
	case CheckName(a.Name) != nil || CheckName(a.Depot) != nil:
		return ErrBadName
	case CheckAddress(a.Address) != nil:
		return ErrBadAddress
	case a.Generation != 0:
		return ErrWrongGeneration
	}
	return 0
}
