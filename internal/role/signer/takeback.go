package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/rows"
)

// A signer takes an approval back by logging a trust.Discard of each of its signatures. That is final, and approving again
// makes other signatures. So nothing needs ordering: a discard that is sealed late, or twice, ends no later approval.
//
// A revocation, removal or recovery that is out with all its approvals keeps them, because machines may already enforce it.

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

func (dk *proposalStore) loadDiscards() (err error) {
	if dk.discards.own, err = rows.Load[trust.Discard](dk.disk, ownDiscardPrefix); err != nil {
		return err
	}
	dk.discards.old, err = migrate.Discards(dk.disk)
	if errors.Is(err, migrate.ErrBadRow) {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	}
	return err
}

func (dk *proposalStore) registry() *trust.Registry { return &dk.ledger.Directory().Registry }

// hasDiscarded reports whether a signer has taken back any approval of a statement since version 3 of the rules.
func (dk *proposalStore) hasDiscarded(id trust.SignerID, statement trust.Statement) bool {
	hash := statement.Hash()
	return dk.registry().Discards(id, statement) > 0 ||
		dk.view.IsOwn(id) && slices.ContainsFunc(dk.discards.own, func(d *trust.Discard) bool { return d.Statement == hash })
}

// retractors lists the signers that have taken back an approval of a proposal, and have not approved it again.
func (dk *proposalStore) retractors(h *held) []trust.SignerID {
	statements := h.Statements()
	return slices.DeleteFunc(h.Authority().ActiveIDs(), func(id trust.SignerID) bool {
		discarded := dk.discards.old[migrate.Discard{Signer: id, Proposal: h.digest}] ||
			!slices.ContainsFunc(statements, func(s trust.Statement) bool { return !dk.hasDiscarded(id, s) })
		return !discarded || h.approvedBy(id)
	})
}

// currentApproval signs a proposal in the first generation that this signer has not taken back.
// On a confirmed head that is its only approval which can count, whether or not it remembers giving it.
func (s *Signer) currentApproval(h *held) proposal.Approval {
	own, _ := s.view.Number()
	statements := h.Statements()
	for generation := uint32(0); ; generation++ {
		if a := (proposal.Approval{Signer: own, Signatures: h.Sign(s.cfg.Signing, generation)}); !s.anyDiscarded(statements, a) {
			return a
		}
	}
}

func (s *Signer) addOwnApproval(h *held) error {
	s.adoptOldDiscard(h)
	return h.ApproveWith(s.cfg.Signing.Public(), s.currentApproval(h).Signatures)
}

// adoptOldDiscard turns this signer's own discard from 0.8.0 into today's. That needs the proposal, which the old one only named.
func (s *Signer) adoptOldDiscard(h *held) {
	own, known := s.view.Number()
	if !known || !s.discards.old[migrate.Discard{Signer: own, Proposal: h.digest}] {
		return
	}
	var first []trust.Discard
	for _, statement := range h.Statements() {
		first = append(first, *trust.NewDiscard(statement, s.cfg.Signing.Sign(statement)))
	}
	s.takeBack(first)
}

// takeBack records discards of this signer's, and has them logged as soon as the signer can.
func (s *Signer) takeBack(discards []trust.Discard) {
	var batch kv.Batch
	for _, d := range discards {
		if !s.discards.has(d) {
			s.discards.own = append(s.discards.own, &d)
			batch.Set(rows.Key(ownDiscardPrefix, d.Approval), codec.Encode(&d))
		}
	}
	s.disk.Put(&batch)
	s.env.Post(s.logDiscards)
}

// unlogged returns the signer's own discards that the log has lacked since its latest recovery.
func (s *Signer) unlogged() []*trust.Discard {
	made, logged := slices.Clone(s.discards.own), map[trust.Discard]bool{}
	for _, l := range s.ledger.Records() {
		d, is := l.Record.(*trust.Discard)
		switch {
		case !is || !s.view.IsOwn(l.Signer):
		case l.Height > s.state().Summary.Recovered():
			logged[*d] = true
		default:
			made = append(made, d)
		}
	}
	return slices.DeleteFunc(made, func(d *trust.Discard) bool { return logged[*d] })
}

