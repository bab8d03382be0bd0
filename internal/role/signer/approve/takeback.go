package approve

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/view"
)

// A signer takes an approval back by logging a trust.Discard of each of its signatures. That is final, and approving again
// makes other signatures. So nothing needs ordering: a discard that is sealed late, or twice, ends no later approval.
//
// A revocation, removal or recovery that has had all its approvals keeps them, because machines may already enforce it.

// discards is what a signer knows of discards besides the log's.
type discards struct {
	// own are those that this signer has made. It logs any that the log lacks, as after a restart or a recovery.
	own []*trust.Discard
	// old are those that signers told each other up to 0.8.0. Each stands until its signer has logged it.
	old map[migrate.Discard]bool
	// epoch is the one for which own was last compared with the log.
	epoch uint32
}

func (known *discards) has(d trust.Discard) bool {
	return slices.ContainsFunc(known.own, func(own *trust.Discard) bool { return *own == d })
}

func (ap *Approver) loadDiscards() (err error) {
	if ap.discards.own, err = view.LoadRows[trust.Discard](ap.view.Ledger.Disk, ownDiscardPrefix); err != nil {
		return err
	}
	ap.discards.old, err = migrate.Discards(ap.view.Ledger.Disk)
	if errors.Is(err, migrate.ErrBadDiscards) {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	}
	return err
}

func (ap *Approver) isOwn(id trust.SignerID) bool {
	own, known := ap.view.Number()
	return known && id == own
}

func (ap *Approver) registry() *trust.Registry { return &ap.view.Ledger.Directory().Registry }

// isDiscarded reports whether one signature has been taken back.
func (ap *Approver) isDiscarded(statement trust.Statement, vote trust.Vote) bool {
	return ap.registry().Discarded(statement, vote) ||
		len(ap.discards.own) > 0 && ap.isOwn(vote.Signer) && ap.discards.has(*trust.NewDiscard(statement, vote.Signature))
}

// hasDiscarded reports whether a signer has taken back any approval of a statement since version 3 of the rules.
func (ap *Approver) hasDiscarded(id trust.SignerID, statement trust.Statement) bool {
	hash := statement.Hash()
	return ap.registry().Discards(id, statement) > 0 ||
		ap.isOwn(id) && slices.ContainsFunc(ap.discards.own, func(d *trust.Discard) bool { return d.Statement == hash })
}

// takenBack reports whether an approval of a proposal, whose statements are given, no longer counts.
func (ap *Approver) takenBack(h *held, statements []trust.Statement, a proposal.Approval) bool {
	for i, signature := range a.Signatures[:min(len(a.Signatures), len(statements))] {
		if ap.isDiscarded(statements[i], trust.Vote{Signer: a.Signer, Signature: signature}) {
			return true
		}
	}
	return ap.discards.old[migrate.Discard{Signer: a.Signer, Proposal: h.digest}] && !ap.hasDiscarded(a.Signer, statements[0])
}

// discount takes the discarded approvals out of a proposal, and reports whether there were any.
func (ap *Approver) discount(h *held) bool {
	before, statements := len(h.Approvals), h.Statements()
	h.Approvals = slices.DeleteFunc(slices.Clone(h.Approvals), func(a proposal.Approval) bool { return ap.takenBack(h, statements, a) })
	return len(h.Approvals) < before
}

// irrevocable reports whether a proposal has all its approvals and keeps them. The log refuses any other that rests on a discarded one.
func (h *held) irrevocable() bool {
	return h.Missing() == 0 && (h.Kind != proposal.KindChange || h.Recovers() || len(h.Authority().NewHandOvers(&h.Change.Authority)) > 0)
}

// verifyCounted is verify, less the approvals that no longer count.
func (ap *Approver) verifyCounted(p *proposal.Proposal) (merged, known *held, err error) {
	merged, known, err = ap.verify(p)
	if err == nil && (known == nil || !known.irrevocable()) {
		ap.discount(merged)
	}
	return merged, known, err
}

