package view

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// ErrUnsealed refuses to resume a machine whose suspension or revocation the log has yet to seal.
var ErrUnsealed = errors.New("a machine is blocked by a suspension or revocation that is not sealed yet")

// Latest returns the present admission of a machine's identity if that has been reinstated, and otherwise the target.
func (v *View) Latest(machine trust.Target) trust.Target {
	if k := v.Ledger.Directory().ByIdentity(machine.Identity); k != nil && !machine.StandsIn() && k.Admitted > machine.Admitted {
		return k.Target()
	}
	return machine
}

// Standing returns what the head says of a machine's suspensions. It is zero for one that has gone.
func (v *View) Standing(machine trust.Target) roster.Standing {
	if entry := v.Head().Roster.Entry(machine.Slot); machine.Since() <= v.Head().Height() && machine.Ref().In(entry) {
		return entry.Standing
	}
	return roster.Standing{}
}

// Suspended returns those of some machines that the head shows as suspended. It fails if a denial would go on blocking any.
func (v *View) Suspended(machines []trust.Target) ([]trust.Target, error) {
	if slices.ContainsFunc(machines, func(machine trust.Target) bool { return v.StillIn(machine) && v.Denials().Blocks(machine) }) {
		return nil, ErrUnsealed
	}
	return slices.DeleteFunc(slices.Clone(machines), func(machine trust.Target) bool { return !v.Standing(machine).Suspended() }), nil
}

// Absences returns an outcome for each machine, which is trust.ErrNoSuchMachine if that has gone.
func (v *View) Absences(machines []trust.Target) []trust.Outcome {
	outcomes := make([]trust.Outcome, len(machines))
	for i, machine := range machines {
		if !v.StillIn(v.AsLogged(machine)) {
			outcomes[i].Refusal = trust.ErrNoSuchMachine
		}
	}
	return outcomes
}

// EndOf gives the result of a request to revoke machines that have all gone. The
// receipt is of the last of the request's own updates that revoked any, and names no
// update if none did. A target that went in another way has trust.ErrNoSuchMachine
// as its outcome.
func (v *View) EndOf(targets []trust.Target, own func(*trust.Update) bool) (receipt ledger.Receipt, err error) {
	machines, err := v.Ledger.Machines(targets)
	if v.Fatal(err) != nil {
		return receipt, err
	}
	receipt.Outcomes = make([]trust.Outcome, len(targets))
	revoked := map[uint64]map[uint32][]int{} // by height and slot
	for i, target := range targets {
		receipt.Outcomes[i].Refusal = trust.ErrNoSuchMachine
		if machines[i].Credential == nil { // it may have gone with a stand-in
			if machines[i], err = v.Ledger.Identified(target.Identity); v.Fatal(err) != nil {
				return ledger.Receipt{}, err
			}
		}
		switch m := machines[i]; {
		case m.End == nil && v.Unlisted(target) != nil:
			return ledger.Receipt{}, v.Unlisted(target)
		case m.End != nil && m.End.Kind == trust.KindRevoke:
			if revoked[m.End.Height] == nil {
				revoked[m.End.Height] = map[uint32][]int{}
			}
			revoked[m.End.Height][m.Slot] = append(revoked[m.End.Height][m.Slot], i)
		}
	}
	for _, height := range slices.Sorted(maps.Keys(revoked)) {
		block, err := v.Ledger.Decoded(height)
		if v.Fatal(err) != nil {
			return ledger.Receipt{}, err
		}
		for i := range block.Entries {
			if e := &block.Entries[i]; revokes(&e.Update) && own(&e.Update) && markRevoked(e, revoked[height], receipt.Outcomes) {
				receipt.Update, receipt.Head = e.Update.Hash(), block.Head()
			}
		}
	}
	return receipt, nil
}

// markRevoked clears the outcomes of the wanted machines on which an entry took effect, and reports whether there were any.
func markRevoked(e *trust.Entry, bySlot map[uint32][]int, outcomes []trust.Outcome) (found bool) {
	for item, outcome := range e.Outcomes {
		if ref, names := e.Update.Ref(item); names && outcome.Refusal == 0 {
			for _, i := range bySlot[ref.Slot] {
				outcomes[i].Refusal, found = 0, true
			}
		}
	}
	return found
}

func revokes(u *trust.Update) bool {
	return u.Kind == trust.KindRevoke || u.Kind == trust.KindDenial || u.Hold != nil && !u.Hold.Suspend || u.Revocation != nil && !u.Revocation.Suspend || u.Heal != nil
}

// CutOffAt gives only the height of a head from before a recovery, since servers may lack its block.
func (v *View) CutOffAt(height uint64) (trust.Head, error) {
	if height < v.Head().Summary.Recovered() {
		return trust.Head{Height: height}, nil
	}
	head, err := v.Ledger.HeadAt(height)
	return head, v.Fatal(err)
}

// Revoked returns the last credential of a machine that could be reinstated, or why it could not.
func (v *View) Revoked(identity trust.PublicKey) (*trust.Credential, error) {
	m, err := v.Ledger.Identified(identity)
	switch {
	case v.Fatal(err) != nil:
		return nil, err
	case m.Credential == nil:
		return nil, fmt.Errorf("machine %s: %w", identity, trust.ErrNoSuchMachine)
	case m.End == nil:
		return nil, fmt.Errorf("%w: its log has no revocation of %q yet", retry.ErrBehind, m.Name)
	case m.End.Kind == trust.KindLeave:
		return nil, fmt.Errorf("%w: %q has left, and must join again", ErrNotRevoked, m.Name)
	case m.End.Kind == ledger.EndLost:
		return nil, fmt.Errorf("%w: lost blocks hide whether %q was revoked or left, and which tags it had then, so it must join again", ErrNotRevoked, m.Name)
	}
	k, knownErr := v.Ledger.LastKnown(m)
	if err := v.Fatal(knownErr); err != nil {
		return nil, err
	} else if k == nil {
		return nil, fmt.Errorf("%w: lost blocks had the credential of %q, so it must join again; reinstate any others without it", ErrNotRevoked, m.Name)
	}
	// A reinstatement from before the removal has replaced the thief's vouch.
	past, err := v.Ledger.PastOf(k.Identity)
	now, atEnd := v.Head().Authority(), v.Head().Back(m.End.Height)
	hidden := func(p ledger.Past) bool {
		return !p.StandsIn() && now.CutsOff(p.Credential) && !atEnd.Authority().CutsOff(p.Credential)
	}
	if now.Honours(k) != nil || errors.Is(v.Denials().Refuses(k), trust.ErrSignerSuspended) || slices.ContainsFunc(past, hidden) {
		return nil, fmt.Errorf("%w: %q (identity %s) may be the thief's", ErrThiefsVouch, k.Name, k.Identity)
	}
	return k, v.Fatal(err)
}

var (
	// ErrNotRevoked refuses to reinstate a machine that went in another way.
	ErrNotRevoked = errors.New("only a revoked machine can be reinstated")
	// ErrThiefsVouch refuses a reinstatement that would undo a cut-off too. A thief can admit a machine under any free name, and revoke it.
	ErrThiefsVouch = errors.New("a machine that a stolen signer vouched for after its cut-off cannot be reinstated")
)

// TagsAtEnd returns the tags with which a Revoked machine went.
func (v *View) TagsAtEnd(k *trust.Credential) trust.Tagging {
	m, err := v.Ledger.Identified(k.Identity)
	if v.Fatal(err) != nil || m.End == nil {
		return trust.Tagging{}
	}
	return v.WithoutStolenTags(m, ledger.TaggingAtEnd(m, v.Ledger.Records()))
}
