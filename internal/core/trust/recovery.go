package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// A Recovery marks an authority change that continues the log although servers
// lack some of its blocks. They may each lack others, so all that was derived from
// earlier blocks stops counting: the directory begins again, with a stand-in for each machine.
type Recovery struct {
	// From is the highest sealed head that the approvers knew. Any later one of its epoch will do too.
	From uint64
}

// Code implements codec.Value.
func (r *Recovery) Code(c *codec.Coder) { codec.Uint(c, &r.From) }

// NewRecovery returns the change that continues the log from a head.
func NewRecovery(from *Trail) *Change {
	return &Change{Authority: from.Authority().recovered(), Recovery: &Recovery{from.Height()}}
}

func (a *Authority) recovered() Authority {
	next := a.Next()
	next.Policy.Rules = max(next.Policy.Rules, RulesRecovery)
	return next
}

// Recovers reports whether an update is a recovery.
func (u *Update) Recovers() bool { return u.Change != nil && u.Change.Recovery != nil }

// CheckRecovery refuses a change that is not a recovery, and no more than that, from this head or one below it.
func (t *Trail) CheckRecovery(change *Change) error {
	return change.checkRecovery(t.Authority(), t.Height())
}

func (k *Change) checkRecovery(current *Authority, height uint64) error {
	switch want := current.recovered(); {
	case k.Authority.Epoch != want.Epoch:
		return ErrWrongEpoch
	case k.Recovery == nil || k.Authority.Hash() != want.Hash() || len(k.Refill)+len(k.Burn)+len(k.Revouches) > 0 || k.Dismiss || k.Settings != nil:
		return ErrMalformed
	case k.Recovery.From > height:
		return ErrBrokenChain
	}
	return nil
}

// CheckOrder verifies that an update is an approved recovery that may follow this head.
// It is what lets a server take the head without the blocks that lead to it.
func (t *Trail) CheckOrder(v *Verifier, u *Update) error {
	if u.Kind != KindChange || !u.Recovers() {
		return ErrMalformed
	}
	if err := t.CheckRecovery(u.Change); err != nil {
		return err
	}
	if err := t.Summary.checkVersion(u); err != nil {
		return err
	}
	return t.CheckApproved(v, u)
}

// Leads reports whether a head is above this one, and is one that this head Allows.
func (t *Trail) Leads(to *Trail) bool {
	return to.Height() > t.Height() && to.Reaches(t.Pin()) && t.Allows(to)
}

// recover also voids the admissions that are signed and not sealed, since their tokens end here.
func (r *run) recover(u *Update) {
	r.summary.Extension.Recovered = r.height
	for id := range r.summary.Tallies {
		at := &r.summary.Tallies[id].Sequences[SequenceVouch]
		*at = Position{at.Number + 1, u.Hash()}
	}
}

// recovery returns the state if its own block is a recovery, and otherwise nil.
func (s *State) recovery() *State {
	if s.Summary.Recovered() != s.Height() {
		return nil
	}
	return s
}

// NewRestoration returns the update that logs a credential again after the
// recovery at a height. It needs no signature, since the roster proves it.
func NewRestoration(recovered uint64, k *Credential) Update {
	return Update{Kind: KindRestore, Recovered: recovered, Credential: k}
}

func (r *run) restore(k *Credential) Refusal {
	entry := r.roster.Entry(k.Slot)
	if !entry.Occupied() || entry.Fingerprint != k.Fingerprint() {
		return ErrNotCurrent
	}
	r.replace(Effect{Kind: KindRestore, Old: StandIn(k.Slot, entry, r.summary.Recovered()), New: new(*k)})
	return 0
}

// Fulfils reports whether the checkpoint that opens an epoch has all that a change asks for. It is for when its block is lost.
func (k *Checkpoint) Fulfils(change *Change) bool {
	return k.Summary.Authority.Hash() == change.Authority.Hash() && (change.Recovery == nil || k.Summary.Recovered() == k.Header.Height) &&
		(len(change.Revouches) == 0 || k.keptAny()) && (change.Settings == nil || change.Settings.Equal(&k.Summary.Extension.Settings)) &&
		!slices.ContainsFunc(change.Refill, func(id SignerID) bool { return k.Summary.Tallies[id].Spent > 0 }) &&
		!slices.ContainsFunc(change.Burn, func(id SignerID) bool { return k.Summary.Tickets(id).BurntIn != change.Authority.Epoch }) &&
		(!change.Dismiss || k.Summary.Extension.Dismissed == k.Header.Epoch)
}
