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
// This package starts the parts, passes each message and each new head to them, and reports on the whole.
// Each part owns its state, and none imports this package:
//
//	vote     catches up and votes on blocks, with startup
//	admit    issues tokens and admits machines
//	revoke   revokes, suspends and resumes machines alone
//	draft    writes proposals
//	approve  approves, shares and enacts the proposals on the shelf
//	returns  votes to give spent tickets back
//	ends     watches which machines run, and votes to end those whose time is up or that stay away
//	motive   logs reasons, and counts what permits ask for
//	doubt    reports machines that are in or out against an operator's order
//	restore  brings a recovery to the replicas
//	health   knows which servers run
//
// The parts share four services: view for the log, mail for other signers, clock for the time and outbox for updates.
// Only admit, revoke, draft, approve and outbox can sign with the signing key.
//
// A Signer is a reactor: every method must be called from its Env's callbacks.
// A method that takes done calls it once, perhaps before it returns, and does
// not give up while the coordinator is away.
package signer

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/doubt"
	"meshlock/internal/role/signer/draft"
	"meshlock/internal/role/signer/ends"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/restore"
	"meshlock/internal/role/signer/returns"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/role/signer/theft"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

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
	// Farewell is that of the signer's last run, or zero.
	Farewell Farewell
	// LostWrites says that DB lacks writes that it had confirmed.
	LostWrites bool
	// Release is what it tells the other servers that it runs.
	Release wire.Release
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
	cfg      Config
	verifier *trust.Verifier
	ledger   *ledger.Live
	guard    *access.Guard
	feed     *feed.Feed
	client   *client.Client
	override client.Override
	machines *relay.Links
	stamps   *stampbook.Book
	bridge   *recovery.Bridge

	bulletins *bulletin.Exchange

	view   *view.View
	mail   *mail.Office
	clock  *clock.Clock
	outbox *outbox.Outbox

	sealer   *vote.Sealer
	healer   *vote.Healer
	startup  *startup.Check
	health   *health.Monitor
	courier  *restore.Courier
	book     *admit.Book
	desk     *admit.Desk
	revoker  *revoke.Revoker
	shelf    *shelf.Shelf
	drafter  *draft.Drafter
	approver *approve.Approver
	returns  *returns.Voter
	watch    *ends.Watch
	reasons  *motive.Keeper
	counter  motive.Counter
	shares   sharer
	doubts   *doubt.List
	sweeper  *theft.Sweeper
	rollout  *rollout.Tracker
}

