package signer

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

const (
	maxJobs = 4096
	// window is the updates of one sequence that are with the coordinator at once.
	window = 64
	// retryDelay follows an answer that the ledger has yet to bear out.
	retryDelay = 250 * time.Millisecond
)

// An outbox submits the signer's own updates until its log holds them.
type outbox struct {
	*sealer
	sequences [trust.Sequences]sequence
	receipts  receipts
}

// A sequence holds the signer's unsealed updates of one numbered stream.
//
// Nothing of it is on disk. Numbers are counted from the sealed head, and
// whenever that head shows a number taken by something else, such as an update
// sent before a crash or one that an old disk has forgotten, the rest are
// numbered and signed again. So no disk can leave the sequence stuck.
type sequence struct{ jobs []*job }

// A job is one update, until the ledger shows it under any number.
type job struct {
	update  trust.Update
	content trust.Hash     // of the update without its number
	next    trust.Position // where it leaves the sequence; zero until it is numbered
	sending *submission
	waiters []func(ledger.Receipt, error)
}

func contentOf(u trust.Update) trust.Hash {
	u.Signer, u.After, u.Signature = 0, trust.Position{}, trust.Signature{}
	return u.Hash()
}

// enqueue adds an unsigned update, unless the same one is already waiting. done
// may be nil.
func (o *outbox) enqueue(u trust.Update, done func(ledger.Receipt, error)) (*job, error) {
	id, err := o.id()
	if err != nil {
		return nil, err
	}
	stream, _ := u.Kind.Sequence()
	q, content := &o.sequences[stream], contentOf(u)
	j := q.find(content)
	if j == nil {
		if len(q.jobs) >= maxJobs {
			return nil, ErrBusy
		}
		j = &job{update: u, content: content}
		q.jobs = append(q.jobs, j)
		o.number(stream, id)
	}
	if done != nil {
		j.waiters = retry.Add(j.waiters, done)
	}
	return j, nil
}

func (q *sequence) find(content trust.Hash) *job {
	if i := slices.IndexFunc(q.jobs, func(j *job) bool { return j.content == content }); i >= 0 {
		return q.jobs[i]
	}
	return nil
}

// remove takes a job out. The caller numbers the rest.
func (q *sequence) remove(j *job) {
	j.sending.cancel()
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == j })
}

// number chains the first jobs to the sealed head, and sends those that changed.
func (o *outbox) number(stream trust.Sequence, id trust.SignerID) {
	if stream == trust.SequenceControl && !o.voter.Ready() {
		return // an old disk might spend the budget that a forgotten denial needs
	}
	state, jobs := o.state(), o.sequences[stream].jobs
	after := state.Summary.Tallies[id].Sequences[stream]
	for _, j := range jobs[:min(len(jobs), window)] {
		if j.sending == nil || j.update.After != after {
			j.update.Sign(state.Network, id, after, o.cfg.Signing)
			j.next = j.update.Position()
			j.sending.cancel()
			j.sending = o.submit(j.update)
		}
		after = j.next
	}
}

// settleSequences reports the outcomes that takeSealed gave, and renumbers the other jobs.
func (s *Signer) settleSequences(outcomes []func()) {
	if len(outcomes)+len(s.sequences[trust.SequenceVouch].jobs)+len(s.sequences[trust.SequenceControl].jobs) == 0 {
		return
	}
	// Waiters may add jobs, so they are told once the sequences are in order.
	id, err := s.id()
	if err == nil {
		s.dropNeedless(id)
	}
	for stream := range trust.Sequences {
		if err == nil {
			s.number(stream, id)
			continue
		}
		for _, j := range slices.Clone(s.sequences[stream].jobs) {
			s.sequences[stream].remove(j)
			outcomes = append(outcomes, func() { retry.Tell(j.waiters, ledger.Receipt{}, err) })
		}
	}
	for _, report := range outcomes {
		report()
	}
}

