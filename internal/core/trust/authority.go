package trust

import (
	"math"
	"slices"

	"meshlock/internal/core/codec"
)

// The caps of an authority. Removal adds nothing, so it works at every cap.
const (
	MaxActiveSigners = 64
	MaxSigners       = 1024 // removed ones included
	MaxCoordinators  = 7
	MaxDisablements  = 32
	MaxBudget        = 256
	MaxAddress       = 260
)

// SignerID is an index into Authority.Signers. It is never reused.
type SignerID uint16

// A Signer vouches and approves with one key and seals with the other.
type Signer struct {
	Name string
	// Votes is the signer's weight in a seal. A cold key has none.
	Votes      uint16
	SigningKey PublicKey
	SealingKey PublicKey
	// HandOver is set once the signer is removed.
	HandOver *HandOver
}

// Code implements codec.Value.
func (s *Signer) Code(c *codec.Coder) {
	c.String(&s.Name, MaxName)
	codec.Uint(c, &s.Votes)
	s.SigningKey.Code(c)
	s.SealingKey.Code(c)
	codec.Optional(c, &s.HandOver)
}

// A HandOver is a successor's adoption of a removed signer's vouches up to a
// cut-off, and of all that the removed signer had inherited.
type HandOver struct {
	Successor SignerID
	CutOff    Head
	// Stolen allows the key to have vouched after the cut-off.
	Stolen    bool
	Signature Signature
}

func (h *HandOver) codeSigned(c *codec.Coder) {
	codec.Uint(c, &h.Successor)
	h.CutOff.Code(c)
	c.Bool(&h.Stolen)
}

// Code implements codec.Value.
func (h *HandOver) Code(c *codec.Coder) {
	h.codeSigned(c)
	h.Signature.Code(c)
}

// Statement is what the successor signs to adopt the vouches of a signing key.
func (h *HandOver) Statement(network Hash, removed PublicKey) Statement {
	return NewStatement("hand-over", network, codec.Func(func(c *codec.Coder) {
		removed.Code(c)
		h.codeSigned(c)
	}))
}

// Policy holds the authority's settings.
type Policy struct {
	// Rules is the version of the validity rules in force.
	Rules uint32
	// Tolerance is the votes that may lie, if FixedTolerance is set.
	FixedTolerance bool
	Tolerance      uint32
	// Approvals is the signers that must approve, or 0 for the default.
	Approvals uint16
	// Budget is the machines that a signer may revoke alone between refills.
	Budget uint32
	// Rest is the admissions for which a freed slot stays unused. It has no effect once addresses are apart from slots.
	Rest uint32
}

// DefaultPolicy returns the policy of a new network.
func DefaultPolicy() Policy { return Policy{Rules: Rules, Budget: 16, Rest: 2000} }

// Code implements codec.Value.
func (p *Policy) Code(c *codec.Coder) {
	codec.Uint(c, &p.Rules)
	c.Bool(&p.FixedTolerance)
	codec.Uint(c, &p.Tolerance)
	codec.Uint(c, &p.Approvals)
	codec.Uint(c, &p.Budget)
	codec.Uint(c, &p.Rest)
}

// A Coordinator is where one replica listens, as host:port, and its link key.
type Coordinator struct {
	Address string
	Key     PublicKey
}

// Code implements codec.Value.
func (k *Coordinator) Code(c *codec.Coder) {
	c.String(&k.Address, MaxAddress)
	k.Key.Code(c)
}

// An Authority is who is trusted during one epoch. One that belongs to a State
// is never changed; Next returns a copy to edit.
type Authority struct {
	Epoch   uint32
	Signers []Signer
	Policy  Policy
	// Disablements are the hashes of the secrets that switch the lock off.
	Disablements []Hash
	Coordinators []Coordinator
}

// Code implements codec.Value.
func (a *Authority) Code(c *codec.Coder) {
	codec.Uint(c, &a.Epoch)
	codec.List(c, &a.Signers, MaxSigners)
	a.Policy.Code(c)
	codec.List(c, &a.Disablements, MaxDisablements)
	codec.List(c, &a.Coordinators, MaxCoordinators)
}

