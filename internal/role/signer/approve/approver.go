// Package approve is the part of a signer that approves proposals, shares them with other signers, and puts them into force.
//
// An [Approver] signs an approval only in Approve, which only an operator's command calls. All else that it does
// passes on signatures that people have asked for. A proposal goes through these states:
//
//	open      It has some approvals. Signers compare what they hold, and send each other what is missing.
//	complete  It has enough. The signer that completed it sends out its denials and submits its parts, and the others stand by.
//	settled   The head shows all that it asks for, or its epoch has ended. Nothing renews it.
//
// A signer can take back its own approval, for good, by logging a trust.Cancel. That comes too late for a
// complete proposal that nodes enforce already.
//
//	verify.go, take.go      from a file or a mail to the shelf
//	exchange.go             mail between signers
//	enact.go, outcome.go    from complete to settled
//	review.go, problem.go   what an operator is told before approving
//	cancel.go               taking an approval back
//	overtaken.go            complete denials whose epoch ended first
//	reported.go             those that only other signers enforce
//	spared.go               machines that one removal keeps against another
//	recovery.go             proposals to go on without lost blocks
//	stop.go                 ceasing to vouch once the signer's own removal is proposed
package approve

import (
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/role/signer/doubt"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

// Config is what an Approver needs of its signer.
type Config struct {
	// Key is the signing key.
	Key     trust.PrivateKey
	Mail    *mail.Office
	Outbox  *outbox.Outbox
	Reasons *motive.Keeper
	Doubts  *doubt.List
	Sealer  *vote.Sealer
	Bridge  *recovery.Bridge
	Health  *health.Monitor
	Rollout *rollout.Tracker
	// Ordered follows anything that may have completed an order to stop waiting for machines.
	Ordered func()
}

// An Approver sees to one signer's proposals.
type Approver struct {
	view  *view.View
	shelf *shelf.Shelf
	cfg   Config

	// efforts are those to put complete proposals into force, by digest.
	efforts map[trust.Hash]*effort
	// backed is the order to stop waiting that this signer's operator has proposed, approved or imported during this run.
	backed trust.Hash
	stop   stop
	late   lateness
}

// New returns the Approver of the proposals on a shelf.
func New(v *view.View, proposals *shelf.Shelf, cfg Config) *Approver {
	a := &Approver{view: v, shelf: proposals, cfg: cfg, efforts: map[trust.Hash]*effort{}}
	a.stop.arrivals = map[trust.SignerID][]trust.Hash{}
	a.late = lateness{epoch: v.Head().Authority().Epoch, reported: blocklist.New(v.Feed.Sight())}
	sparings, err := rows.Load[sparing](v.Disk, sparedRows)
	a.late.sparings, _ = sparings, v.Fatal(err)
	v.Env.Post(a.Settle)
	return a
}

// Settle brings the proposals up to the head.
func (a *Approver) Settle() {
	for _, h := range a.shelf.All() {
		switch {
		case a.settled(h):
			a.conclude(h)
		case a.recount(h):
		case a.effortOf(h).started:
			a.submit(h)
			if a.effortOf(h).started {
				a.standBy(h)
			}
		default:
			a.standBy(h)
		}
	}
	a.followEpoch()
	a.logCancels()
	a.checkDrains()
}

func (a *Approver) conclude(h *shelf.Held) {
	if h.Missing() == 0 && a.cfg.Doubts.NoteSpared(h.Change()) {
		a.broadcast(h) // so that every signer names those machines
	}
	a.noteSpared(h)
	a.shelf.Conclude(h)
	a.NameGuests(a.view.Replicas()...)
	if e := a.effortOf(h); len(e.waiters) > 0 && a.awaitsVotes(h) {
		a.awaitVotes(h, e.waiters)
		e.waiters = nil
	}
	var receipt ledger.Receipt
	var err error
	if len(a.effortOf(h).waiters) > 0 {
		receipt, err = a.outcome(h)
	}
	a.end(h, receipt, err)
}

// Releasing reports whether the signer holds a proposal to burn its own tickets.
func (a *Approver) Releasing() bool {
	return slices.ContainsFunc(a.shelf.All(), func(h *shelf.Held) bool {
		return h.Change() != nil && slices.ContainsFunc(h.Change().Burn, a.view.IsOwn)
	})
}

// ReasonOf finds the text of a proposal's reason, and says how long this signer leaves its logging to others.
func (a *Approver) ReasonOf(digest trust.Hash) (*trust.Reason, time.Duration) {
	for _, h := range a.shelf.All() {
		switch {
		case h.Reason == nil || h.Reason.Digest() != digest:
		case a.effortOf(h).started:
			return h.Reason, 0
		default:
			return h.Reason, a.turn(h)
		}
	}
	return nil, 0
}

// AskedBy returns the machines of the open proposals that name a permit, and that one of its signers has approved.
func (a *Approver) AskedBy(permit trust.PublicKey, signers []trust.SignerID) (machines []trust.Target) {
	for _, h := range a.shelf.All() {
		if h.Parts[0].Motive().Permit == permit && slices.ContainsFunc(h.Approvers(), func(id trust.SignerID) bool { return slices.Contains(signers, id) }) {
			for _, k := range h.Machines(h.Parts[0].Act()) {
				machines = append(machines, k.Target())
			}
		}
	}
	return machines
}
