package signer

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A revocation does not say whether it keeps tokens. So whoever submits
// one says so just before it, by marks among the withdrawn keys.

// closesMark says that a revocation closes the depots that it empties.
func closesMark(batch []trust.Target) trust.PublicKey {
	return trust.PublicKey(trust.HashOf("revocation closes depots", codec.Func(func(c *codec.Coder) { codec.List(c, &batch, trust.MaxItems) })))
}

func (book *tokenBook) marked(mark trust.PublicKey) bool {
	return book.ledger.Directory().Token(mark).Withdrawn
}

// pending reports whether this signer has recorded a mark for the log. A recovery ends those from before it.
func (book *tokenBook) pending(mark trust.PublicKey) bool {
	t := book.tokens[mark]
	return t != nil && !book.EndedByRecovery(t.issuance().height)
}

func (s *Signer) inAnyDepot(targets []trust.Target) []*trust.Credential {
	return s.inDepots(targets, depotsOf(s.machinesOf(targets)))
}

// inDepots returns the credentials of those targets that are in one of some depots.
func (s *Signer) inDepots(targets []trust.Target, depots []string) (found []*trust.Credential) {
	wanted := map[string]bool{}
	for _, depot := range depots {
		wanted[trust.FoldName(depot)] = true
	}
	for _, m := range s.machinesOf(targets) {
		if m.Credential != nil && wanted[trust.FoldName(m.Depot)] {
			found = append(found, m.Credential)
		}
	}
	return found
}

// covers reports whether all of a batch's machines that are still in are among some targets.
func (s *Signer) covers(targets, batch []trust.Target) bool {
	meant := map[trust.Target]bool{}
	for _, t := range targets {
		meant[s.asLogged(t)] = true
	}
	return !slices.ContainsFunc(batch, func(t trust.Target) bool { return !meant[s.asLogged(t)] && s.stillIn(t) })
}

// declare queues the marks that the log lacks, ahead of whatever this signer submits next.
func (s *Signer) declare(marks ...trust.PublicKey) {
	for chunk := range slices.Chunk(slices.DeleteFunc(marks, s.marked), trust.MaxItems) {
		if j, err := s.enqueue(withdrawal(chunk), nil); err == nil { // otherwise the revocation fails too
			j.prefaces = true
		}
	}
}

// declareKept goes before a revocation that keeps tokens. Its marks outlast a crash, as what an earlier command said does.
// Every machine of a depot has one, since any may turn out to be the last to go.
func (s *Signer) declareKept(targets []trust.Target) {
	var turns []trust.PublicKey
	for _, h := range s.proposalsFor(targets) {
		turns = append(turns, s.takeTurns(s.untaken(&h.Proposal))...) // it comes after the commands that it knows of
		if h.Closes && s.covers(targets, slices.Concat(h.Targets()...)) {
			h.Closes = false
			s.saveProposal(h)
		}
	}
	machines := s.inAnyDepot(targets)
	s.declare(slices.Concat(turns, s.keepDenied(machines), s.recordMarks(machines, s.keepsMark))...)
}

// declareSingleSigner marks each machine by itself, since a restart seals them one by one. Only a depot
// that a plan has named is worth the update, or a machine that an earlier command has kept.
func (s *Signer) declareSingleSigner(targets []trust.Target) {
	var marks []trust.PublicKey
	for _, c := range s.closings {
		if !c.leads() {
			continue
		}
		machines := slices.DeleteFunc(s.inAnyDepot(targets), func(k *trust.Credential) bool {
			return !c.names(k.Depot) && !s.kept(k) || !s.covers(c.going, []trust.Target{k.Target()})
		})
		for _, k := range machines {
			marks = append(marks, closesMark([]trust.Target{k.Target()}))
		}
		if !c.inTurn {
			marks = append(marks, s.takeTurns(machines)...)
		}
	}
	s.declare(marks...)
}

// declareApproved stands in for a proposer that stopped before its mark was sealed.
func (s *Signer) declareApproved(batch []trust.Target) {
	isBatch := func(other []trust.Target) bool { return slices.Equal(other, batch) }
	for _, h := range s.proposals {
		if h.Closes && slices.ContainsFunc(h.Targets(), isBatch) {
			s.declare(append(s.takeTurns(s.owedTurns(&h.Proposal)), closesMark(batch))...)
		}
	}
}

