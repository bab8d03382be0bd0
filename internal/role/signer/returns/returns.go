// Package returns gives signers their spent tickets back, at the rate that approvers have set.
//
// No rule of the log reads a clock. So each voter times the interval on its own monotonic clock, from when it first saw the
// return owed, and then mails its vote to the others. Any signer that has a quorum's votes submits the return. A restart
// begins the interval again, so no clock that is set forward, and no number of restarts, brings a ticket back early.
package returns

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// repeatEvery is the pause before a vote is mailed again.
const repeatEvery = 10 * time.Second

// A Voter is one signer's part in every signer's returns.
type Voter struct {
	view   *view.View
	mail   *mail.Office
	outbox *outbox.Outbox
	key    trust.PrivateKey

	owed  map[trust.SignerID]*debt
	timer node.Timer
}

// A debt is the next return that a signer is owed.
type debt struct {
	trust.TicketReturn
	// since is the uptime at which it was first seen, and nextMail that before which the vote is not mailed again.
	since, nextMail time.Duration
	votes           map[trust.SignerID]trust.Signature
	sending         *outbox.Submission
}

// New returns a Voter that signs with the sealing key.
func New(v *view.View, office *mail.Office, out *outbox.Outbox, key trust.PrivateKey) *Voter {
	return &Voter{view: v, mail: office, outbox: out, key: key, owed: map[trust.SignerID]*debt{}}
}

// Review follows each new head and each removal, and the start of voting.
func (r *Voter) Review() {
	summary, now := &r.view.Head().Summary, r.view.Env.Uptime()
	for id := range trust.SignerID(len(summary.Authority.Signers)) {
		next, owed := summary.NextReturn(id)
		owed = owed && !r.view.Denials().Frozen(id)
		d := r.owed[id]
		if owed && d != nil && d.TicketReturn == next {
			continue
		}
		since := now
		if d != nil {
			d.sending.Cancel()
			delete(r.owed, id)
			if d.Returns == next.Returns { // a new epoch needs new votes, and no new wait
				since = d.since
			}
		}
		if owed {
			r.owed[id] = &debt{TicketReturn: next, since: since, votes: map[trust.SignerID]trust.Signature{}}
		}
	}
	r.voteOnDue()
}

// voteOnDue also sets the timer for the next vote.
func (r *Voter) voteOnDue() {
	if r.timer != nil {
		r.timer.Stop()
	}
	own, err := r.view.ID()
	if len(r.owed) == 0 || err != nil || !r.view.Ready() {
		return
	}
	head, now := r.view.Head(), r.view.Env.Uptime()
	interval, _ := head.Summary.ReturnInterval()
	pause := max(interval, repeatEvery)
	for _, id := range slices.Sorted(maps.Keys(r.owed)) {
		d := r.owed[id]
		if max(d.since+interval, d.nextMail) <= now {
			vote := &wire.ReturnVote{Return: d.TicketReturn, Signature: r.key.Sign(d.Statement(head.Network))}
			d.nextMail = now + repeatEvery
			r.mail.Broadcast(vote)
			r.count(d, own, vote.Signature)
		}
		pause = min(pause, max(d.since+interval, d.nextMail)-now)
	}
	r.timer = r.view.Env.After(pause, r.voteOnDue)
}

// Receive takes another signer's vote.
func (r *Voter) Receive(sender trust.SignerID, m *wire.ReturnVote) {
	d, head := r.owed[m.Return.Signer], r.view.Head()
	if d == nil || d.TicketReturn != m.Return || d.sending != nil || d.votes[sender] == m.Signature {
		return
	}
	if head.Authority().CheckVote(r.view.Verifier, d.Statement(head.Network), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		r.count(d, sender, m.Signature)
	}
}

func (r *Voter) count(d *debt, voter trust.SignerID, signature trust.Signature) {
	authority := r.view.Head().Authority()
	if authority.Weight(voter) == 0 || d.sending != nil {
		return
	}
	d.votes[voter] = signature
	var votes []trust.Vote
	weight := 0
	for id, signature := range d.votes {
		votes, weight = append(votes, trust.Vote{Signer: id, Signature: signature}), weight+authority.Weight(id)
	}
	if weight >= authority.Quorum() {
		slices.SortFunc(votes, func(a, b trust.Vote) int { return cmp.Compare(a.Signer, b.Signer) })
		d.sending = r.outbox.Submit(trust.NewReturn(d.TicketReturn, votes))
	}
}