// logDiscards submits the signer's own discards, once it knows which of them the log lacks.
func (s *Signer) logDiscards() {
	if !s.sealer.Ready() || !s.state().Authority().HasRecords() {
		return
	}
	for _, d := range s.unlogged() {
		_ = s.outbox.Enqueue(trust.NewRecord(d), nil) // AwaitDiscards reports a failure, and the next start tries again
	}
}

// followDiscards follows each new head. The switch to version 3 and a recovery each begin an epoch.
func (s *Signer) followDiscards(applied []trust.Applied) {
	if epoch := s.state().Authority().Epoch; epoch != s.discards.epoch {
		s.discards.epoch = epoch
		s.env.Post(s.logDiscards)
	}
	isDiscard := func(e trust.Entry) bool { return e.Update.Kind == trust.KindDiscard }
	if slices.ContainsFunc(applied, func(block trust.Applied) bool { return slices.ContainsFunc(block.Entries, isDiscard) }) {
		s.discountHeld()
	}
	for _, block := range applied {
		if annex, err := block.Annex(); err == nil {
			s.followBranches(block.Header.Height, &annex)
		}
	}
}

// discardShared takes back the approvals of open revocations that this signer may have discarded on a lost branch. Those name
// no epoch, so a new one does not end them. The signer has forgotten nothing that it did since its latest start or pause.
func (s *Signer) discardShared(beforeFork func(*held) bool) {
	own, err := s.view.ID()
	talks := func(k trust.Credential) bool { return !s.Denials().Blocks(k.Target()) }
	for _, h := range slices.Clone(s.proposals) {
		open := err == nil && h.Kind == proposal.KindRevoke && h.approvedBy(own) && h.Missing() > 0
		if !open || !beforeFork(h) || h.approvedIn == s.sealer.Starts() || !slices.ContainsFunc(h.Machines, talks) {
			continue
		}
		plan, err := s.PlanDiscard(h.copy())
		s.env.Log().Warn("discarding an approval that a lost branch may have discarded; repeat the revocation if it is still wanted", "proposal", h.ID(), "error", err)
		s.takeBack(plan)
		s.discountHeld()
	}
}

// discountHeld applies the discards to the held proposals, and forgets those that nobody approves any more.
func (s *Signer) discountHeld() {
	for _, h := range slices.Clone(s.proposals) {
		if s.settled(h) || !s.discount(h) {
			continue
		}
		if h.abandoned() {
			s.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
		} else {
			s.saveProposal(h)
		}
		if h.Missing() > 0 {
			h.end(ledger.Receipt{}, trust.ErrTooFewApprovals)
		}
		if h.approvedBehind {
			again := h.copy()
			s.env.Post(func() { _, _ = s.Approve(again) }) // `proposal show` tells of any that stays discarded
		}
	}
}

// discardsCaughtUp follows each time that the signer has caught up, and so knows all its own discards.
func (s *Signer) discardsCaughtUp() {
	s.env.Post(s.datesCaughtUp) // the last blocks that it replayed are yet to be followed
	s.discountHeld()
	for _, h := range s.proposals {
		h.approvedBehind = false
	}
	s.logDiscards()
}

