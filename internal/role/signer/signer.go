// Package signer is the daemon that holds one signer's keys.
//
// With its sealing key it votes on blocks, each of which it first rebuilds on
// its own copy of the log. With its signing key it admits and revokes machines,
// and approves proposals together with other signers.
//
// A signer dials every replica and believes none of them. It learns what became
// of an update only from its own verified ledger, and it signs nothing because
// a replica says so. It also dials machines, so that what it knows reaches the
// fleet without the coordinator.
//
// This package starts the parts, passes each message and each new head to them, and
// reports on the whole. Every part has its own state, and none imports this package:
//
//	keys     holds the two private keys, and signs what the other parts decide
//	vote     catches up and votes on blocks, with startup
//	admit    issues tokens and admits machines
//	revoke   revokes machines on the signer's budget, with notes for the reasons
//	approve  drafts, approves and enacts proposals
//	expiry   revokes machines that have long been absent
//	rollout  knows which releases the servers run
//
// The parts share four services: view for the log, mail for other signers, clock for the time and outbox for updates.
//
// A Signer is a reactor: every method must be called from its Env's callbacks.
// A method that takes done calls it once, perhaps before it returns, and does
// not give up while the coordinator is away.
package signer

import (
	"time"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/overlay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/expiry"
	"meshlock/internal/role/signer/keys"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

var (
	// ErrBusy means that too much is waiting. Nothing was done; try again later.
	ErrBusy = retry.ErrBusy
	// ErrBehind means that the signer has yet to catch up with the log.
	ErrBehind = retry.ErrBehind
	// ErrStopped means that the signer vouches for no more machines.
	ErrStopped = approve.ErrStopped
	// ErrNothingToDo means that all that a draft asks for is already so.
	ErrNothingToDo = approve.ErrNothingToDo
	// ErrNothingLost means that a recovery is not called for.
	ErrNothingLost = approve.ErrNothingLost
	// ErrNamesLeftOut refuses to approve a recovery that would free names which keep tags.
	ErrNamesLeftOut = approve.ErrNamesLeftOut
	// ErrNoProposal reports an ID that names no proposal held here.
	ErrNoProposal = approve.ErrNoProposal
)

// A Draft asks for a proposal.
type Draft = approve.Draft

// A Review is a verified proposal, and what this signer's log adds to it.
type Review = approve.Review

// A Past is what a signer knows of its log apart from its store.
type Past = vote.Past

// LastVoteKey is the row of Config.DB that is best kept apart from the others.
const LastVoteKey = vote.LastVoteKey

// Config describes a Signer.
type Config struct {
	Signing, Sealing trust.PrivateKey
	// DB holds the ledger and the signer's own rows. It may be old or empty.
	DB      kv.Store
	Genesis trust.Checkpoint
	// Past is the last that was given to Remember, which keeps it outside DB and must not block.
	// It tells an old or empty store from a current one, so the loss of every store starts no rival log.
	Past     Past
	Remember func(Past)
	// OldPermits are those that a release up to 0.8.0 kept in a file. The signer logs them once the network has records.
	OldPermits []migrate.Permit
	// Coordinators, if set, are dialled in place of the authority's, as a client.Override.
	Coordinators []trust.Coordinator
	// Dials, if set, is how many machines it may be dialling at once, in place of startup.MostDials.
	Dials int
}

// A Signer is one running signer. It joins its parts, and hands each only what it needs.
type Signer struct {
	env      node.Env
	verifier *trust.Verifier
	ledger   *ledger.Live
	disk     *kv.Writer
	feed     *feed.Feed
	client   *client.Client
	override client.Override
	machines *overlay.Links
	stamps   *stampbook.Book

	signing  *keys.Signing
	sealing  *keys.Sealing
	view     *view.View
	mail     *mail.Office
	clock    *clock.Clock
	sealer   *vote.Sealer
	startup  *startup.Check
	outbox   *outbox.Outbox
	revoker  *revoke.Revoker
	approver *approve.Approver
	book     *admit.Book
	desk     *admit.Desk
	notes    *notes.Book
	watch    *expiry.Watch
	expirer  *expiry.Expirer
	rollout  rollout.Tracker

	presence   presence
	recovering recovering
	release    wire.Release
	// replicasSay has the last word on each link. It can only make the signer's report worse.
	replicasSay map[node.Link]*wire.Health
	// ledAt is when a leader last asked for a beacon at the signer's head.
	ledAt time.Duration
	// relinkedAt is when a link to a replica last opened or ended.
	relinkedAt time.Duration
	// hasCaughtUp stays set while the signer is behind again.
	hasCaughtUp bool
}

// Ledger returns the signer's copy of the log, to read.
func (s *Signer) Ledger() *ledger.Ledger { return s.ledger.Ledger }

// Storage says how far the signer's writes have reached the disk. No method waits for
// that, so a caller that reports something as kept does.
func (s *Signer) Storage() *ledger.Live { return s.ledger }

// Feed returns the signer's feed, for its alarms and freshness.
func (s *Signer) Feed() *feed.Feed { return s.feed }

// Stamps returns the signer's store of stamps, to read.
func (s *Signer) Stamps() *stampbook.Book { return s.stamps }

// Denials returns those that the signer holds, to read.
func (s *Signer) Denials() *denial.Set { return s.feed.Denials() }

func (s *Signer) state() *trust.State { return s.ledger.State() }

// advanced follows a new verified head.
func (s *Signer) advanced(next *trust.State, applied []trust.Applied) {
	if len(applied) > 0 {
		s.clock.NoteBlock(next.Header.Time, len(applied) == 1 && s.sealer.Ready())
	}
	if s.hasCaughtUp { // otherwise the blocks are history that the signer is fetching
		s.env.Post(func() { logSealed(s.env.Log(), next.Authority(), applied) })
	}
	// The signer may become ready in this turn and number its updates. Those that these blocks hold must be out by then.
	sealed := s.outbox.TakeSealed(applied)
	s.sealer.Advanced(next, applied)
	s.followReplicas()
	s.notes.Advanced(applied)
	s.afterBlocks(applied)
	s.outbox.Settle(sealed, s.revoker.DropNeedless)
	s.revoker.Settle()
	s.approver.FollowDiscards(applied)
	s.approver.Settle()
	if s.Denials().Len() > 0 {
		s.revoker.SealOwnSoon() // a refill or a departure makes room in the budget
	}
	s.book.Advanced()
	s.watch.Advanced(applied)
	s.desk.FlushSoon()
	s.approver.CheckDrains()
	s.sealer.AnswerConfirmed()
	s.env.Post(s.approver.KeepRuns)
	s.env.Post(s.approver.RenewRecovery)
}

// outrunBy follows the proof of a higher head, which may name other replicas.
func (s *Signer) outrunBy() {
	s.sealer.Outrun(s.feed.Shown().Height())
	s.env.Post(s.followReplicas)
}

// caughtUp starts the work that must not be done from an old head.
func (s *Signer) caughtUp() {
	s.hasCaughtUp = true
	s.env.Log().Info("caught up and voting", "height", s.state().Height())
	s.approver.DiscardsCaughtUp()
	s.tellHealth()
	if !s.clock.Known() {
		s.clock.Ask(s.client.Links()...)
	}
	s.sealer.StoreHead()
	s.followReplicas()
	s.sealDenials()
	s.book.CaughtUp()
	s.approver.RenewRemovals()
	s.env.Post(s.approver.RenewRecovery)
	s.mail.Broadcast(s.approver.Holdings(s.presence.nonce))
	s.desk.FlushSoon()
}

// A Motive says why machines are revoked, for whom, and at which permit's request.
type Motive = notes.Motive
