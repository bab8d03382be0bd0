package gate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
)

var (
	// ErrNotReady reports a machine that cannot judge peers yet.
	ErrNotReady = errors.New("this machine passes no traffic yet")
	// ErrUnproved reports a peer whose slot has no entry that counts.
	ErrUnproved = fmt.Errorf("%w: %w", ErrNotReady, trust.ErrUnproved)
)

// A View is all that a machine has verified, whatever of it the disk holds.
type View struct {
	Verifier *trust.Verifier
	// Head is the whole head with the evidence above it.
	Head *trust.Sight
	// Floor is the height below which no entry counts, so that an old proof brings nobody back.
	Floor uint64
	// Undecided are slots, in rising order, whose entries count only above the Floor.
	Undecided []uint32
	Denials   *blocklist.List
	// Excluded is whom an earlier run shut out by a head that it could not store.
	Excluded exclusion.List
	// Left is a head from which the machine has jumped without a proof of descent, or nil. Whom that had ended or suspended stays out.
	Left    *trust.State
	LockOff bool
	// Sealed takes the roster's word for a credential, and checks none of its signatures. It is for relaying, which lets nobody in.
	Sealed bool
}

// A Pass is the ground on which a credential was let in. The zero value is none.
type Pass struct {
	ground ground
	// entry is what the roster then held in the credential's slot.
	entry [16]byte
	epoch uint32
}

type ground uint8

const (
	// signed says that the credential's signatures chain to a signer of the head.
	signed ground = iota + 1
	// listed says that a replica lists it, which counts only while the lock is off.
	listed
)

func (v View) passOn(ground ground, k *trust.Credential) Pass {
	at := v.Head.At(k.Slot)
	return Pass{ground, at.Entry(k.Slot).Fingerprint, at.Authority().Epoch}
}

// Proves reports whether a slot has an entry that counts.
func (v View) Proves(slot uint32) bool { return v.counts(slot, v.Head.At(slot)) }

func (v View) counts(slot uint32, at *trust.Sight) bool {
	_, undecided := slices.BinarySearch(v.Undecided, slot)
	return at.Height() > v.Floor || at.Height() == v.Floor && !undecided
}

// Suspends reports whether the head shows a machine suspended.
func (v View) Suspends(k *trust.Credential) bool {
	return v.Head.Entry(k.Slot).Standing.Suspended() && !v.Head.Gone(k.Target()) && k.Admitted <= v.Head.At(k.Slot).Height()
}

// Judge decides whether the holder of a credential may exchange traffic with this machine.
func (v View) Judge(k *trust.Credential) (Pass, error) { return v.Rejudge(k, Pass{}) }

// JudgeListed is Judge for a credential that a replica lists. That stands in for its signatures while the lock is off.
func (v View) JudgeListed(k *trust.Credential) (Pass, error) {
	return v.Rejudge(k, v.passOn(listed, k))
}

// Rejudge is Judge for a credential that has had a pass. If that still stands, it costs one look at the roster.
func (v View) Rejudge(k *trust.Credential, last Pass) (Pass, error) {
	next := v.passOn(signed, k)
	switch same := next.entry == last.entry; {
	case !v.Proves(k.Slot):
		return Pass{}, cmp.Or(v.Denials.Refuses(k), ErrUnproved)
	case v.Suspends(k): // a suspension leaves the credential as it is, and outlasts the lock
		return Pass{}, trust.ErrSuspended
	case same && last.ground == listed && v.LockOff:
		// A replica may be behind, and no admission comes back.
		next.ground = listed
		if v.Head.Gone(k.Target()) || errors.Is(v.Excluded.Denies(v.Head.At(k.Slot), k), trust.ErrNoSuchMachine) {
			return Pass{}, trust.ErrNoSuchMachine
		}
	case same && last.ground == signed && (next.epoch == last.epoch || v.Head.Authority().Active(k.Voucher) != nil && v.Head.Authority().Honours(k) == nil):
	default:
		if err := v.checkInFull(k); err != nil {
			return Pass{}, err
		}
		if !v.Head.Shows(k) {
			next.entry = [16]byte{} // an earlier entry lets it in, and only for now
		}
	}
	if err := v.Denials.Refuses(k); err != nil {
		return Pass{}, err
	}
	return next, nil
}

func (v View) checkInFull(k *trust.Credential) error {
	var err error
	if v.Sealed {
		err = v.Head.Current(k)
	} else {
		err = v.Head.Gate(v.Verifier, k)
	}
	if errors.Is(err, trust.ErrUnproved) {
		return ErrUnproved
	} else if err != nil {
		return err
	}
	if v.Left != nil {
		if err := v.Left.Objects(k, v.Head); err != nil {
			return err
		}
	}
	at := v.Head.Showing(k)
	if !v.counts(k.Slot, at) {
		return ErrUnproved
	}
	return v.Excluded.Denies(at, k)
}

// ByDenial reports whether a refusal rests on a denial, which the log has yet to seal.
func ByDenial(err error) bool {
	return errors.Is(err, trust.ErrDenied) || errors.Is(err, trust.ErrSignerSuspended)
}
