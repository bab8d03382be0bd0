package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// A signer seals its own single-signer denials and anyone's approved ones. It works from the denials that
// its feed holds, so it does the same for those that come back after a crash or a lost disk.

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	return s.feed.Deny(&trust.Denial{Kind: trust.DenyDisable, Secret: secret})
}

// Inherit takes the denials of the process's last signer, which may be nil, and what ends tokens with them. Its disk may have taken none of it.
func (s *Signer) Inherit(last *Signer) {
	if last == nil {
		return
	}
	s.book.Inherit(last.book)
	for _, d := range last.Denials().Open() {
		_ = s.feed.Deny(d) // one that a lower head cannot judge is on other nodes too
	}
}

// dateDenials signs again those of its own that 0.6.0 left in force, since no node takes them as they are.
// Their epoch is unknown, and every start must give the same bytes.
func (s *Signer) dateDenials() error {
	s.dateNotices()
	id, err := s.id()
	for _, d := range s.Denials().All() {
		if err == nil && d.Kind == trust.DenyUndated && d.Signer == id && s.Denials().Enforces(d.ID()) {
			if err := s.feed.Deny(trust.NewDenial(s.state().Network, id, s.cfg.Signing, d.Targets[0], d.Issued)); err != nil {
				return err
			}
		}
	}
	return nil
}

// denied follows a new denial. Nothing here comes before its way onto the links.
func (s *Signer) denied(d *trust.Denial) {
	switch id, _ := s.id(); {
	case d.Kind == trust.DenySingleSigner && d.Signer == id:
		s.sealOwnSoon()
	case d.Kind == trust.DenyApproved:
		s.standByToSeal(d)
	}
	// It may hold back a change, or end what did.
	if len(s.Denials().Removals()) > 0 || slices.ContainsFunc(s.proposals, func(h *held) bool { return h.started && h.Change != nil }) {
		s.env.Post(s.settleProposals)
	}
}

// sealDenials takes up all that are open.
func (s *Signer) sealDenials() {
	s.sealOwn()
	for _, d := range s.Denials().All() {
		switch d.Kind {
		case trust.DenyApproved:
			s.standByToSeal(d)
		case trust.DenyCarried:
			if s.noticesAreCurrent() {
				s.approveDenied(d, d.Targets) // not alone, even for a notice of its own: it may have missed the pardon
			} else {
				s.discardWhatEndsNotices()
			}
		}
	}
}

// discardWhatEndsNotices takes back the approvals that endsNotice would refuse, and that the signer gave before the upgrade.
func (s *Signer) discardWhatEndsNotices() {
	own, err := s.id()
	for _, h := range slices.Clone(s.proposals) {
		if err == nil && h.Kind == proposal.KindChange && !h.discarded && h.approvedBy(own) && !h.EndsWait() && s.endsNotice(h) != nil {
			s.env.Log().Warn("discarded a proposal that would end a notice from before the upgrade; propose it again", "proposal", h.ID(), "error", s.Discard(h.copy()))
		}
	}
}

// noticesAreCurrent reports whether the log still stands where the notices of 0.5.0 were stored. A store that is
// behind, or from a backup, may be older than their pardon, and so may those of enough others to revoke.
func (s *Signer) noticesAreCurrent() bool {
	row, err := s.disk.Get([]byte(noticesKey))
	return err == nil && bytes.Equal(row, binary.AppendUvarint(nil, s.state().Height()))
}

func (s *Signer) dateNotices() {
	carried := slices.ContainsFunc(s.Denials().All(), func(d *trust.Denial) bool { return d.Kind == trust.DenyCarried })
	if _, err := s.disk.Get([]byte(noticesKey)); carried && (errors.Is(err, kv.ErrNotFound) || s.cfg.Past.Restored) {
		height := s.state().Height()
		if s.cfg.Past.Restored || len(s.cfg.Past.Replicas) > 0 { // its directory has seen a later store
			height = math.MaxUint64
		}
		var batch kv.Batch
		batch.Set([]byte(noticesKey), binary.AppendUvarint(nil, height))
		s.disk.Put(&batch)
	}
}

func (s *Signer) sealOwnSoon() {
	if !s.sealingOwn {
		s.sealingOwn = true
		s.env.Post(s.sealOwn)
	}
}

