package blocklist

import (
	"slices"

	"meshlock/internal/core/trust"
)

// An approver takes its approval back by a sealed trust.Cancel. No signer votes for that while it enforces the denial,
// so a sealed one came before a quorum had taken the denial. It ends a denial that a signer, behind or stolen, completes all the same.

// maxCancels bounds the cancellations that a list remembers of one signer. It is as many proposals as one may have open.
const maxCancels = 256

// cancels are those that a node knows of.
type cancels struct {
	// logged is a server's registry, which has them all. It may return nil.
	logged func() *trust.Registry
	// seen are those in the blocks that the node has been given since it started. A machine knows no others.
	seen map[trust.SignerID][]trust.Hash
}

// Consult has the list look cancellations up in a server's registry.
func (l *List) Consult(logged func() *trust.Registry) { l.cancels.logged = logged }

// NoteCancels takes the blocks that lead to the next head, before Advance does.
func (l *List) NoteCancels(applied []trust.Applied) {
	for i := range applied {
		for j := range applied[i].Entries {
			u := &applied[i].Entries[j].Update
			if cancel, is := u.Record.(*trust.Cancel); is {
				if l.cancels.seen == nil {
					l.cancels.seen = map[trust.SignerID][]trust.Hash{}
				}
				seen := append(l.cancels.seen[u.Signer], cancel.Mandate)
				l.cancels.seen[u.Signer] = seen[max(0, len(seen)-maxCancels):]
			}
		}
	}
}

func (c *cancels) has(id trust.SignerID, mandate trust.Hash) bool {
	return slices.Contains(c.seen[id], mandate) || c.logged != nil && c.logged().Cancelled(id, mandate)
}

// updateOf returns what seals an order or a removal, and nil for any other denial.
func updateOf(d trust.Denial) *trust.Update {
	switch d := d.(type) {
	case *trust.Order:
		return new(d.Update(nil))
	case *trust.Removal:
		return new(d.Update())
	}
	return nil
}

// cancellable returns the update of a denial that a cancellation could end, or nil. That is not so once its epoch has ended,
// nor if agents of 0.9.1 would go on enforcing its twin.
func (l *List) cancellable(d trust.Denial) *trust.Update {
	u := updateOf(d)
	if u == nil || !u.Warrant.Of(l.whole.Opened()) || !l.whole.Settings().OldAgentsEnded && u.ActsAtOnce(l.whole.Authority()) {
		return nil
	}
	return u
}

// CalledOff reports whether a denial has too few approvals without those that were taken back.
func (l *List) CalledOff(d trust.Denial) bool {
	u := l.cancellable(d)
	return u != nil && u.LacksApprovals(l.whole.Authority(), l.cancels.has)
}

// Endangered returns the IDs of the denials in force that shut machines out, and from which an update would take an approval.
func (l *List) Endangered(by *trust.Update) (ids []trust.Hash) {
	cancel, is := by.Record.(*trust.Cancel)
	if !is {
		return nil
	}
	for _, e := range l.entries {
		u := l.cancellable(e.denial)
		if u != nil && e.inForce() && u.ActsAtOnce(l.whole.Authority()) && slices.Contains(Signers(e.denial), by.Signer) && u.Warrant.Hash() == cancel.Mandate {
			ids = append(ids, e.id)
		}
	}
	return ids
}
