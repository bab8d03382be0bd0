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

// A revocation does not say whether it keeps tokens. Where another signer will need to know,
// the one that took the command says so in the log, by marks among the withdrawn keys.

// closesMark says that a proposed revocation closes the depots that it empties.
func closesMark(batch []trust.Target) trust.PublicKey {
	return trust.PublicKey(trust.HashOf("revocation closes depots", codec.Func(func(c *codec.Coder) { codec.List(c, &batch, trust.MaxItems) })))
}

// keepsMark says that a machine's revocation keeps its depot's tokens. It lapses when the depot is next closed.
func (book *tokenBook) keepsMark(k *trust.Credential) trust.PublicKey {
	target, closures := k.Target(), book.closures(k.Depot)
	return trust.PublicKey(trust.HashOf("revocation keeps tokens", codec.Func(func(c *codec.Coder) {
		target.Code(c)
		codec.Uint(c, &closures)
	})))
}

func (book *tokenBook) marked(mark trust.PublicKey) bool {
	return book.ledger.Directory().Token(mark).Withdrawn
}

// declareKept goes before a revocation that keeps tokens, so the log never has that without this.
func (s *Signer) declareKept(targets []trust.Target) {
	emptied := map[string]bool{}
	for _, depot := range s.DepotsEmptiedBy(targets) {
		emptied[trust.FoldName(depot)] = true
	}
	var marks []trust.PublicKey
	for _, m := range s.machinesOf(targets) {
		if m.Credential != nil && emptied[trust.FoldName(m.Depot)] {
			marks = append(marks, s.keepsMark(m.Credential))
		}
	}
	enqueueAll(s.outbox, slices.DeleteFunc(marks, s.marked), withdrawal, func(ledger.Receipt, error) {})
}

// undeclared returns the marks that the log lacks for the open proposals to revoke some machines.
func (s *Signer) undeclared(targets []trust.Target) (marks []trust.PublicKey) {
	meant := map[trust.Target]bool{}
	for _, t := range targets {
		meant[s.asLogged(t)] = true
	}
	isOther := func(t trust.Target) bool { return !meant[s.asLogged(t)] && s.stillIn(t) }
	for _, h := range s.proposals {
		if h.discarded || h.Kind == proposal.KindChange {
			continue
		}
		for _, batch := range h.Targets() {
			if mark := closesMark(batch); !slices.ContainsFunc(batch, isOther) && !s.marked(mark) {
				marks = append(marks, mark)
			}
		}
	}
	return marks
}

// adoptClosings takes on the declared revocations that have been sealed since it last looked, since their proposer
// may be away. Every signer does, and all reach for the same numbered mark, so a depot is closed once.
func (s *Signer) adoptClosings() {
	head, seen := s.state(), s.departures.adopted
	if s.departures.adopted = head; seen != nil && goneBy(head) <= goneBy(seen) {
		return
	}
	after := head.Height() - min(head.Height(), graceBlocks)
	if seen != nil {
		after = max(after, seen.Height())
	}
	c := &closing{adopted: true}
	s.walkToHead(after, func(_ uint64, e *trust.Entry) {
		if u := &e.Update; u.Kind == trust.KindRevoke && len(u.Approvals) > 0 && s.marked(closesMark(u.Targets)) {
			// The log also holds what it has refused, and one signer can send any amount of that.
			for i, o := range e.Outcomes {
				if o.Refusal == 0 {
					c.going = append(c.going, u.Targets[i])
				}
			}
		}
	})
	if len(c.going) > 0 {
		s.resumeClosing(c)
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