// declareChange does not wait for a change's last approval, which a signer of 0.7.0 may give.
func (s *Signer) declareChange(h *held) {
	if h.Kind == proposal.KindChange && h.Closes && h.Missing() > 0 {
		for _, batch := range h.Targets() {
			s.declare(append(s.takeTurns(s.owedTurns(&h.Proposal)), closesMark(batch))...)
		}
	}
}

// undeclared returns the marks that the log lacks for the open proposals to revoke some machines. Signers of 0.7.0 do not pass Closes on.
func (s *Signer) undeclared(targets []trust.Target) (marks []trust.PublicKey) {
	for _, h := range s.proposals {
		if h.discarded || h.Kind == proposal.KindChange {
			continue
		}
		for _, batch := range h.Targets() {
			if mark := closesMark(batch); !s.marked(mark) && s.covers(targets, batch) {
				marks = append(marks, mark)
			}
		}
	}
	return marks
}

// adoptClosings takes on the declared revocations that have been sealed since it last looked, since the signer that took
// the command may be away. Every signer does, and all reach for the same numbered mark, so a depot is closed once.
func (s *Signer) adoptClosings() {
	head, seen := s.state(), s.departures.adopted
	if s.departures.adopted = head; seen != nil && goneBy(head) <= goneBy(seen) {
		return
	}
	after := head.Height() - min(head.Height(), graceBlocks)
	if seen != nil {
		after = max(after, seen.Height())
	}
	c, approved := &closing{adopted: true}, false
	s.walkToHead(after, func(_ uint64, e *trust.Entry) {
		u := &e.Update
		if u.Kind != trust.KindRevoke {
			return
		}
		whole := len(u.Approvals) > 0 && s.marked(closesMark(u.Targets))
		for i, o := range e.Outcomes {
			// The log also holds what it has refused, and one signer can send any amount of that.
			if o.Refusal == 0 && (whole || s.marked(closesMark([]trust.Target{o.Old.Target()}))) {
				c.going, approved = append(c.going, u.Targets[i]), approved || whole
			}
		}
	})
	if approved {
		s.resumeClosing(c)
	} else if len(c.going) > 0 { // its signer was running a moment ago, so as a rule no other has to
		s.beginClosing(c)
		s.env.After(s.turn(nil), func() { s.look(c) })
	}
}

// confirmClosures is ConfirmHead and then AwaitClosures.
func (s *Signer) confirmClosures(patience time.Duration, done func(error)) {
	s.ConfirmHead(patience, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.AwaitClosures(done)
	})
}

// afterClosures holds a revocation's receipt back until then, since an admission that is signed already can come between the two.
// It does not wait if the log shows that its own machines leave none owed: after a restart, the wait needs a quorum.
func (s *Signer) afterClosures(targets []trust.Target, done func(ledger.Receipt, error)) func(ledger.Receipt, error) {
	return func(receipt ledger.Receipt, err error) {
		if own, removed := s.id(); err != nil || removed != nil || s.Denials().Suspends(own) { // such a signer closes nothing
			done(receipt, err)
			return
		}
		s.env.Post(func() {
			owed := s.judgeClosing(&closing{going: targets, adopted: true}).emptied
			s.strikeClosed(owed, func([]string) {
				if len(owed) == 0 {
					done(receipt, nil)
					return
				}
				s.AwaitClosures(func(err error) { done(receipt, err) })
			})
		})
	}
}

// AwaitClosures waits for the closures that the revocations in the log call for. It comes before a
// depot's token is issued or honoured, so that a closure ends the same tokens however late it is.
func (s *Signer) AwaitClosures(done func(error)) {
	s.adoptClosings()
	s.awaitClosings(slices.Clone(s.closings), done)
}

func (s *Signer) awaitClosings(closings []*closing, done func(error)) {
	next := slices.IndexFunc(closings, func(c *closing) bool { return c.adopted && (c.busy || len(c.going) > 0 && !c.looked) })
	if next < 0 {
		done(nil)
		return
	}
	c := closings[next]
	c.waiters = addWaiter(c.waiters, func(_ Closed, err error) {
		if err != nil {
			done(err)
			return
		}
		s.awaitClosings(closings[next+1:], done)
	})
	s.look(c)
}

// DepotsOwed names the depots that would be closed if the revocation of some machines, which have gone, were repeated.
func (s *Signer) DepotsOwed(targets []trust.Target, done func([]string)) {
	owed := s.judgeClosing(&closing{early: s.DepotsEmptiedBy(targets), going: targets, repeated: true}).emptied
	s.strikeClosed(owed, func([]string) { done(slices.Sorted(maps.Keys(owed))) })
}