func (s *Signer) sealOwn() {
	s.sealingOwn = false
	id, err := s.id()
	if err != nil {
		return
	}
	s.dropNeedless(id)
	pending := s.singleSignerJobs()
	blocked, _ := s.Denials().SingleSigner(id)
	for _, target := range blocked {
		if target = s.asLogged(target); pending[target] == nil && s.ledger.Directory().Target(target) != nil {
			_, _ = s.sealSingleSigner([]trust.Target{target}) // or after the next block
		}
	}
	s.number(trust.SequenceControl, id)
}

// dropNeedless gives up approved revocations that another signer has sealed, and single-signer ones that
// turn out to be beyond the budget: sealing those would displace a denial in force. The caller numbers the rest.
func (s *Signer) dropNeedless(id trust.SignerID) {
	q := &s.sequences[trust.SequenceControl]
	_, beyond := s.Denials().SingleSigner(id)
	beyond = retargeted(beyond, s.asLogged)
	for _, j := range slices.Clone(q.jobs) {
		s.retarget(j)
		switch u := &j.update; {
		case len(u.Approvals) > 0 && !slices.ContainsFunc(u.Targets, s.stillIn):
			q.remove(j)
		case len(u.Approvals) == 0 && slices.ContainsFunc(u.Targets, func(t trust.Target) bool { return slices.Contains(beyond, s.asLogged(t)) }):
			q.remove(j)
			s.sealOwnSoon() // its other machines
			s.env.Post(func() { tell(j.waiters, ledger.Receipt{}, trust.ErrBudgetSpent) })
		}
	}
}

func retargeted(targets []trust.Target, as func(trust.Target) trust.Target) []trust.Target {
	targets = slices.Clone(targets)
	for i := range targets {
		targets[i] = as(targets[i])
	}
	return targets
}

// retarget has a single-signer revocation signed again if the log would no longer know its machines.
func (o *outbox) retarget(j *job) {
	if len(j.update.Approvals) == 0 && slices.ContainsFunc(j.update.Targets, func(t trust.Target) bool { return o.sealable(t) != t }) {
		j.sending.cancel()
		j.update.Targets, j.sending = retargeted(j.update.Targets, o.sealable), nil
		j.content = contentOf(j.update)
	}
}

// approveAgain is retarget for an approved denial, which takes a new round of approvals.
func (s *Signer) approveAgain(d *trust.Denial) {
	unsealable := slices.DeleteFunc(slices.Clone(d.Targets), func(t trust.Target) bool { return s.sealable(t) == t })
	if len(unsealable) > 0 && s.sound() {
		s.approveDenied(d, unsealable)
	}
}

// standByToSeal leaves an approved denial to its sender, and then to its approvers in turn.
func (s *Signer) standByToSeal(d *trust.Denial) {
	approvers := make([]trust.SignerID, len(d.Approvals))
	for i, vote := range d.Approvals {
		approvers[i] = vote.Signer
	}
	s.env.After(s.turn(approvers), func() {
		if s.approveAgain(d); s.Denials().Enforces(d.ID()) {
			if err := s.sealApproved(d); err != nil {
				s.env.Log().Warn("cannot submit an approved revocation", "error", err)
			}
		}
	})
}

// turn is how long this signer leaves something approved to others.
func (b *base) turn(approvers []trust.SignerID) time.Duration {
	id, _ := b.id()
	turn := slices.Index(approvers, id)
	if turn < 0 {
		turn = len(approvers) + int(id)
	}
	return time.Duration(1+turn) * standByStep
}

func (s *Signer) sealSingleSigner(targets []trust.Target) (*job, error) {
	return s.enqueue(trust.Update{Kind: trust.KindRevoke, Targets: targets}, nil)
}

func (s *Signer) sealApproved(d *trust.Denial) (err error) {
	if slices.ContainsFunc(d.Targets, s.stillIn) {
		_, err = s.enqueue(trust.Update{Kind: trust.KindRevoke, Targets: d.Targets, Approvals: d.Approvals}, nil)
	}
	return err
}

// approveDenied gives this signer's word for machines that a denial blocks, and whose proof the log cannot take.
func (s *Signer) approveDenied(d *trust.Denial, targets []trust.Target) {
	if s.Denials().Enforces(d.ID()) {
		s.approveRevocation(targets, s.approveUnasked) // it stays in force meanwhile, and a discard may be for its pardon
	}
}
