package signer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Status is a signer's account of itself.
type Status struct {
	// ID and Name are set if the head knows the signer's key, and Current unless
	// it has removed it.
	ID      trust.SignerID
	Name    string
	Current bool
	Head    trust.Head
	Epoch   uint32
	// Ready is set once the signer has caught up, and so votes and admits.
	// Otherwise Waiting says for what.
	Ready   bool
	Waiting string
	// Unsealable says why a change made here cannot be sealed and acknowledged now. The signer is healthy if it is empty.
	Unsealable string
	// Listening says that the wait ends by itself within seconds.
	Listening bool
	// Round is the round of sealing that it is in.
	Round uint64
	// Replicas counts the open links, of Coordinators that it dials.
	Replicas, Coordinators int
	// Override is the replicas that it uses in place of the log's.
	Override []trust.Coordinator
	// Leaderless says that it reaches no replica that has a leader.
	Leaderless bool
	// ClockSkew is how far its clock is ahead of the network's.
	ClockSkew time.Duration
	// Heard lists the current signers that lately proved to be running and can vote, this one included.
	// Unable lists those that run and cannot.
	Heard, Unable []trust.SignerID
	// Starting lists those that wait for machines before they vote.
	Starting []trust.SignerID
	// Budget is the machines that it may still revoke alone, by the log and by the denials that it has signed.
	Budget int
	// Stopped is set while it vouches for nobody because its removal is proposed.
	Stopped bool
	// Unsealed counts its updates under way, and Applicants the machines waiting to be admitted.
	Unsealed, Applicants int
	// Problem says why the first unsealed update is not sealed yet.
	Problem   string
	Proposals int
	// Denials counts those in force.
	Denials int
	LockOff bool
	Stale   bool
	Fork    *trust.Fork
	// Alarms name the machines that are in, or out, against an operator's order, and the signers that need a refill.
	Alarms []string
	// Releases holds those of the servers that it has heard, by link key.
	Releases map[trust.PublicKey]wire.Release
	// Unswitched says which servers are still old. It is empty after the switch.
	Unswitched string
}

// Status is cheap enough to call often.
func (s *Signer) Status() Status {
	state := s.state()
	status := Status{
		Head: state.Head(), Epoch: state.Authority().Epoch,
		Ready: s.sealer.Abreast(), Waiting: s.sealer.WaitingFor(), Listening: s.startup.VotesSoon(), Round: s.sealer.Standing().Opening.Round,
		Replicas: len(s.client.Links()), Coordinators: len(s.coordinators()), Override: s.override.Replicas, Leaderless: s.health.Leaderless(), ClockSkew: s.clock.Skew(),
		Unsealable: s.health.Unsealable(len(s.coordinators())), Starting: s.startup.Starters(),
		Applicants: s.desk.Applicants(),
		Denials:    s.Denials().InForce(), LockOff: s.Denials().LockOff(), Stale: s.feed.Stale(), Fork: s.feed.Fork(),
	}
	status.Heard, status.Unable = s.health.Voters()
	status.Releases, status.Alarms = s.rollout.Releases(), slices.Concat(s.doubts.Alarms(), s.approver.Alarms(), s.revoker.Alarms(), s.book.Alarms(), hoardAlarms(&state.Summary))
	status.Unswitched = s.rollout.Progress()
	if id, found := state.Authority().Find(s.cfg.Signing.Public()); found {
		status.ID, status.Name, status.Current = id, state.Authority().Signers[id].Name, state.Authority().Active(id) != nil && !s.view.Dismissed()
		if s.startup.Announced() {
			status.Starting = append(status.Starting, id)
		}
		status.Budget, status.Stopped = s.revoker.Budget(), status.Current && s.approver.MayVouch() != nil
	}
	if open := s.revoker.Unsealed(); open > 0 && status.Current {
		status.Unsealed, status.Problem = open, cmp.Or(status.Unsealable, "the leader has yet to seal its denials")
	}
	for stream := range trust.Sequences {
		status.Unsealed += len(s.outbox.Unsealed(stream))
		if err := s.outbox.Problem(stream); err != nil {
			status.Problem = err.Error()
		}
	}
	status.Problem = cmp.Or(status.Problem, s.approver.Problem())
	if s.sealer.VoidedRecovery() != nil {
		status.Problem = "another change has voided the approved recovery, so it admits nobody until that is approved again: run `meshlock recover`"
	}
	status.Proposals = len(s.shelf.Listed())
	return status
}

// MayLack says why the signer may lack blocks, if it has cause to think so.
func (s *Signer) MayLack() string {
	if why := s.sealer.WaitingFor(); why != "" || !s.startup.Outranked() {
		return why
	}
	return fmt.Sprintf("height %d is sealed", s.startup.HighestSealed())
}
