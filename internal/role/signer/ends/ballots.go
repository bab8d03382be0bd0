package ends

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

const (
	// The signers take turns of turnTime to ask for ballots, so that one update is usually enough.
	turnTime = 500 * time.Millisecond
	// ballotWait is how long a signer waits for more ballots, once they end some of its machines but not all.
	ballotWait = turnTime / 2
)

// ballots asks the other signers about the machines that this one finds due, and answers them.
// A ballot says only what its voter believes, so it matters little who has asked for it.
type ballots struct {
	view   *view.View
	mail   *mail.Office
	outbox *outbox.Outbox
	key    trust.PrivateKey
	judge  judge

	// asked is the last period in which the signer has asked, and open has its last question of each cause.
	asked int64
	open  [trust.Causes]*question
}

type question struct {
	*trust.Ending
	cast    []trust.Ballot
	sending *outbox.Submission
}

// review asks in the signer's turn, and returns the time until it should look again.
func (b *ballots) review(now time.Time, t turn) time.Duration {
	every := turnTime * time.Duration(max(t.of, 4))
	period, left := t.in(now, every, every)
	mayAsk, next := period != b.asked && every-left < turnTime, longestSleep
	for cause := range trust.Causes {
		slots, wait := b.judge.due(cause)
		if q := b.open[cause]; q != nil && (mayAsk || len(slots) == 0) {
			q.sending.Cancel()
			b.open[cause] = nil
		}
		if next = min(next, wait); len(slots) == 0 {
			continue
		}
		if next = min(next, left); mayAsk {
			b.asked = period
			b.ask(b.view.Head().NewEnding(cause, slots[:min(len(slots), trust.MaxItems)]))
		}
	}
	return next
}

func (b *ballots) ask(e *trust.Ending) {
	b.open[e.Cause] = &question{Ending: e}
	b.mail.Broadcast(&wire.AskBallot{Ending: *e})
	if own, votes := b.fill(e); votes {
		b.count(b.open[e.Cause], own)
	}
}

// fill returns the signer's ballot, if that is for any end.
func (b *ballots) fill(e *trust.Ending) (_ trust.Ballot, votes bool) {
	head := b.view.Head()
	id, err := b.view.ID()
	if err != nil || !b.view.Ready() || head.Authority().Weight(id) == 0 {
		return trust.Ballot{}, false
	}
	due := b.judge.recall(e.Cause)
	ballot := e.NewBallot(id, func(item int) bool {
		_, found := slices.BinarySearch(due, e.Machines[item].Slot)
		return found && head.MayEnd(e, item)
	})
	if !slices.ContainsFunc(ballot.Ends, func(bits byte) bool { return bits != 0 }) {
		return ballot, false
	}
	ballot.Signature = b.key.Sign(e.Statement(head.Network, &head.Summary, &ballot))
	return ballot, true
}

// Answer mails the signer's ballot to another that has asked.
func (w *Watch) Answer(via node.Link, to trust.PublicKey, m *wire.AskBallot) {
	if ballot, votes := w.ballots.fill(&m.Ending); votes {
		w.ballots.mail.Send(via, to, &wire.CastBallot{Cause: m.Cause, Ballot: ballot})
	}
}

// Count takes another signer's ballot.
func (w *Watch) Count(m *wire.CastBallot) {
	q, head := w.ballots.open[m.Cause], w.view.Head()
	if q == nil || q.sending != nil || slices.ContainsFunc(q.cast, func(b trust.Ballot) bool { return b.Signer == m.Ballot.Signer }) {
		return
	}
	if head.Authority().CheckVote(w.view.Verifier, q.Statement(head.Network, &head.Summary, &m.Ballot), m.Ballot.Vote) == nil {
		w.ballots.count(q, m.Ballot)
	}
}

func (b *ballots) count(q *question, ballot trust.Ballot) {
	q.cast = append(q.cast, ballot)
	slices.SortFunc(q.cast, func(x, y trust.Ballot) int { return cmp.Compare(x.Signer, y.Signer) })
	carried := 0
	for item := range q.Machines {
		if b.view.Head().Authority().Carried(q.cast, item) {
			carried++
		}
	}
	submit := func() {
		if b.open[q.Cause] == q && q.sending == nil {
			q.sending = b.outbox.Submit(trust.NewEnd(q.Ending, q.cast))
		}
	}
	if carried == len(q.Machines) {
		submit()
	} else if carried > 0 {
		b.view.Env.After(ballotWait, submit)
	}
}