// Start opens the signer's store and dials the replicas.
func Start(env node.Env, cfg Config) (*Signer, error) {
	s := &Signer{env: env, cfg: cfg, verifier: new(trust.Verifier)}
	for _, start := range []func() error{s.startServices, s.startAdmitting, s.startDeciding, s.takeOverOldWork, s.startVoting, s.startWatching} {
		if err := start(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// startServices opens the log and the links.
func (s *Signer) startServices() error {
	env, cfg := s.env, s.cfg
	s.override.Replicas = cfg.Coordinators
	var err error
	if s.ledger, err = ledger.Start(env, cfg.DB, func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, cfg.Genesis, s.verifier) }); err != nil {
		return err
	}
	s.stamps = stampbook.Open(s.ledger, s.verifier)
	if s.bulletins, err = bulletin.Open(env, s.ledger, s.verifier, false); err != nil {
		return err
	}
	s.view = &view.View{
		Verifier: s.verifier, Ledger: s.ledger, Disk: s.ledger.Disk, SigningKey: cfg.Signing.Public(), SealingKey: cfg.Sealing.Public(),
		Replicas: func() []node.Link { return s.client.Links() }, Ready: func() bool { return s.sealer.Ready() },
	}
	// Every link of the signer serves only those who may read the log.
	guard := access.New(env, s.verifier, access.Config{
		Head: s.ledger.Sight, Shown: s.view.NoteLaterHead, Named: s.coordinators, Register: s.ledger.Ledger,
		Furthest: func() *trust.State { return s.feed.Furthest() },
		Roll:     func(link node.Link, m wire.Message) { s.watch.Hear(link, m) },
	})
	env, s.env, s.view.Env, s.guard = guard, guard, guard, guard
	s.feed = feed.New(env, s.verifier, s.ledger, feed.Config{
		Advanced: s.advanced, Denied: s.denied, StoreFailed: s.ledger.Failed, Outrun: s.outrunBy, Parted: s.reviewRivals,
		Disowned: func() { s.sealer.Disowned() },
		Attest:   func(q wire.Question) *wire.Attestation { return s.sealer.Attest(q) },
		Fork:     s.ledger.Fork(), Forked: func(fork trust.Fork) { _ = s.view.Fatal(s.ledger.SaveFork(fork)) }, Pilot: feed.ByReplicas,
	})
	s.view.Feed, s.mail, s.rollout = s.feed, mail.New(s.view), rollout.New(s.view, cfg.Sealing, cfg.Release)
	s.feed.Watch(guard.Review)
	s.bridge = recovery.New(env, recovery.Config{Ledger: s.ledger.Ledger, Feed: s.feed, Verifier: s.verifier, Servers: s.view.Replicas})
	s.sealer = vote.New(s.view, s.mail, cfg.Sealing, vote.Config{
		Stamps: s.stamps, Bridge: s.bridge, Past: cfg.Past, Remember: cfg.Remember, Farewell: cfg.Farewell, Dials: cfg.Dials,
		Backed: func() *trust.Update { return s.approver.Backed() }, CaughtUp: s.caughtUp, Enacted: s.followRecovery,
	})
	s.startup, s.healer = s.sealer.Startup(), vote.NewHealer(s.sealer)
	s.client = client.New(env, client.Config{
		Coordinators: s.coordinators(), State: s.ledger.State, Verifier: s.verifier, Standing: true, Handler: (*replicaLinks)(s),
	})
	s.outbox = outbox.New(s.view, s.client, cfg.Signing, s.sealer.AdoptChecked)
	s.health = health.Start(s.view, s.sealer, cfg.Sealing)
	return nil
}

// startDeciding opens the parts that revoke and approve.
func (s *Signer) startDeciding() (err error) {
	v, key := s.view, s.cfg.Signing
	if s.shelf, err = shelf.Open(v); err != nil {
		return err
	}
	if s.doubts, err = doubt.Open(v); err != nil {
		return err
	}
	if s.reasons, err = motive.Open(v, s.outbox, func(digest trust.Hash) (*trust.Reason, time.Duration) { return s.approver.ReasonOf(digest) }); err != nil {
		return err
	}
	s.counter, s.shares = motive.Counter{View: v, Stamps: s.stamps}, sharer{s: s, needed: map[trust.PublicKey]time.Duration{}}
	s.approver = approve.New(v, s.shelf, approve.Config{
		Key: key, Mail: s.mail, Outbox: s.outbox, Reasons: s.reasons, Doubts: s.doubts, Sealer: s.sealer, Bridge: s.bridge, Health: s.health, Rollout: s.rollout, Ordered: s.followRecovery,
	})
	s.drafter = &draft.Drafter{View: v, Key: key, Shelf: s.shelf, Doubts: s.doubts, Stamps: s.stamps, Sealer: s.sealer, Bridge: s.bridge, Rollout: s.rollout, MayVouch: s.approver.MayVouch}
	s.revoker, err = revoke.Open(v, revoke.Config{Key: key, Outbox: s.outbox, Reasons: s.reasons, Releasing: s.approver.Releasing})
	return err
}

func (s *Signer) startVoting() error {
	s.courier, s.returns = restore.New(s.view, s.client, s.outbox), returns.New(s.view, s.mail, s.outbox, s.cfg.Sealing)
	s.env.Post(s.followRecovery)
	if err := s.sealer.Start(); err != nil {
		return err
	}
	s.clock = clock.Start(s.view, s.mail, s.cfg.Sealing)
	node.Every(s.env, health.Round*3/4, health.Round*5/4, func() {
		s.health.RenewNonce()
		s.shares.makeRoom() // if it was behind or unsure of the time at the last head
		s.mail.Broadcast(s.holdings())
	})
	s.machines = relay.ForSigner(s.env, s.feed)
	return nil
}

func (s *Signer) startWatching() (err error) {
	if s.sweeper, err = theft.Start(s.view, s.sealer.VoteFor); err != nil {
		return err
	}
	s.watch, err = ends.Start(s.view, ends.Config{
		Key: s.cfg.Sealing, Links: roll.Links{Head: s.ledger.Sight, Members: s.guard.Members, Upper: s.feed.Upper},
		Clock: s.clock, Mail: s.mail, Outbox: s.outbox, Bulletins: s.bulletins.Book,
	})
	return err
}

// Watch returns the part of the signer that knows which machines run.
func (s *Signer) Watch() *ends.Watch { return s.watch }

// Inherit takes the denials of the process's last signer, which may be nil, and its unfinished work. Its disk may have taken none of that.
func (s *Signer) Inherit(last *Signer) {
	if last == nil {
		return
	}
	s.book.Inherit(last.book)
	s.reasons.Inherit(last.reasons)
	s.revoker.Inherit(last.revoker)
	for _, d := range last.Denials().Open() {
		_ = s.feed.Deny(d) // one that a lower head cannot judge is on other nodes too
	}
	s.feed.RestoreDenials(last.Denials().All())
}

func (s *Signer) state() *trust.State { return s.ledger.State() }

func (s *Signer) holdings() *wire.Holdings { return s.approver.Holdings(s.health.Nonce()) }