// Hash names the authority.
func (a *Authority) Hash() Hash { return HashOf("authority", a) }

// Next returns a copy of a for the following epoch. Replace a HandOver in it
// rather than edit one.
func (a *Authority) Next() Authority {
	return Authority{a.Epoch + 1, slices.Clone(a.Signers), a.Policy, slices.Clone(a.Disablements), slices.Clone(a.Coordinators)}
}

// Active returns a current signer, or nil.
func (a *Authority) Active(id SignerID) *Signer {
	if int(id) >= len(a.Signers) || a.Signers[id].HandOver != nil {
		return nil
	}
	return &a.Signers[id]
}

// ActiveIDs lists the current signers.
func (a *Authority) ActiveIDs() []SignerID {
	var ids []SignerID
	for id := range SignerID(len(a.Signers)) {
		if a.Active(id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Find returns the signer, current or removed, that has key as either key.
func (a *Authority) Find(key PublicKey) (SignerID, bool) {
	i := slices.IndexFunc(a.Signers, func(s Signer) bool { return s.SigningKey == key || s.SealingKey == key })
	return SignerID(i), i >= 0
}

// Lists reports whether a key is a current signer's or a replica's.
func (a *Authority) Lists(key PublicKey) bool {
	id, found := a.Find(key)
	return found && a.Active(id) != nil || slices.ContainsFunc(a.Coordinators, func(k Coordinator) bool { return k.Key == key })
}

// Weight returns a signer's votes, or 0 if it is not current.
func (a *Authority) Weight(id SignerID) int {
	if signer := a.Active(id); signer != nil {
		return int(signer.Votes)
	}
	return 0
}

// TotalVotes returns the votes of all current signers.
func (a *Authority) TotalVotes() int {
	total := 0
	for id := range a.Signers {
		total += a.Weight(SignerID(id))
	}
	return total
}

// Tolerance returns the votes that may lie without causing a fork.
func (a *Authority) Tolerance() int {
	if a.Policy.FixedTolerance {
		return int(min(a.Policy.Tolerance, math.MaxInt32/4)) // so that a 32-bit machine refuses the same values
	}
	return (a.TotalVotes() - 1) / 3
}

// Quorum returns the votes that a seal needs. Any two quorums share more than
// Tolerance votes.
func (a *Authority) Quorum() int { return (a.TotalVotes()+a.Tolerance())/2 + 1 }

// Approvals returns the number of signers that must approve. By default that
// is one more than can lie within the tolerance, and two if there are two.
func (a *Authority) Approvals() int {
	if a.Policy.Approvals > 0 {
		return int(a.Policy.Approvals)
	}
	var weights []int
	active := a.ActiveIDs()
	for _, id := range active {
		if weight := a.Weight(id); weight > 0 {
			weights = append(weights, weight)
		}
	}
	slices.Sort(weights)
	liars := 0
	for left := a.Tolerance(); liars < len(weights) && weights[liars] <= left; liars++ {
		left -= weights[liars]
	}
	return max(liars+1, min(2, len(active)))
}

func (a *Authority) handedOver(network Hash, removed *Signer) signed {
	h := removed.HandOver
	return bySigner(a.Signers[h.Successor].SigningKey, h.Statement(network, removed.SigningKey), h.Signature)
}

// HandOver is nil for a current signer, and for one that has yet to be added.
func (a *Authority) HandOver(id SignerID) *HandOver {
	if int(id) >= len(a.Signers) {
		return nil
	}
	return a.Signers[id].HandOver
}

func (h *HandOver) stolen() bool { return h != nil && h.Stolen }

// Covers reports whether a hand-over, which may be nil, is at least as strict as another.
func (h *HandOver) Covers(other *HandOver) bool {
	return h != nil && (!other.Stolen || h.Stolen && h.CutOff.Height <= other.CutOff.Height)
}
