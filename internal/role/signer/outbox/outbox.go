// Package outbox gets a signer's own updates into the log.
//
// A signer numbers its updates in two sequences, one for vouches and one for control, so that none can be replayed
// or reordered. An [Outbox] numbers them from the sealed head, has them signed, and puts them to the replicas until the
// signer's own ledger shows them. It believes no replica: a refusal ends nothing, and a receipt only brings the block sooner.
//
// Sealed is not yet saved. Whoever tells an operator that a change is made first waits in [Outbox.AwaitSaved].
//
// Like the signer, an Outbox is a reactor: every method must be called from the Env's callbacks.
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
	MaxJobs = 4096
	// window is the updates of one sequence that are with the coordinator at once.
	window = 64
	// retryDelay follows an answer that the ledger has yet to bear out.
	retryDelay = 250 * time.Millisecond
)

// Config is what an Outbox needs of its signer.
type Config struct {
	Client *client.Client
	// Sign gives an update its number and the signer's signature.
	Sign func(u *trust.Update, id trust.SignerID, after trust.Position)
	// Recheck says why an update may no longer be made, if so. It is asked whenever the update needs a new number,
	// since the log may have gained an update that the signer sent before a crash.
	Recheck func(u *trust.Update) error
	// AdoptChecked is offered the blocks of a receipt before the feed is, since the signer may have verified the first to vote on it.
	AdoptChecked func([]trust.SealedBlock)
}

// An Outbox submits the signer's own updates until its log holds them.
type Outbox struct {
	env  node.Env
	view *view.View
	cfg  Config

	sequences [trust.Sequences]sequence
	receipts  receipts
}

// New returns an empty Outbox.
func New(v *view.View, cfg Config) *Outbox {
	return &Outbox{env: v.Env, view: v, cfg: cfg, receipts: receipts{awaited: map[uint64]*awaitedReceipt{}}}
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
	u.Signer, u.After, u.Signature = 0, trust.Position{}, trust.Signature{}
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
		o.Number(stream, id)
	}
	if done != nil {
		j.waiters = retry.Add(j.waiters, done)
	}
	return nil
}

// Submit is Enqueue for a caller that wants every failure through done.
func (o *Outbox) Submit(u trust.Update, done func(ledger.Receipt, error)) {
	if err := o.Enqueue(u, done); err != nil {
		done(ledger.Receipt{}, err)
	}
}

// Unsealed returns the updates of one sequence that the ledger does not hold yet.
func (o *Outbox) Unsealed(stream trust.Sequence) []*trust.Update {
	jobs := o.sequences[stream].jobs
	updates := make([]*trust.Update, len(jobs))
	for i, j := range jobs {
		updates[i] = &j.update
	}
	return updates
}

// Backlog counts the unsealed updates, and if there are any says why the first of a sequence is not sealed.
func (o *Outbox) Backlog() (count int, problem error) {
	for _, q := range o.sequences {
		count += len(q.jobs)
		if len(q.jobs) > 0 {
			problem = q.jobs[0].sending.problem()
		}
	}
	return count, problem
}

// DropVouches follows a recovery, which has ended every token and permit. Those who wait for an admission ask again.
func (o *Outbox) DropVouches() {
	q := &o.sequences[trust.SequenceVouch]
	for _, j := range slices.Clone(q.jobs) {
		q.remove(j)
		retry.Tell(j.waiters, ledger.Receipt{}, retry.ErrBusy)
	}
}

// DropRevocations gives up the revocations that are needless, judging each by the targets that the log
// would now take. The caller numbers the rest.
func (o *Outbox) DropRevocations(needless func(*trust.Update) bool) {
	q := &o.sequences[trust.SequenceControl]
	for _, j := range slices.Clone(q.jobs) {
		o.retarget(j)
		if j.update.Kind == trust.KindRevoke && needless(&j.update) {
			q.remove(j)
		}
	}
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

// Number chains the first jobs to the sealed head, and sends those that changed. It gives up any that Recheck refuses.
func (o *Outbox) Number(stream trust.Sequence, id trust.SignerID) {
	if stream == trust.SequenceControl && !o.view.Ready() {
		return // an old disk might spend the budget that a forgotten denial needs
	}
	q := &o.sequences[stream]
	after := o.view.Head().Summary.Tallies[id].Sequences[stream]
	for i := 0; i < min(len(q.jobs), window); {
		j := q.jobs[i]
		if j.sending == nil || j.update.After != after {
			if err := o.cfg.Recheck(&j.update); err != nil {
				q.remove(j)
				o.env.Post(func() { retry.Tell(j.waiters, ledger.Receipt{}, err) })
				continue
			}
			o.cfg.Sign(&j.update, id, after)
			j.next = j.update.Position()
			j.sending.Cancel()
			j.sending = o.Put(j.update)
		}
		after = j.next
		i++
	}
}

// Settle reports the outcomes that TakeSealed gave, and renumbers the other jobs. Before that, prune may drop some of them.
func (o *Outbox) Settle(outcomes []func(), prune func(trust.SignerID)) {
	if len(outcomes)+len(o.sequences[trust.SequenceVouch].jobs)+len(o.sequences[trust.SequenceControl].jobs) == 0 {
		return
	}
	// Waiters may add jobs, so they are told once the sequences are in order.
	id, err := o.view.ID()
	if err == nil {
		prune(id)
	}
	for stream := range trust.Sequences {
		if err == nil {
			o.Number(stream, id)
			continue
		}
		for _, j := range slices.Clone(o.sequences[stream].jobs) {
			o.sequences[stream].remove(j)
			outcomes = append(outcomes, func() { retry.Tell(j.waiters, ledger.Receipt{}, err) })
		}
	}
	for _, report := range outcomes {
		report()
	}
}

// TakeSealed removes the updates that some new blocks hold, and returns the calls that will tell their waiters.
func (o *Outbox) TakeSealed(applied []trust.Applied) (outcomes []func()) {
	own, _ := o.view.Head().Authority().Find(o.view.SigningKey)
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
			}
		}
	}
	return outcomes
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

// retarget has a single-signer revocation signed again if the log would no longer know its machines.
func (o *Outbox) retarget(j *job) {
	if len(j.update.Approvals) == 0 && slices.ContainsFunc(j.update.Targets, func(t trust.Target) bool { return o.view.Sealable(t) != t }) {
		j.sending.Cancel()
		j.update.Targets, j.sending = retargeted(j.update.Targets, o.view.Sealable), nil
		j.content = contentOf(j.update)
	}
}

func retargeted(targets []trust.Target, as func(trust.Target) trust.Target) []trust.Target {
	targets = slices.Clone(targets)
	for i := range targets {
		targets[i] = as(targets[i])
	}
	return targets
}
