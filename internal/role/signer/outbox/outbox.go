// Package outbox numbers, signs and submits a signer's updates until its own verified log holds them.
//
// It believes no replica: an update is done when a sealed block shows it, and saved when a receipt covers that block.
package outbox

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

const (
	// MaxJobs bounds the unsealed updates of one sequence.
	MaxJobs           = 4096
	maxReceiptWaiters = 20_000
	// Window is the updates of one sequence that are with the coordinator at once.
	Window = 64
	// retryDelay follows an answer that the ledger has yet to bear out.
	retryDelay = 250 * time.Millisecond
)

// An Outbox submits the signer's own updates until its log holds them.
type Outbox struct {
	env    node.Env
	view   *view.View
	client *client.Client
	key    trust.PrivateKey
	adopt  func([]trust.SealedBlock)

	sequences [trust.Sequences]sequence
	receipts  receipts
}

// New returns an Outbox that signs with the signing key. It shows adopt the blocks in each receipt, before the feed gets them.
func New(v *view.View, replicas *client.Client, key trust.PrivateKey, adopt func([]trust.SealedBlock)) *Outbox {
	return &Outbox{env: v.Env, view: v, client: replicas, key: key, adopt: adopt, receipts: receipts{awaited: map[uint64]*awaitedReceipt{}}}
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
	sending *Submission
	waiters []func(ledger.Receipt, error)
}

func contentOf(u trust.Update) trust.Hash {
	u.Signer, u.After, u.Signature, u.Hashed = 0, trust.Position{}, trust.Signature{}, false
	return u.Hash()
}

// Enqueue adds an unsigned update, unless the same one is already waiting. done
// may be nil.
func (o *Outbox) Enqueue(u trust.Update, done func(ledger.Receipt, error)) error {
	id, err := o.view.ID()
	if err != nil {
		return err
	}
	stream, _ := u.Kind.Sequence()
	q, content := &o.sequences[stream], contentOf(u)
	j := q.find(content)
	if j == nil {
		if len(q.jobs) >= MaxJobs {
			return retry.ErrBusy
		}
		j = &job{update: u, content: content}
		q.jobs = append(q.jobs, j)
		o.number(stream, id)
	}
	if done != nil {
		j.waiters = retry.Add(j.waiters, done)
	}
	return nil
}

func (q *sequence) find(content trust.Hash) *job {
	if i := slices.IndexFunc(q.jobs, func(j *job) bool { return j.content == content }); i >= 0 {
		return q.jobs[i]
	}
	return nil
}

// remove takes a job out. The caller numbers the rest.
func (q *sequence) remove(j *job) {
	j.sending.Cancel()
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == j })
}

// number chains the first jobs to the sealed head, and sends those that changed.
func (o *Outbox) number(stream trust.Sequence, id trust.SignerID) {
	if stream == trust.SequenceControl && !o.view.Ready() {
		return // an old disk would sign numbers that are taken
	}
	state, jobs := o.view.Head(), o.sequences[stream].jobs
	after := state.Summary.Tallies[id].Sequences[stream]
	for _, j := range jobs[:min(len(jobs), Window)] {
		if j.sending == nil || j.update.After != after {
			j.update.Hashed = state.Authority().HasTickets()
			j.update.Sign(state.Network, id, after, o.key)
			j.next = j.update.Position()
			j.sending.Cancel()
			j.sending = o.Submit(j.update)
		}
		after = j.next
	}
}

// Unsealed returns the updates of a sequence that the ledger does not hold yet.
func (o *Outbox) Unsealed(stream trust.Sequence) []*trust.Update {
	jobs := o.sequences[stream].jobs
	updates := make([]*trust.Update, len(jobs))
	for i, j := range jobs {
		updates[i] = &j.update
	}
	return updates
}

// Problem says why the first update of a sequence is not sealed yet. It is nil if none waits.
func (o *Outbox) Problem(stream trust.Sequence) error {
	if jobs := o.sequences[stream].jobs; len(jobs) > 0 {
		return jobs[0].sending.Problem()
	}
	return nil
}

// Drop gives up some updates of a sequence, and tells those who wait for them why. What was sent may still be sealed.
// Call Renumber or Settle afterwards.
func (o *Outbox) Drop(stream trust.Sequence, unwanted func(*trust.Update) bool, why error) {
	q := &o.sequences[stream]
	dropped := slices.DeleteFunc(slices.Clone(q.jobs), func(j *job) bool { return !unwanted(&j.update) })
	for _, j := range dropped {
		q.remove(j)
	}
	for _, j := range dropped {
		retry.Tell(j.waiters, ledger.Receipt{}, why)
	}
}

// Renumber chains the waiting updates to the head. If the signer is no longer one, it gives them all up.
func (o *Outbox) Renumber() {
	id, err := o.view.ID()
	for stream := range trust.Sequences {
		if err == nil {
			o.number(stream, id)
		} else {
			o.Drop(stream, func(*trust.Update) bool { return true }, err)
		}
	}
}

// Settle renumbers the updates, and then reports the outcomes that TakeSealed gave. Waiters may add updates, so they are told last.
func (o *Outbox) Settle(outcomes []func()) {
	o.Renumber()
	for _, report := range outcomes {
		report()
	}
}

// TakeSealed removes the updates that some new blocks hold, and returns their outcomes for Settle.
func (o *Outbox) TakeSealed(applied []trust.Applied) (outcomes []func()) {
	own, _ := o.view.Head().Authority().Find(o.view.SigningKey)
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

// EnqueueAll spreads items over as many updates as they need. done gets the
// last one's receipt with the outcomes of them all, or the first error.
func EnqueueAll[T any](o *Outbox, items []T, build func([]T) trust.Update, done func(ledger.Receipt, error)) {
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
		if err := o.Enqueue(build(chunk), sealed); err != nil {
			sealed(ledger.Receipt{}, err)
			return
		}
	}
}
