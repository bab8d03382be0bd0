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
	seen map[trust.SignerID][]cancel
}

type cancel struct {
	mandate trust.Hash
	height  uint64
}

// Consult has the list look cancellations up in a server's registry.
func (l *List) Consult(logged func() *trust.Registry) { l.cancels.logged = logged }

// NoteCancels takes the entries of a sealed block, and reports whether they have any that are news. The next Advance acts on them.
func (l *List) NoteCancels(height uint64, entries []trust.Entry) (news bool) {
	for i := range entries {
		u := &entries[i].Update
		if record, is := u.Record.(*trust.Cancel); is && l.cancels.height(u.Signer, record.Mandate) == 0 {
			if news = true; l.cancels.seen == nil {
				l.cancels.seen = map[trust.SignerID][]cancel{}
			}
			seen := append(slices.Clip(l.cancels.seen[u.Signer]), cancel{record.Mandate, height})
			l.cancels.seen[u.Signer] = seen[max(0, len(seen)-maxCancels):]
		}
	}
	return news
}

// height returns that of a signer's cancellation, or 0.
func (c *cancels) height(id trust.SignerID, mandate trust.Hash) uint64 {
	if at := slices.IndexFunc(c.seen[id], func(seen cancel) bool { return seen.mandate == mandate }); at >= 0 {
		return c.seen[id][at].height
	} else if c.logged != nil {
		return c.logged().CancelledAt(id, mandate)
	}
	return 0
}

// CancelHeights returns those of the blocks that take back approvals of a denial.
func (l *List) CancelHeights(d trust.Denial) (heights []uint64) {
	if u := l.cancellable(d); u != nil {
		for _, approval := range u.Approvals {
			heights = append(heights, l.cancels.height(approval.Signer, u.Warrant.Hash()))
		}
	}
	slices.Sort(heights)
	return slices.DeleteFunc(slices.Compact(heights), func(height uint64) bool { return height == 0 })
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

// heedsCancels reports whether a denial's update is of the epoch that a checkpoint opened, and no agent of 0.9.1 would go on enforcing its twin.
func heedsCancels(u *trust.Update, opening *trust.Checkpoint) bool {
	return u.Warrant.Of(opening) && (opening.Summary.Extension.Settings.OldAgentsEnded || !u.ActsAtOnce(&opening.Summary.Authority))
}

// cancellable returns the update of a denial that a new cancellation could end, or nil.
func (l *List) cancellable(d trust.Denial) *trust.Update {
	if u := updateOf(d); u != nil && heedsCancels(u, l.whole.Opened()) {
		return u
	}
	return nil
}

// CalledOff reports whether a denial has too few approvals without those that were taken back in its epoch.
// That epoch may have ended in the same step of the head. A later cancellation counts for nothing, since voters do not refuse it.
func (l *List) CalledOff(d trust.Denial) bool {
	u := updateOf(d)
	if u == nil {
		return false
	}
	openings, until := l.whole.OpeningsFrom(min(u.Warrant.Epoch, l.whole.EpochAfter())), l.whole.Height()
	if len(openings) > 1 {
		if until = openings[1].Header.Height; openings[1].EpochAfter() != u.Warrant.Epoch+1 {
			return false
		}
	}
	return heedsCancels(u, &openings[0]) && u.LacksApprovals(&openings[0].Summary.Authority, func(id trust.SignerID, mandate trust.Hash) bool {
		height := l.cancels.height(id, mandate)
		return height > 0 && height <= until
	})
}

// Concerns reports whether an update takes back an approval of a denial that the list keeps.
func (l *List) Concerns(by *trust.Update) bool {
	return slices.ContainsFunc(l.entries, func(e *entry) bool { return l.cancelledBy(e, by) != nil })
}

// cancelledBy returns the update of a denial, if another update takes back one of its approvals.
func (l *List) cancelledBy(e *entry, by *trust.Update) *trust.Update {
	if record, is := by.Record.(*trust.Cancel); is {
		if u := l.cancellable(e.denial); u != nil && slices.Contains(Signers(e.denial), by.Signer) && u.Warrant.Hash() == record.Mandate {
			return u
		}
	}
	return nil
}

// Endangered returns the IDs of the denials in force that shut machines out, and from which an update would take an approval.
func (l *List) Endangered(by *trust.Update) (ids []trust.Hash) {
	if by.Kind != trust.KindCancel {
		return nil
	}
	for _, e := range l.entries {
		if u := l.cancelledBy(e, by); u != nil && e.inForce() && u.ActsAtOnce(l.whole.Authority()) {
			ids = append(ids, e.id)
		}
	}
	return ids
}
