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
//	restore  brings a recovery to the replicas
//	health   knows which servers run
//
// The parts share four services: view for the log, mail for other signers, clock for the time and outbox for updates.
//
// A Signer is a reactor: every method must be called from its Env's callbacks.
// A method that takes done calls it once, perhaps before it returns, and does
// not give up while the coordinator is away.
package signer

import (
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/restore"
	"meshlock/internal/role/signer/retry"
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
	ErrStopped = errors.New("the signer has stopped admitting, because its removal is proposed")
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
	// OldPermits are those that a release up to 0.8.0 kept in a file. The signer logs them once the network has records.
	OldPermits []migrate.Permit
	// Coordinators, if set, are dialled in place of the authority's, as a client.Override.
	Coordinators []trust.Coordinator
	// Dials, if set, is how many machines it may be dialling at once, in place of startup.MostDials.
	Dials int
}

// A Signer is one running signer. It joins its parts, none of which can reach back to it.
type Signer struct {
	*base
	*proposalStore

	book  *admit.Book
	desk  *admit.Desk
	notes *notes.Book
	// backed is the order that this signer's operator has proposed, approved or imported during this run.
	backed trust.Hash
	// toldRelease holds the signers that have signed their release for the current nonce.
	toldRelease map[trust.SignerID]bool
	drains      []*drain
	// revocations are the commands that wait for this signer's own denials to be sealed.
	revocations []*revocation
	lapses      map[trust.Target]*lapse
	// owesDrained is set while the proposer of the signer's removal awaits its last vouch.
	owesDrained bool
	sealingOwn  bool // sealOwn is posted
	// atLatestHead is set while a draft is written for which a quorum has just confirmed the head.
	atLatestHead bool
}

// Start opens the signer's store and dials the replicas.
func Start(env node.Env, cfg Config) (*Signer, error) {
	b := &base{cfg: cfg, verifier: new(trust.Verifier)}
	s := &Signer{base: b, proposalStore: &proposalStore{base: b}, toldRelease: map[trust.SignerID]bool{}}
	s.override.Replicas = cfg.Coordinators
	var err error
	if s.ledger, err = ledger.Start(env, cfg.DB, func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, cfg.Genesis, s.verifier) }); err != nil {
		return nil, err
	}
	s.disk, s.stamps = s.ledger.Disk, stampbook.Open(s.ledger, s.verifier)
	s.view = &view.View{
		Verifier: s.verifier, Ledger: s.ledger, Disk: s.disk, SigningKey: cfg.Signing.Public(), SealingKey: cfg.Sealing.Public(),
		Replicas: func() []node.Link { return s.client.Links() }, Ready: func() bool { return s.sealer.Ready() },
	}
	// Every link of the signer serves only those who may read the log.
	guard := access.New(env, s.verifier, access.Config{
		Head: s.ledger.Sight, Shown: s.view.NoteLaterHead, Named: s.coordinators, Register: s.ledger.Ledger,
		Furthest: func() *trust.State { return s.feed.Furthest() },
	})
	env, s.env, s.view.Env = guard, guard, guard
	s.feed = feed.New(env, s.verifier, s.ledger, feed.Config{
		Advanced: s.advanced, Denied: s.denied, StoreFailed: s.ledger.Failed, Outrun: s.outrunBy, Parted: s.reviewRivals,
		Disowned: func() { s.sealer.Disowned() },
		Attest:   func(q wire.Question) *wire.Attestation { return s.sealer.Attest(q) },
		Fork:     s.ledger.Fork(), Forked: func(fork trust.Fork) { _ = s.view.Fatal(s.ledger.SaveFork(fork)) }, Pilot: feed.ByReplicas,
	})
	s.view.Feed, s.mail = s.feed, mail.New(s.view)
	s.feed.Watch(guard.Review)
	s.bridge = recovery.New(env, recovery.Config{Ledger: s.ledger.Ledger, Feed: s.feed, Verifier: s.verifier, Servers: s.view.Replicas})
	s.sealer = vote.New(s.view, s.mail, cfg.Sealing, vote.Config{
		Stamps: s.stamps, Bridge: s.bridge, Past: cfg.Past, Remember: cfg.Remember, Farewell: cfg.Farewell, Dials: cfg.Dials,
		Backed: s.backedOrder, CaughtUp: s.caughtUp, Enacted: s.followRecovery, Owed: s.renewRecovery,
	})
	s.startup = s.sealer.Startup()
	s.client = client.New(env, client.Config{
		Coordinators: s.coordinators(), State: s.ledger.State, Verifier: s.verifier, Standing: true, Handler: (*replicaLinks)(s),
	})
	s.outbox = outbox.New(s.view, s.client, cfg.Signing, s.sealer.AdoptChecked)
	s.courier = restore.New(s.view, s.client, s.outbox)
	env.Post(s.followRecovery)
	for _, start := range []func() error{s.startAdmitting, s.loadDiscards, s.dropPardons, s.loadConcluded, s.loadProposals, s.loadLapses, s.sealer.Start, s.openNotes} {
		if err := start(); err != nil {
			return nil, err
		}
	}
	s.sealOwnSoon() // once its denials are back, from the disk and from Inherit
	s.health, s.clock = health.Start(s.view, s.sealer, cfg.Sealing), clock.Start(s.view, s.mail, cfg.Sealing)
	node.Every(env, health.Round*3/4, health.Round*5/4, func() {
		s.health.RenewNonce()
		clear(s.toldRelease)
		s.mail.Broadcast(s.holdings())
	})
	s.machines = relay.ForSigner(env, s.feed)
	return s, nil
}

