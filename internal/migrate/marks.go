package migrate

import (
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Releases up to 0.8.0 had no records. They logged facts as withdrawals of marks, which are hashes that pass for the keys of tokens.

func markOf(purpose string, content func(*codec.Coder)) trust.PublicKey {
	return trust.PublicKey(trust.HashOf(purpose, codec.Func(content)))
}

// lostTokens had an issuer refuse every token that its disk did not list.
func lostTokens(issuer trust.SignerID) trust.PublicKey {
	return markOf("lost tokens", func(c *codec.Coder) { codec.Uint(c, &issuer) })
}

// depotMark is one of the numbered marks that closed a depot.
func depotMark(depot string, number uint64) trust.PublicKey {
	depot = trust.FoldName(depot)
	return markOf("withdrawn depot", func(c *codec.Coder) {
		codec.Uint(c, &number)
		c.String(&depot, trust.MaxName)
	})
}

// KindBookkeeping is what reports call a withdrawal that nobody made, because it has only marks that ended nothing.
const KindBookkeeping = "bookkeeping"

// A Mark is what a withdrawn key really stood for.
type Mark struct {
	// Withdraws says that the mark did end tokens. The others only said what a revocation wished for them.
	Withdraws bool
	Text      string
}

// Marks recognises the marks that concern the machines and depots that it has been shown.
// A hash cannot be reversed, so it works out the likely marks of each, and a rare one stays unknown.
type Marks struct {
	known  map[trust.PublicKey]Mark
	depots map[string]bool
}

// The most closures of one depot, and commands for one machine, whose marks are recognised.
const (
	likelyClosures = 16
	likelyTurns    = 3
)

// NewMarks starts with the marks that depend only on the signers.
func NewMarks(authority *trust.Authority) *Marks {
	m := &Marks{known: map[trust.PublicKey]Mark{}, depots: map[string]bool{}}
	for id := range authority.Signers {
		m.known[lostTokens(trust.SignerID(id))] = Mark{true, "any token that " + authority.Signers[id].Name + " had no record of"}
	}
	return m
}

// Find returns what a withdrawn key stood for, if it is a mark that is recognised.
func (m *Marks) Find(key trust.PublicKey) (Mark, bool) {
	mark, known := m.known[key]
	return mark, known
}

// MayWithdraw reports whether a withdrawn key may have ended a token or a permit.
func (m *Marks) MayWithdraw(key trust.PublicKey) bool {
	mark, known := m.known[key]
	return !known || mark.Withdraws
}

// Learn works out the marks that concern an update's machines and depots.
func (m *Marks) Learn(e *trust.Entry) {
	for i := range e.Update.Admissions {
		m.learnDepot(e.Update.Admissions[i].Depot)
	}
	if e.Update.Kind == trust.KindRevoke {
		m.learnRevocation(e)
	}
}

func (m *Marks) learnDepot(depot string) {
	if m.depots[depot] {
		return
	}
	m.depots[depot] = true
	for number := range uint64(likelyClosures) {
		m.known[depotMark(depot, number)] = Mark{true, fmt.Sprintf("every token for depot %q", depot)}
	}
}

func (m *Marks) learnRevocation(e *trust.Entry) {
	m.known[closesMark(e.Update.Targets)] = Mark{Text: "a revocation is to close the depots that it empties"}
	for i, target := range e.Update.Targets {
		name := fmt.Sprintf("identity %.16s", target.Identity)
		if k := e.Outcomes[i].Old; k != nil {
			name = k.Name
			m.learnDepot(k.Depot)
		}
		closes := Mark{Text: "the revocation of " + name + " is to close its depot, if it empties that"}
		m.known[closesMark([]trust.Target{target})] = closes
		for turn := range uint64(likelyTurns) {
			m.known[wishMark("revocation ends tokens", target, turn)] = closes
			m.known[wishMark("revocation keeps tokens in turn", target, turn)] = Mark{Text: "the revocation of " + name + " is to keep its depot's tokens"}
		}
	}
}

func closesMark(batch []trust.Target) trust.PublicKey {
	return markOf("revocation closes depots", func(c *codec.Coder) { codec.List(c, &batch, trust.MaxItems) })
}

func wishMark(purpose string, target trust.Target, turn uint64) trust.PublicKey {
	return markOf(purpose, func(c *codec.Coder) {
		target.Code(c)
		codec.Uint(c, &turn)
	})
}

// IsProviso reports whether an item of an admission is no machine's request, but a condition that 0.8.0 put on the others.
func IsProviso(a *trust.Admission) bool { return a.TokenUses == 0 && a.Token != trust.PublicKey{} }

// IsDrain reports whether a re-vouch names nobody, and only took an old signer's sequence past its waiting admissions.
func IsDrain(r *trust.Revouch) bool { return r.Vouch == trust.Signature{} }
