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
// A Signer is a reactor: every method must be called from its Env's callbacks.
// A method that takes done calls it once, perhaps before it returns, and does
// not give up while the coordinator is away.
package signer

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/retry"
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
	*sealer
	*outbox
	*proposalStore
	*presence

	book       *admit.Book
	desk       *admit.Desk
	notes      *notes.Book
	recovering recovering
	drains     []*drain
	// revocations are the commands that wait for this signer's own denials to be sealed.
	revocations []*revocation
	lapses      map[trust.Target]*lapse
	// replicasSay and standby have the last word on each link. That can only make the signer's report worse, or hold back new votes.
	replicasSay map[node.Link]*wire.Health
	standby     map[node.Link]*wire.Standby
	// owesDrained is set while the proposer of the signer's removal awaits its last vouch.
	owesDrained bool
	sealingOwn  bool // sealOwn is posted
	// atLatestHead is set while a draft is written for which a quorum has just confirmed the head.
	atLatestHead bool
}

// Start opens the signer's store and dials the replicas.
func Start(env node.Env, cfg Config) (*Signer, error) {
	b := &base{env: env, cfg: cfg, past: cfg.Past, verifier: new(trust.Verifier), repeater: node.NewRepeater(env), postage: map[route]*rate.Limiter{}}
	b.override.Replicas = cfg.Coordinators
	var err error
	if b.ledger, err = ledger.Start(env, cfg.DB, func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, cfg.Genesis, b.verifier) }); err != nil {
		return nil, err
	}
	guard := b.guardLinks()
	env, b.disk = guard, b.ledger.Disk
	b.stamps, b.stamper = stampbook.Open(b.ledger, b.verifier), stampbook.NewStamper(env, b.publishStamps)
	s := &Signer{base: b, proposalStore: &proposalStore{base: b}}
	s.sealer = &sealer{base: b, onReady: s.caughtUp}
	s.outbox = &outbox{sealer: s.sealer, receipts: receipts{awaited: map[uint64]*awaitedReceipt{}}}
	s.presence = &presence{base: b, answered: map[trust.SignerID]time.Duration{}}
	s.renewNonce()
	s.roll = s.newRoll()
	s.feed = feed.New(env, s.verifier, s.ledger, feed.Config{
		Advanced: s.advanced, Denied: s.denied, StoreFailed: s.ledger.Failed, Outrun: s.outrunBy, Parted: s.reviewRivals, Attest: s.attest,
		Fork: s.ledger.Fork(), Forked: func(fork trust.Fork) { _ = s.fatal(s.ledger.SaveFork(fork)) }, Pilot: feed.ByReplicas,
	})
	s.feed.Watch(guard.Review)
	s.client = client.New(env, client.Config{
		Coordinators: s.coordinators(), State: s.ledger.State, Verifier: s.verifier, Standing: true, Handler: (*replicaLinks)(s),
	})
	for _, start := range []func() error{s.startRecovery, s.newStartupCheck, s.startAdmitting, s.loadDiscards, s.dropPardons, s.loadConcluded, s.loadProposals, s.loadWords, s.loadLapses, s.startVoting, s.startHealth, s.startClocks, s.openNotes} {
		if err := start(); err != nil {
			return nil, err
		}
	}
	s.checkFarewell()
	s.storeHead()
	node.Every(env, holdingsInterval*3/4, holdingsInterval*5/4, func() {
		s.renewNonce()
		s.broadcast(s.holdings())
	})
	s.machines = relay.ForSigner(env, s.feed)
	return s, nil
}

// advanced follows a new verified head.
func (s *Signer) advanced(next *trust.State, applied []trust.Applied) {
	if len(applied) > 0 {
		s.noteDate(next.Header.Time, len(applied) == 1 && s.voter.Ready())
	}
	// The signer may become ready in this turn and number its updates. Those that these blocks hold must be out by then.
	sealed := s.takeSealed(applied)
	s.settleAnnex(applied)
	s.advanceVoter(next)
	s.stamps.Advanced()
	s.observeHead()
	s.storeHead()
	s.followReplicas()
	s.afterBlocks(applied)
	s.settleSequences(sealed)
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
	s.roll.Advanced()
	s.env.Post(s.keepRuns)
	s.env.Post(s.renewRecovery)
}

// outrunBy follows the proof of a higher head, which may name other replicas or relays.
func (s *Signer) outrunBy() {
	s.outrun()
	s.env.Post(s.settleRevocations)
	s.env.Post(s.followReplicas)
}

// caughtUp starts the work that must not be done from an old head.
func (s *Signer) caughtUp() {
	s.env.Log().Info("caught up and voting", "height", s.state().Height())
	s.observeHead()
	s.judgeRecalled()
	s.discardsCaughtUp()
	s.tellHealth()
	if !s.knowsTime() {
		s.askClocks(s.client.Links()...)
	}
	s.storeHead()
	s.followReplicas()
	s.sealDenials()
	s.env.Post(s.settleRevocations)
	s.book.CaughtUp()
	s.notes.CaughtUp(s.cfg.Past.Restored)
	s.renewRemovals()
	s.env.Post(s.renewRecovery)
	s.broadcast(s.holdings())
	s.desk.FlushSoon()
}

// replicaLinks is the Signer as the handler of its links to replicas.
type replicaLinks Signer

func (h *replicaLinks) Opened(link node.Link) {
	s := (*Signer)(h)
	s.repeatAnnex(link)
	link.Send(s.ownHealth())
	s.greetReplica(link)
	s.feed.Attach(link, feed.Upstream)
	s.nameGuests(link)
	s.askClocks(link)
	s.stamps.Opened(link)
	if s.voter.Ready() {
		s.mail(link, trust.PublicKey{}, s.holdings())
	} else {
		s.mail(link, trust.PublicKey{}, &wire.RollCall{Nonce: s.voting.rollCall.Nonce})
	}
}

func (h *replicaLinks) Closed(link node.Link, _ error) {
	delete(h.replicasSay, link)
	delete(h.standby, link)
	h.feed.Detach(link)
}

func (h *replicaLinks) Received(link node.Link, message wire.Message) {
	s := (*Signer)(h)
	if s.checkAwake(); s.recovering.bridge.Handle(link, message) {
		return
	}
	switch m := message.(type) {
	case *wire.SealRequest:
		s.receiveRequest(link, m)
	case *wire.RollCall:
		s.repeater.Send(link, wire.Encode(s.report(m)))
	case *wire.Running:
		s.rollout.Note(link.Peer(), *m)
		s.approveSwitch()
	case *wire.Health:
		s.replicasSay[link] = m
		s.resumeChanges()
	case *wire.Standby:
		s.standby[link] = m
		s.resumeChanges()
	case *wire.MachineAnswers, *wire.Awaiting, *wire.Kept, *wire.Settled:
		s.startup.FromReplica(link, m)
	case *wire.SavedHead:
		s.receiveSavedHead(m.Head)
	case *wire.BeaconRequest:
		s.signBeacon(link, m)
	case *wire.ToldTime:
		s.noteLeaderClock(m)
	case *wire.Stamps:
		s.stamps.Receive(link, m)
	case *wire.GetStamps:
		s.stamps.Answer(link, m)
	case *wire.Join:
		s.receiveJoin(link, m)
	case *wire.AskEnd:
		s.voteOnEnd(link, m)
	case *wire.Mail:
		s.receiveMail(link, m)
	case *wire.Blocks:
		s.adoptChecked(m.Blocks)
		s.feed.Handle(link, m)
	default:
		s.feed.Handle(link, message)
	}
}