// retractors lists the signers that have taken back an approval of a proposal, and have not approved it again.
func (ap *Approver) retractors(h *held) []trust.SignerID {
	statements := h.Statements()
	return slices.DeleteFunc(h.Authority().ActiveIDs(), func(id trust.SignerID) bool {
		discarded := ap.discards.old[migrate.Discard{Signer: id, Proposal: h.digest}] ||
			slices.ContainsFunc(statements, func(statement trust.Statement) bool { return ap.hasDiscarded(id, statement) })
		return !discarded || h.ApprovedBy(id)
	})
}

// currentApproval signs a statement in the first generation that this signer has not taken back.
// On a confirmed head that is its only approval which can count, whether or not it remembers giving it.
func (ap *Approver) currentApproval(statement trust.Statement) trust.Signature {
	own, _ := ap.view.Number()
	for generation := uint32(0); ; generation++ {
		vote := trust.Vote{Signer: own, Signature: ap.cfg.Key.Approve(statement, generation)}
		if !ap.isDiscarded(statement, vote) {
			return vote.Signature
		}
	}
}

func (ap *Approver) addOwnApproval(h *held) error {
	ap.adoptOldDiscard(h)
	return h.ApproveWith(ap.view.SigningKey, ap.currentApproval)
}

// adoptOldDiscard turns this signer's own discard from 0.8.0 into today's. That needs the proposal, which the old one only named.
func (ap *Approver) adoptOldDiscard(h *held) {
	own, known := ap.view.Number()
	if !known || !ap.discards.old[migrate.Discard{Signer: own, Proposal: h.digest}] {
		return
	}
	var first []trust.Discard
	for _, statement := range h.Statements() {
		first = append(first, *trust.NewDiscard(statement, ap.cfg.Key.Approve(statement, 0)))
	}
	ap.takeBack(first)
}

// takeBack records discards of this signer's, and has them logged as soon as the signer can.
func (ap *Approver) takeBack(discards []trust.Discard) {
	var batch kv.Batch
	for _, d := range discards {
		if !ap.discards.has(d) {
			ap.discards.own = append(ap.discards.own, &d)
			batch.Set(rowKey(ownDiscardPrefix, d.Approval), codec.Encode(&d))
		}
	}
	ap.view.Ledger.Disk.Put(&batch)
	ap.env.Post(ap.logDiscards)
}

// unlogged returns the signer's own discards that the log has lacked since its latest recovery.
func (ap *Approver) unlogged() []*trust.Discard {
	made, logged := slices.Clone(ap.discards.own), map[trust.Discard]bool{}
	for _, l := range ap.view.Ledger.Records() {
		d, is := l.Record.(*trust.Discard)
		switch {
		case !is || !ap.isOwn(l.Signer):
		case l.Height > ap.view.Head().Summary.Recovered():
			logged[*d] = true
		default:
			made = append(made, d)
		}
	}
	return slices.DeleteFunc(made, func(d *trust.Discard) bool { return logged[*d] })
}

// logDiscards submits the signer's own discards, once it knows which of them the log lacks.
func (ap *Approver) logDiscards() {
	if !ap.view.Ready() || !ap.view.Head().Authority().HasRecords() {
		return
	}
	for _, d := range ap.unlogged() {
		_ = ap.cfg.Outbox.Enqueue(trust.NewRecord(d), nil) // AwaitDiscards reports a failure, and the next start tries again
	}
}

// FollowDiscards follows each new head. The switch to version 3 and a recovery each begin an epoch.
func (ap *Approver) FollowDiscards(applied []trust.Applied) {
	if epoch := ap.view.Head().Authority().Epoch; epoch != ap.discards.epoch {
		ap.discards.epoch = epoch
		ap.env.Post(ap.logDiscards)
	}
	isDiscard := func(e trust.Entry) bool { return e.Update.Kind == trust.KindDiscard }
	if slices.ContainsFunc(applied, func(block trust.Applied) bool { return slices.ContainsFunc(block.Entries, isDiscard) }) {
		ap.discountHeld()
	}
}