// A Past is what a signer knows of its log apart from its store.
type Past = vote.Past

// A Farewell is what a signer knew when it stopped.
type Farewell = vote.Farewell

// LastVoteKey is the row of Config.DB that is best kept apart from the others.
const LastVoteKey = vote.LastVoteKey

// Farewell is for a signer that has stopped. It returns the zero Farewell if the signer may have lost state.
func (s *Signer) Farewell() Farewell { return s.sealer.Farewell() }

// EndWait lets the signer go on without the machines' answers, until it next starts.
func (s *Signer) EndWait() { s.sealer.EndWait() }

// Survey asks machines in every depot for their heads. It changes nothing.
func (s *Signer) Survey(done func(startup.Survey)) { s.sealer.Survey(done) }

// ConfirmHead calls done once the head holds every block that was sealed before the call, or with ErrBehind.
func (s *Signer) ConfirmHead(patience time.Duration, done func(error)) {
	s.sealer.ConfirmHead(patience, done)
}

// AwaitSaved calls done once a majority of replicas has stored the ledger up to a height.
func (s *Signer) AwaitSaved(height uint64, done func(error)) { s.outbox.AwaitSaved(height, done) }

// advanced follows a new verified head.
func (s *Signer) advanced(next *trust.State, applied []trust.Applied) {
	if len(applied) > 0 {
		s.clock.NoteBlock(next.Header.Time, len(applied) == 1 && s.sealer.Ready())
	}
	// The signer may become ready in this turn and number its updates. Those that these blocks hold must be out by then.
	sealed := s.outbox.TakeSealed(applied)
	s.sealer.Advanced(next, applied)
	s.followReplicas()
	s.afterBlocks(applied)
	s.dropNeedless()
	s.outbox.Settle(sealed)
	s.noteReleasesIn(applied)
	s.settleRevocations()
	s.followDiscards(applied)
	s.settleProposals()
	if s.Denials().Len() > 0 {
		s.sealOwnSoon() // a refill or a departure makes room in the budget
	}
	s.book.Advanced(applied)
	s.notes.Advanced(applied)
	s.desk.FlushSoon()
	s.checkDrains()
	s.sealer.AnswerConfirmed()
	s.env.Post(s.renewRecovery)
}

// outrunBy follows the proof of a higher head, which may name other replicas or relays.
func (s *Signer) outrunBy() {
	s.sealer.Outrun(s.feed.Shown().Height())
	s.env.Post(s.settleRevocations)
	s.env.Post(s.followReplicas)
}

// caughtUp starts the work that must not be done from an old head.
func (s *Signer) caughtUp() {
	s.env.Log().Info("caught up and voting", "height", s.state().Height())
	s.discardsCaughtUp()
	s.health.Tell()
	if !s.clock.Known() {
		s.clock.Ask(s.client.Links()...)
	}
	s.followReplicas()
	s.sealDenials()
	s.env.Post(s.settleRevocations)
	s.book.CaughtUp()
	s.notes.CaughtUp(s.cfg.Past.Restored)
	s.renewRemovals()
	s.env.Post(s.renewRecovery)
	s.mail.Broadcast(s.holdings())
	s.desk.FlushSoon()
}