func (o *outbox) takeSealed(applied []trust.Applied) (outcomes []func()) {
	own, _ := o.state().Authority().Find(o.cfg.Signing.Public())
	var forgotten []trust.Record
	for i := range applied {
		block := &applied[i]
		for e := range block.Entries {
			entry := &block.Entries[e]
			stream, sequenced := entry.Update.Kind.Sequence()
			if !sequenced || entry.Update.Signer != own {
				continue
			}
			if j := o.sequences[stream].find(contentOf(entry.Update)); j != nil {
				o.sequences[stream].remove(j)
				receipt := ledger.Receipt{Update: entry.Update.Hash(), Head: trust.Head{Height: block.Header.Height, Hash: block.Hash}, Outcomes: entry.Outcomes}
				outcomes = append(outcomes, func() { retry.Tell(j.waiters, receipt, nil) })
			} else if entry.Update.Record != nil {
				forgotten = append(forgotten, entry.Update.Record)
			}
		}
	}
	for _, record := range forgotten {
		q := &o.sequences[trust.SequenceVouch]
		for _, j := range slices.DeleteFunc(slices.Clone(q.jobs), func(j *job) bool { return !compete(record, j.update.Record) }) {
			q.remove(j)
			outcomes = append(outcomes, func() { retry.Tell(j.waiters, ledger.Receipt{}, retry.ErrOvertaken) })
		}
	}
	return outcomes
}

// compete reports whether two records draw on a limit that the log does not check: a permit's day, or its label.
func compete(sealed, waiting trust.Record) bool {
	switch a := sealed.(type) {
	case *trust.TokenBatch:
		b, same := waiting.(*trust.TokenBatch)
		return same && a.Permit == b.Permit && a.Permit != trust.PublicKey{}
	case *trust.Permit:
		b, same := waiting.(*trust.Permit)
		return same && a.Label == b.Label
	}
	return false
}

// A submission puts one signed update to the replicas until it is cancelled.
// Their answers end nothing: a receipt is only a quick way to get the block,
// and a refusal is not proof.
type submission struct {
	call      *client.Call
	refusal   error // the replicas' last
	cancelled bool
}

func (o *outbox) submit(u trust.Update) *submission {
	sub := new(submission)
	var send func()
	send = func() {
		if sub.cancelled {
			return
		}
		sub.call = o.client.Submit(&u, func(receipt client.Receipt, err error) {
			wait := retryDelay
			if sub.refusal = err; err == nil {
				o.receipts.note(receipt.Head.Height)
				o.adoptChecked(receipt.Blocks)
				_ = o.feed.Offer(receipt.Blocks) // if they are ahead of the head, the feed fills the gap
				// Each repeat would bring the block again, on the line that the feed needs for that.
				if receipt.Head.Height > o.feed.State().Height() {
					wait = fetch.Limit
				}
			}
			if !sub.cancelled {
				o.env.After(wait, send)
			}
		})
	}
	send()
	return sub
}

// cancel may be called on nil. What was sent may still be sealed.
func (sub *submission) cancel() {
	if sub != nil {
		sub.cancelled = true
		sub.call.Cancel()
	}
}

// problem says why the update has not been sealed. It may be called on nil.
func (sub *submission) problem() error {
	if sub == nil {
		return ErrBehind
	}
	if sub.refusal != nil {
		return sub.refusal
	}
	return sub.call.Problem()
}

// enqueueAll spreads items over as many updates as they need. done gets the
// last one's receipt with the outcomes of them all, or the first error.
func enqueueAll[T any](o *outbox, items []T, build func([]T) trust.Update, done func(ledger.Receipt, error)) {
	var outcomes []trust.Outcome
	failed := false
	sealed := func(receipt ledger.Receipt, err error) {
		outcomes = append(outcomes, receipt.Outcomes...)
		if !failed && (err != nil || len(outcomes) == len(items)) {
			failed, receipt.Outcomes = err != nil, outcomes
			done(receipt, err)
		}
	}
	for chunk := range slices.Chunk(items, trust.MaxItems) {
		if _, err := o.enqueue(build(chunk), sealed); err != nil {
			sealed(ledger.Receipt{}, err)
			return
		}
	}
}
