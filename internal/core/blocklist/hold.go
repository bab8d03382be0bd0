package blocklist

import (
	"errors"
	"slices"

	"meshlock/internal/core/trust"
)

type hold struct {
	*trust.Hold
	// times counts the machine's suspensions before this hold could have been sealed.
	times uint16
}

func (l *List) newHold(h *trust.Hold) hold {
	times := l.whole.Standing(h.Machine.Slot).Times
	if times == 0 || !h.Machine.In(l.whole.Entry(h.Machine.Slot)) || l.whole.Summary.Tickets(h.Signer).Spent(h.Ticket) {
		return hold{Hold: h}
	}
	return hold{h, times}
}

func isHold(r rule) bool {
	switch r.(type) {
	case hold, oldHold:
		return true
	}
	return false
}

func (hold) count() int                           { return 1 }
func (h hold) ref(int) trust.Ref                  { return h.Machine }
func (h hold) done(head *trust.Sight, _ int) bool { return head.Ended(h.Machine) }

// refusal lets in a hold of a machine that has gone, since the leader must still spend its ticket. It also lets in one
// whose ticket only a checkpoint shows spent, since the page that shows the result may be missing.
func (h hold) refusal(l *List) error {
	if err := l.refusesKey(h.Signer); err != nil {
		return err
	}
	switch err := l.head.Summary.CheckHold(h.Hold); {
	case errors.Is(err, trust.ErrTicketUnknown), errors.Is(err, trust.ErrOldAgents):
		return ErrAhead
	case errors.Is(err, trust.ErrTicketSpent) && h.Ticket >= l.head.Summary.Tickets(h.Signer).Burnt && !l.head.Settings().NamesRelay(h.Machine):
	case err != nil:
		return err
	}
	if other := l.tickets[ticket{h.Signer, h.Ticket}]; other != nil && other.id != h.ID() {
		return ErrNoRoom
	}
	return nil
}

// refusesKey says why the list takes no new hold of a signer.
func (l *List) refusesKey(id trust.SignerID) error {
	switch authority := l.head.Authority(); {
	case int(id) >= len(authority.Signers):
		return ErrAhead
	case authority.Active(id) == nil:
		return trust.ErrNotSigner
	case l.Frozen(id):
		return trust.ErrSignerSuspended
	}
	return nil
}

func (h hold) fate(l *List) Fate {
	tickets := l.whole.Summary.Tickets(h.Signer)
	if tickets.Spent(h.Ticket) {
		switch {
		case h.Ticket < tickets.Burnt || !h.wasInVain(l.whole):
			return ended
		case h.Suspend || l.byID[h.ID()] == nil:
			return Lapsed
		default: // only a person ends a revocation that the node has enforced
			return l.fateOfHold(h.Signer, false, false)
		}
	}
	if l.signedAfterRemoval(h.Signer, h.Machine.Seen) {
		return ended
	}
	err := l.head.Summary.CheckHold(h.Hold)
	sealable := err == nil || errors.Is(err, trust.ErrTicketSpent)
	return l.fateOfHold(h.Signer, sealable, !sealable && h.done(l.whole, 0))
}

// signedAfterRemoval reports whether a hold names a height at which its signer had been removed. Only a thief signs
// that, and only a node that was away takes it.
func (l *List) signedAfterRemoval(id trust.SignerID, seen uint64) bool {
	return l.whole.Authority().Active(id) == nil && slices.ContainsFunc(l.whole.Epochs, func(k trust.Checkpoint) bool {
		return k.Header.Height <= seen && k.Summary.Authority.HandOver(id) != nil
	})
}

// fateOfHold is for a hold that the log has not ended.
func (l *List) fateOfHold(id trust.SignerID, sealable, gone bool) Fate {
	switch {
	case l.voids(id):
		return voided
	case sealable:
		return Pending
	case gone:
		return ended
	default:
		return Stale
	}
}

// wasInVain reports whether a whole head has the machine, and no sign of what the hold asked for.
func (h hold) wasInVain(whole *trust.Sight) bool {
	entry := whole.Entry(h.Machine.Slot)
	return h.Machine.In(entry) && (!h.Suspend || entry.Standing.Times == h.times && !entry.Standing.Suspended())
}
