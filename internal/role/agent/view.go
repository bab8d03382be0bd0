package agent

import (
	"cmp"
	"errors"
	"fmt"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

var errUnproved = fmt.Errorf("%w: %w", ErrNotReady, trust.ErrUnproved)

// A view is all that the machine has verified, whatever of it the disk holds.
type view struct {
	verifier *trust.Verifier
	// head is the whole head with the evidence above it, and older is the whole one's roster.
	head  *trust.Sight
	older roster.Roster
	// floor is the height below which no entry counts, so that an old proof brings nobody back.
	floor   uint64
	denials *denial.Set
	// excluded is whom an earlier run shut out by a head that it could not store.
	excluded exclusion.List
	lockOff  bool
}

// A pass is the ground on which a credential was let in. The zero value is none.
type pass struct {
	ground ground
	// entry is what the roster then held in its slot.
	entry [16]byte
	epoch uint32
}

type ground uint8

const (
	// signed says that its signatures chain to a signer of the head.
	signed ground = iota + 1
	// listed says that a replica lists it, which counts only while the lock is off.
	listed
)

func (v *view) passOn(ground ground, k *trust.Credential) pass {
	at := v.head.At(k.Slot)
	return pass{ground, at.Entry(k.Slot).Fingerprint, at.Authority().Epoch}
}

// proves reports whether a slot has an entry that counts.
func (v *view) proves(slot uint32) bool { return v.head.At(slot).Height() >= v.floor }

// verdict decides whether the holder of a credential may exchange traffic with this
// machine. If its last pass still stands, that costs one look at the roster.
func (v *view) verdict(k *trust.Credential, last pass) (pass, error) {
	next := v.passOn(signed, k)
	switch same := next.entry == last.entry; {
	case !v.proves(k.Slot):
		return pass{}, cmp.Or(v.denials.Refuses(k), errUnproved)
	case same && last.ground == listed && v.lockOff:
		// A replica may be behind, and nothing undoes a revocation.
		if next.ground = listed; v.head.Gone(k.Target()) || errors.Is(v.excluded.Denies(v.head.At(k.Slot), k), trust.ErrNoSuchMachine) {
			return pass{}, trust.ErrNoSuchMachine
		}
	case same && last.ground == signed && (next.epoch == last.epoch || v.head.Authority().Active(k.Voucher) != nil):
	default:
		if err := v.head.Gate(v.verifier, k); errors.Is(err, trust.ErrUnproved) {
			return pass{}, errUnproved
		} else if err != nil {
			return pass{}, err
		}
		at := v.head.Showing(k)
		if at.Height() < v.floor {
			return pass{}, errUnproved
		} else if !v.head.Shows(k) {
			next.entry = [16]byte{} // an earlier entry lets it in, and only for now
		}
		if err := v.excluded.Denies(at, k); err != nil {
			return pass{}, err
		}
	}
	if err := v.denials.Refuses(k); err != nil {
		return pass{}, err
	}
	return next, nil
}

// objection is the verdict on a credential that has no pass.
func (v *view) objection(k *trust.Credential) error {
	_, err := v.verdict(k, pass{})
	return err
}