// PlanDiscard returns the records that take this signer's approval of a proposal back, and changes nothing. There are none if
// the proposal has all its approvals. An old disk may have forgotten an approval, so once the log has records the plan does not
// depend on what the signer remembers. Only a plan that was made on a confirmed head is sure to name the last approval.
func (s *Signer) PlanDiscard(p *proposal.Proposal) (plan []trust.Discard, err error) {
	merged, h, err := s.verify(p)
	if err != nil {
		return nil, err
	}
	own, err := s.view.ID()
	mayHaveApproved := s.state().Authority().HasRecords() || merged.approvedBy(own) || slices.Contains(s.retractors(merged), own)
	if err != nil || !mayHaveApproved || s.settled(merged) || h != nil && h.Missing() == 0 {
		return nil, nil //nolint:nilerr // a removed signer has no approval that counts
	}
	statements, current := merged.Statements(), s.currentApproval(merged)
	for i, signature := range current.Signatures {
		plan = append(plan, *trust.NewDiscard(statements[i], signature))
	}
	add := func(more []trust.Discard) {
		plan = append(plan, slices.DeleteFunc(more, func(d trust.Discard) bool { return slices.Contains(plan, d) })...)
	}
	_, unshared := s.discardsOf(merged, s.plainApproval(own, statements))
	add(unshared)
	for _, a := range slices.Concat(merged.Approvals, cmp.Or(h, merged).Approvals) {
		if a.Signer != own || s.anyDiscarded(statements, a) {
			continue
		}
		if all, unshared := s.discardsOf(merged, a); len(unshared) > 0 {
			add(unshared)
		} else {
			add(all)
		}
	}
	return plan, nil
}

// plainApproval is the one that 0.9.0 would have given. It signed each statement by itself.
func (s *Signer) plainApproval(own trust.SignerID, statements []trust.Statement) proposal.Approval {
	a := proposal.Approval{Signer: own}
	for _, statement := range statements {
		vote := trust.Vote{Signer: own, Signature: s.cfg.Signing.Sign(statement)}
		for generation := uint32(1); s.isDiscarded(statement, vote); generation++ {
			vote.Signature = s.cfg.Signing.Approve(statement, generation)
		}
		a.Signatures = append(a.Signatures, vote.Signature)
	}
	return a
}

// discardsOf returns those of all an approval's signatures, and those of the ones that no other proposal has.
func (dk *proposalStore) discardsOf(h *held, a proposal.Approval) (all, own []trust.Discard) {
	for i, statement := range h.Statements() {
		has := func(b proposal.Approval) bool { return slices.Contains(b.Signatures, a.Signatures[i]) }
		all = append(all, *trust.NewDiscard(statement, a.Signatures[i]))
		if !slices.ContainsFunc(dk.proposals, func(other *held) bool { return other.digest != h.digest && slices.ContainsFunc(other.Approvals, has) }) {
			own = append(own, all[i])
		}
	}
	return all, own
}

// CommitDiscard carries out a plan, takes the proposal off this signer's list and stops the signer acting on it.
// A call that comes late, after the planned approval was discarded and another given, changes nothing.
func (s *Signer) CommitDiscard(p *proposal.Proposal, plan []trust.Discard) error {
	merged, h, err := s.verify(p)
	if err != nil {
		return err
	}
	if h == nil && len(plan) == 0 {
		return ErrNoProposal
	}
	s.adoptOldDiscard(merged)
	s.takeBack(plan)
	if h == nil {
		return nil
	}
	standing := func(a proposal.Approval) bool { return s.view.IsOwn(a.Signer) && !s.takenBack(h, h.Statements(), a) }
	if h.Missing() > 0 && slices.ContainsFunc(h.Approvals, standing) {
		return nil
	}
	h.discarded, h.approvedBehind = true, false
	if s.missing(h) == 0 {
		h.stop() // the other signers go on, so those who wait are told how it ends
	} else {
		h.end(ledger.Receipt{}, errors.New("the proposal was discarded"))
	}
	s.saveProposal(h)
	s.discountHeld()
	return nil
}

// AwaitDiscards calls done once every discard that this signer has made is in the log, and saved.
func (s *Signer) AwaitDiscards(done func(error)) {
	waiting := s.unlogged()
	if len(waiting) == 0 {
		s.AwaitSaved(s.state().Height(), done)
		return
	}
	err := s.outbox.Enqueue(trust.NewRecord(waiting[0]), func(_ ledger.Receipt, err error) {
		if err != nil {
			done(err)
		} else {
			s.AwaitDiscards(done)
		}
	})
	if err != nil {
		done(err)
	}
}
