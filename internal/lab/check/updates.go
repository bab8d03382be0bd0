package check

import (
	"cmp"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// An update is a submission with its answer.
type update struct {
	record.Submission
	receipt *record.Receipt
}

func (u *update) isSaved() bool { return u != nil && u.receipt != nil && u.receipt.Refused == "" }

func (c *checker) indexUpdates() {
	c.updates = map[uint64]*update{}
	for _, s := range c.Submissions {
		c.complete.expectf(c.updates[s.ID] == nil, "submission %d is recorded twice", s.ID)
		c.updates[s.ID] = &update{Submission: s}
	}
	for i := range c.Receipts {
		receipt := &c.Receipts[i]
		switch u := c.updates[receipt.Submission]; {
		case u == nil:
			c.complete.failf("a receipt answers submission %d, which is not recorded", receipt.Submission)
		case !u.isSaved():
			u.receipt = receipt
		case receipt.Refused == "":
			c.saved.expectf(u.receipt.Height == receipt.Height, "submission %d has receipts for heights %d and %d", u.ID, u.receipt.Height, receipt.Height)
		}
	}
	for _, u := range c.updates {
		// A denial may shut the machine out before its revocation is sealed.
		if m := c.byIdentity[u.Identity]; m != nil && (u.Kind == record.Revoke || u.Kind == record.Leave) {
			if _, removed := c.log.membership(u.Identity); removed > 0 {
				m.dismissed = min(m.dismissed, u.Due)
			}
		}
	}
}

// inOrder returns the updates by the time when they were due.
func (c *checker) inOrder() []*update {
	return slices.SortedFunc(maps.Values(c.updates), func(a, b *update) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.ID, b.ID))
	})
}

// submitterStruck is when an event had an update's submitter stopped or cut off.
func (c *checker) submitterStruck(u *update) spans {
	var struck spans
	if u.Machine != nil {
		struck = append(struck, c.machine(*u.Machine).faulted...)
	}
	for _, f := range c.Faults {
		switch c.event(f).Do {
		case scenario.KillSigners, scenario.WipeSigners, scenario.RollbackSigners:
			if u.Signer != nil && slices.Contains(f.Signers, *u.Signer) {
				struck = append(struck, span{f.Start, f.End})
			}
		}
	}
	return struck.merged()
}

// clockStart is when a saved update's latency counts from.
func (c *checker) clockStart(u *update) record.Time {
	return c.submitterStruck(u).excuse(u.Due, c.sealedWhen(u.receipt.Height))
}

// checkReceipts checks the first half of P2: what was acknowledged is in the
// log, where the receipt says, and nothing overtook an update already saved.
func (c *checker) checkReceipts() {
	acks := newSamples()
	revocations, rotations, joins := newSamples(), newSamples(), newSamples()
	var answered []*record.Receipt
	for _, u := range c.updates {
		if u.isSaved() {
			answered = append(answered, u.receipt)
		}
	}
	slices.SortFunc(answered, func(a, b *record.Receipt) int { return cmp.Compare(a.At, b.At) })
	var floor uint64
	commands := c.revokeCommands()
	for _, u := range c.inOrder() {
		for ; len(answered) > 0 && answered[0].At.Add(c.clockSlack()) < u.Due; answered = answered[1:] {
			floor = max(floor, answered[0].Height)
		}
		if !u.isSaved() {
			c.checkUnsaved(u)
			continue
		}
		r := *u.receipt
		due := c.submitterStruck(u).excuse(u.Due, r.At)
		acks.add(due, r.At)
		switch u.Kind {
		case record.Revoke:
			revocations.add(due, r.At)
		case record.Rotate:
			rotations.add(due, r.At)
		case record.Join:
			joins.add(due, r.At)
		default:
		}
		if blocked := c.log.blockedAt(u.Kind, u.Identity); commands[commandOf(u)] && 0 < blocked && blocked < r.Height {
			r = record.Receipt{Height: blocked}
		}
		problem := c.log.contradicts(u.Submission, r)
		c.saved.expectf(problem == "", "%s %d was acknowledged at height %d, but %s", u.Kind, u.ID, r.Height, problem)
		// A second revocation of one machine may be answered with the first one's receipt.
		c.saved.expectf(r.Height >= floor || u.MayFail, "%s %d is at height %d, though height %d was acknowledged before it was submitted", u.Kind, u.ID, r.Height, floor)
	}
	c.report.Ack, c.report.SharedRotations = acks.summary(), c.sharedRotations()
	c.report.RevocationAck, c.report.RotationAck, c.report.JoinAck = revocations.summary(), rotations.summary(), joins.summary()
}

// A command is one request to a signer, for one machine or several. All its submissions have one receipt.
type command struct {
	due     record.Time
	receipt record.Receipt
}

func commandOf(u *update) command {
	shared := command{u.Due, *u.receipt}
	shared.receipt.Submission = 0
	return shared
}

// revokeCommands finds those whose receipt names the revocation or suspension of one of their machines. Each machine
// is sealed in an update of its own, and the receipt names the last, so the others may be in earlier blocks.
func (c *checker) revokeCommands() map[command]bool {
	commands := map[command]bool{}
	for _, u := range c.updates {
		if u.Kind.Blocks() && u.isSaved() && !u.MayFail && c.log.contradicts(u.Submission, *u.receipt) == "" {
			commands[commandOf(u)] = true
		}
	}
	return commands
}

// sharedRotations counts those that added nothing to the log. Each fails the run.
func (c *checker) sharedRotations() (shared int) {
	seen := map[trust.Hash]bool{}
	for _, u := range c.inOrder() {
		if u.Kind != record.Rotate || !u.isSaved() || u.receipt.Update == (trust.Hash{}) {
			continue
		}
		if !c.complete.expectf(!seen[u.receipt.Update], "rotation %d was answered with another's key", u.ID) {
			shared++
		}
		seen[u.receipt.Update] = true
	}
	return shared
}

// checkUnsaved accepts an update that was not saved only if its machine was gone,
// or if it was allowed to fail. A signer must answer even then.
func (c *checker) checkUnsaved(u *update) {
	_, removed := c.log.membership(u.Identity)
	reason := "no answer"
	if u.receipt != nil {
		reason = u.receipt.Refused
	}
	moot := removed > 0 && (u.Kind == record.Rotate || u.receipt != nil)
	lost := u.MayFail && u.Kind != record.Revoke && (u.Signer == nil || u.receipt != nil)
	c.complete.expectf(lost || moot, "%s %d, due at %.2f s, was never saved: %s", u.Kind, u.ID, c.seconds(u.Due), reason)
}

// checkConflicts requires one winner at most of two admissions under one name,
// and one at least of two revocations of one machine.
func (c *checker) checkConflicts() {
	lead := map[record.Time]int{} // of winners over losers, among admissions that were due together
	for _, u := range c.updates {
		admitted, removed := c.log.membership(u.Identity)
		switch {
		case !u.MayFail:
		case u.Kind == record.Revoke:
			c.saved.expectf(removed > 0, "neither rival of revocation %d took effect", u.ID)
		case u.Kind == record.Join && admitted > 0:
			lead[u.Due]++
		case u.Kind == record.Join:
			lead[u.Due]--
		}
	}
	for due, winners := range lead {
		c.saved.expectf(winners <= 0, "two machines were admitted under one name at %.2f s", c.seconds(due))
	}
}
