package trust

import (
	"maps"
	"slices"

	"meshlock/internal/core/codec"
)

// Signers that share a permit see each other's requests only in the log, so the log keeps its daily limits.
// It goes by the dates in the records, and reads no clock. A date that goes back earns no new day.

const secondsPerDay = 24 * 60 * 60

// An Acceptance lets another signer's permit revoke and suspend on this signer's tickets.
// It takes an operator, or a thief could make a permit and spend every signer's tickets.
type Acceptance struct{ Permit PublicKey }

// Kind implements Record.
func (*Acceptance) Kind() Kind { return KindAcceptance }

// Code implements codec.Value.
func (a *Acceptance) Code(c *codec.Coder) { a.Permit.Code(c) }

// A Charge counts machines against the daily revocations of a permit that has an Acceptance. Beyond its share, a signer acts for that
// permit only once the log has taken the charge. Each machine counts as often as its greatest Count of the day says, so a repeat costs nothing.
type Charge struct {
	Permit PublicKey
	// Time is in Unix seconds.
	Time     uint64
	Machines []Charged
}

// Charged is the start of a machine's identity, and how often it counts.
type Charged struct {
	Identity [8]byte
	Count    uint32
}

// Code implements codec.Value.
func (m *Charged) Code(c *codec.Coder) {
	c.Fixed(m.Identity[:])
	codec.Uint(c, &m.Count)
}

// Kind implements Record.
func (*Charge) Kind() Kind { return KindCharge }

// Code implements codec.Value.
func (k *Charge) Code(c *codec.Coder) {
	k.Permit.Code(c)
	codec.Uint(c, &k.Time)
	codec.List(c, &k.Machines, MaxItems)
}

// A permitUse is what the records say of one permit.
type permitUse struct {
	acceptors []SignerID
	// admitted sums the uses of the tokens of tokenDay, and charged the counts of chargeDay.
	tokenDay, admitted uint64
	chargeDay, charged uint64
}

// A chargedDay is one machine on one day of a permit.
type chargedDay struct {
	permit   PublicKey
	day      uint64
	identity [8]byte
}

func (g *Registry) useOf(permit PublicKey) permitUse {
	for ; g != nil; g = g.under {
		if use, found := g.permits[permit]; found {
			return use
		}
	}
	return permitUse{}
}

func (u permitUse) afterTokens(b *TokenBatch) permitUse {
	if day := b.Issued / secondsPerDay; day > u.tokenDay {
		u.tokenDay, u.admitted = day, 0
	}
	for i := range b.Tokens {
		u.admitted += uint64(b.Tokens[i].Uses)
	}
	return u
}

// countOf returns how often a machine counts on the day of a charge.
func (g *Registry) countOf(key chargedDay) uint32 {
	for ; g != nil; g = g.under {
		if count, found := g.charged[key]; found {
			return count
		}
	}
	return 0
}

// afterCharge returns a permit's use after a charge, and the counts that it raises. Its cost does not grow with the day's earlier charges.
func (g *Registry) afterCharge(k *Charge) (use permitUse, raised map[chargedDay]uint32) {
	if use, raised = g.useOf(k.Permit), map[chargedDay]uint32{}; k.Time/secondsPerDay > use.chargeDay {
		use.chargeDay, use.charged = k.Time/secondsPerDay, 0
	}
	for _, m := range k.Machines {
		key := chargedDay{k.Permit, use.chargeDay, m.Identity}
		if had := max(g.countOf(key), raised[key]); m.Count > had {
			use.charged, raised[key] = use.charged+uint64(m.Count-had), m.Count
		}
	}
	return use, raised
}

// addUse follows a record that may concern a permit.
func (g *Registry) addUse(l *Logged) {
	switch record := l.Record.(type) {
	case *TokenBatch:
		if record.Permit != (PublicKey{}) && !record.Migrated {
			g.permits[record.Permit] = g.useOf(record.Permit).afterTokens(record)
		}
	case *Acceptance:
		use := g.useOf(record.Permit)
		use.acceptors = append(slices.Clip(use.acceptors), l.Signer)
		g.permits[record.Permit] = use
	case *Charge:
		use, raised := g.afterCharge(record)
		g.permits[record.Permit] = use
		maps.Copy(g.charged, raised)
	}
}

// Acceptors lists the signers that have accepted a permit, removed ones too.
func (g *Registry) Acceptors(permit PublicKey) []SignerID {
	return slices.Clip(g.useOf(permit).acceptors)
}

// Uncharged returns those of a charge's machines that the log has yet to count as often.
func (g *Registry) Uncharged(k *Charge) []Charged {
	use, raised := g.afterCharge(k)
	return slices.DeleteFunc(slices.Clone(k.Machines), func(m Charged) bool { return raised[chargedDay{k.Permit, use.chargeDay, m.Identity}] == 0 })
}

// ChargedWith returns how many revocations a permit's day would have used after a charge.
func (g *Registry) ChargedWith(k *Charge) uint64 {
	use, _ := g.afterCharge(k)
	return use.charged
}

func (g *Registry) affords(k *Charge) bool {
	_, terms := g.permit(k.Permit)
	return terms != nil && g.ChargedWith(k) <= uint64(terms.RevocationsPerDay)
}

// permit returns no terms if the key is no permit's.
func (g *Registry) permit(key PublicKey) (*Logged, *Permit) {
	logged := g.Find(key)
	if logged == nil {
		return nil, nil
	}
	terms, _ := logged.Record.(*Permit)
	return logged, terms
}

// permitOf returns the key of the permit that a record draws on, if it does.
func permitOf(r Record) (_ PublicKey, draws bool) {
	switch record := r.(type) {
	case *TokenBatch:
		return record.Permit, record.Permit != PublicKey{}
	case *Acceptance:
		return record.Permit, true
	case *Charge:
		return record.Permit, true
	}
	return PublicKey{}, false
}

// refusesPermit keeps a request that was under way, or that a signer judged on an old head, from outlasting its permit or passing a limit.
func (b *Builder) refusesPermit(u *Update) Refusal {
	key, draws := permitOf(u.Record)
	if !draws {
		return 0
	}
	registry, at := &b.directory.Registry, &b.parent.Trail
	logged, terms := registry.permit(key)
	switch {
	case terms == nil:
		return ErrTokenUnrecorded
	case !at.Authority().HasTickets() && !registry.servedInVersion3(at.Authority(), u.Signer, logged),
		at.Authority().HasTickets() && (!at.Backs(logged.Signer) || !at.SharesTokens() && u.Signer != logged.Signer):
		return ErrNotSigner
	case b.directory.Token(key).Withdrawn:
		return ErrTokenWithdrawn
	case !at.SharesTokens():
		return 0
	}
	accepted := u.Signer == logged.Signer || slices.Contains(registry.Acceptors(key), u.Signer)
	switch record := u.Record.(type) {
	case *TokenBatch:
		if !record.Migrated && registry.useOf(key).afterTokens(record).admitted > uint64(terms.MachinesPerDay) {
			return ErrPermitSpent
		}
		return at.refusesIssuer(logged.Signer, TagSet(record.Tags...))
	case *Acceptance:
		if accepted {
			return ErrRecorded
		}
	case *Charge:
		if !accepted {
			return ErrNotSigner
		} else if !registry.affords(record) {
			return ErrPermitSpent
		}
	}
	return 0
}