// discountHeld applies the discards to the held proposals, and forgets those that nobody approves any more.
func (ap *Approver) discountHeld() {
	for _, h := range slices.Clone(ap.proposals) {
		if h.irrevocable() || ap.settled(h) || !ap.discount(h) {
			continue
		}
		if h.abandoned() {
			ap.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
		} else {
			ap.saveProposal(h)
		}
		if h.Missing() > 0 {
			h.end(ledger.Receipt{}, trust.ErrTooFewApprovals)
		}
		if h.approvedBehind {
			again := h.copy()
			ap.env.Post(func() { _, _ = ap.Approve(again) }) // `proposal show` tells of any that stays discarded
		}
	}
}

// DiscardsCaughtUp follows each time that the signer has caught up, and so knows all its own discards.
func (ap *Approver) DiscardsCaughtUp() {
	ap.discountHeld()
	for _, h := range ap.proposals {
		h.approvedBehind = false
	}
	ap.logDiscards()
}

// PlanDiscard returns the records that take this signer's approval of a proposal back, and changes nothing. There are none if
// the proposal has all its approvals. An old disk may have forgotten an approval, so once the log has records the plan does not
// depend on what the signer remembers. Only a plan that was made on a confirmed head is sure to name the last approval.
func (ap *Approver) PlanDiscard(p *proposal.Proposal) (plan []trust.Discard, err error) {
	merged, h, err := ap.verify(p)
	if err != nil {
		return nil, err
	}
	own, err := ap.view.ID()
	mayHaveApproved := ap.view.Head().Authority().HasRecords() || merged.ApprovedBy(own) || slices.Contains(ap.retractors(merged), own)
	if err != nil || !mayHaveApproved || ap.settled(merged) || h != nil && h.Missing() == 0 {
		return nil, nil //nolint:nilerr // a removed signer has no approval that counts
	}
	for _, statement := range merged.Statements() {
		plan = append(plan, *trust.NewDiscard(statement, ap.currentApproval(statement)))
	}
	return plan, nil
}

// CommitDiscard carries out a plan, takes the proposal off this signer's list and stops the signer acting on it.
// A call that comes late, after the planned approval was discarded and another given, changes nothing.
func (ap *Approver) CommitDiscard(p *proposal.Proposal, plan []trust.Discard) error {
	merged, h, err := ap.verify(p)
	if err != nil {
		return err
	}
	if h == nil && len(plan) == 0 {
		return ErrNoProposal
	}
	ap.adoptOldDiscard(merged)
	ap.takeBack(plan)
	if h == nil {
		return nil
	}
	standing := func(a proposal.Approval) bool { return ap.isOwn(a.Signer) && !ap.takenBack(h, h.Statements(), a) }
	if h.Missing() > 0 && slices.ContainsFunc(h.Approvals, standing) {
		return nil
	}
	h.discarded, h.approvedBehind = true, false
	h.end(ledger.Receipt{}, errors.New("the proposal was discarded"))
	ap.saveProposal(h)
	ap.discountHeld()
	return nil
}

// AwaitDiscards calls done once every discard that this signer has made is in the log, and saved.
func (ap *Approver) AwaitDiscards(done func(error)) {
	waiting := ap.unlogged()
	if len(waiting) == 0 {
		ap.cfg.Outbox.AwaitSaved(ap.view.Head().Height(), done)
		return
	}
	err := ap.cfg.Outbox.Enqueue(trust.NewRecord(waiting[0]), func(_ ledger.Receipt, err error) {
		if err != nil {
			done(err)
		} else {
			ap.AwaitDiscards(done)
		}
	})
	if err != nil {
		done(err)
	}
}
