package signer

import (
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// announceRevocations spreads those of the targets that still await their seal,
// and reports whether notices now block them all. They do not if the signer's
// notices are void.
func (s *Signer) announceRevocations(id trust.SignerID, targets []trust.Target) (blocked bool) {
	pending := s.loneJobs()
	var noticed []*job
	blocked = true
	for _, target := range targets {
		j := pending[target]
		if j == nil {
			continue
		}
		err := s.announce(s.Notices().Revocation(s.state().Network, id, s.cfg.Signing, target, s.env.Now().UnixMilli()))
		if err != nil || !slices.Contains(s.Notices().Blocked(s.state(), id), target) {
			s.env.Log().Error("a revocation is not sealed yet, and this signer's notice of it has no effect", "machine", target.Identity, "error", err)
			blocked = false
			continue
		}
		s.env.Log().Warn("a revocation is not sealed yet, and is spread as a notice", "machine", target.Identity)
		noticed = append(noticed, j)
	}
	// Any sooner, and an old pardon of a later target would end the job.
	for _, j := range noticed {
		j.noticed = true
	}
	return blocked
}

// adoptOwnNotices submits the revocations behind the signer's own notices. They
// come back from its disk after a crash, or from others after a lost disk.
func (s *Signer) adoptOwnNotices() {
	id, err := s.id()
	if err != nil {
		return
	}
	s.keepWithinBudget(id)
	pending := s.loneJobs()
	for _, target := range s.Notices().Blocked(s.state(), id) {
		if pending[target] != nil || !s.stillIn(target) {
			continue
		}
		if j, err := s.enqueue(trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{target}}, nil); err == nil {
			j.noticed = true
		}
	}
	s.number(trust.SequenceControl, id)
}

// keepWithinBudget ends the newest revocations if the signer had forgotten what it
// spent. Sealing one would take the place of a notice in force. The caller numbers the rest.
func (s *Signer) keepWithinBudget(id trust.SignerID) {
	q, blocked := &s.sequences[trust.SequenceControl], s.Notices().Blocked(s.state(), id)
	if len(blocked) == 0 {
		return
	}
	for _, j := range slices.Backward(slices.Clone(q.jobs)) {
		unblocked := s.loneJobs()
		for _, target := range blocked {
			delete(unblocked, target)
		}
		if len(blocked)+len(unblocked) <= s.state().Budget(id) {
			return
		}
		if slices.ContainsFunc(j.update.Targets, func(t trust.Target) bool { return unblocked[t] == j }) {
			s.endRevocation(j, trust.ErrBudgetSpent)
		}
	}
}

// endRevocation gives a job up. Those of its machines that have notices are adopted again.
func (s *Signer) endRevocation(j *job, err error) {
	s.sequences[trust.SequenceControl].remove(j)
	s.env.Post(func() {
		s.adoptOwnNotices()
		tell(j.waiters, ledger.Receipt{}, err)
	})
}

// dropPardoned stops submitting revocations whose notices were pardoned. One that
// is asked for after the pardon stands. The caller numbers the rest.
func (s *Signer) dropPardoned() {
	id, err := s.id()
	if err != nil {
		return
	}
	for _, n := range s.Notices().All() {
		if n.Kind != trust.NoticePardon || n.Signer != id {
			continue
		}
		_, renewed := s.Notices().Round(trust.NoticeRevoke, id, n.Targets[0])
		if j := s.loneJobs()[n.Targets[0]]; j != nil && j.noticed && !renewed {
			s.endRevocation(j, ErrPardoned)
		}
	}
}

// blocker returns a signer that has a notice against all of the targets, and their
// last round. A retired one comes first, or its heir would take the notice over again.
// Round 0 is not mixed with others, since older nodes read only its pardon.
func (s *Signer) blocker(targets []trust.Target) (trust.SignerID, uint32, error) {
	issuers := s.Notices().Issuers()
	retired := slices.DeleteFunc(slices.Clone(issuers), func(id trust.SignerID) bool { return s.state().Authority().Active(id) != nil })
	for _, id := range slices.Concat(retired, issuers) {
		last, first, all := uint32(0), false, true
		for _, target := range targets {
			round, held := s.Notices().Round(trust.NoticeRevoke, id, target)
			last, first, all = max(last, round), first || round == 0, all && held
		}
		if all && last == trust.LastRound {
			return 0, 0, errLastRound
		}
		if all && first && last > 0 {
			return 0, 0, errors.New("only some of those machines were pardoned before: pardon them separately")
		}
		if all {
			return id, last, nil
		}
	}
	return 0, 0, errors.New("no one signer has a notice against each of those machines")
}
