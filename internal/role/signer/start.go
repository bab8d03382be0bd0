package signer

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/overlay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/keys"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

// Start opens the signer's store and dials the replicas. The private keys go to package keys, and the Signer keeps no copy.
func Start(env node.Env, cfg Config) (*Signer, error) {
	s := &Signer{env: env, verifier: new(trust.Verifier), presence: presence{answered: map[trust.SignerID]time.Duration{}}}
	s.override.Replicas = cfg.Coordinators
	var err error
	s.ledger, err = ledger.Start(env, cfg.DB, func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, cfg.Genesis, s.verifier) })
	if err != nil {
		return nil, err
	}
	s.disk = s.ledger.Disk
	s.signing, s.sealing = keys.NewSigning(cfg.Signing, s.state().Network), keys.NewSealing(cfg.Sealing, s.state().Network)
	s.joinParts(cfg)
	old, err := migrate.ReadIssued(s.disk, cfg.OldPermits, cfg.Signing)
	if err != nil {
		return nil, err
	}
	if err := s.startParts(old); err != nil {
		return nil, err
	}
	return s, nil
}

// joinParts makes the parts that read nothing from the store, and hands each of them what it needs of the others.
func (s *Signer) joinParts(cfg Config) {
	guard := s.guardLinks()
	s.view = &view.View{Env: s.env, Verifier: s.verifier, Ledger: s.ledger, SigningKey: cfg.Signing.Public(), SealingKey: cfg.Sealing.Public()}
	s.mail = mail.New(s.view, func() []node.Link { return s.client.Links() })
	s.clock = clock.New(s.view, s.mail, s.sealing.Time)
	s.stamps = stampbook.Open(s.ledger, s.verifier)
	s.sealer = vote.New(s.view, s.mail, vote.Config{
		Key: s.sealing, Stamps: s.stamps, Past: cfg.Past, Remember: cfg.Remember, Dials: cfg.Dials,
		CaughtUp: s.caughtUp, Enacted: s.followRecovery, Owed: func() { s.approver.RenewRecovery() },
	})
	s.view.Ready = s.sealer.Ready
	s.renewNonce()
	s.feed = feed.New(s.env, s.verifier, s.ledger, feed.Config{
		Advanced: s.advanced, Denied: s.denied, StoreFailed: s.ledger.Failed, Outrun: s.outrunBy, Parted: s.reviewRivals, Attest: s.sealer.Attest,
		Fork: s.ledger.Fork(), Forked: func(fork trust.Fork) { _ = s.view.Fatal(s.ledger.SaveFork(fork)) },
	})
	s.view.Feed = s.feed
	s.feed.Watch(guard.Review)
	s.client = client.New(s.env, client.Config{
		Coordinators: s.coordinators(), State: s.ledger.State, Verifier: s.verifier, Standing: true, Handler: (*replicaLinks)(s),
	})
	s.outbox = outbox.New(s.view, outbox.Config{
		Client: s.client, Sign: s.signing.Number, AdoptChecked: s.sealer.AdoptChecked,
		Recheck: func(u *trust.Update) error { return s.book.Recheck(u) }, // the book is made later
	})
	s.startRecovery()
	s.approver = s.newApprover()
}

// newApprover reaches the book and the revoker through functions, because those parts are made later.
func (s *Signer) newApprover() *approve.Approver {
	return approve.New(s.view, s.mail, approve.Config{
		Key: s.signing, Standing: s.sealer, Outbox: s.outbox, Stamps: s.stamps,
		Bridge: s.recovering.bridge, FollowRecovery: s.followRecovery, RequireRecords: s.RequireRecords,
		AdmittedByAdopters: func(issuer trust.SignerID, above uint64) ([]ledger.Machine, error) {
			return s.book.AdmittedByAdopters(issuer, above)
		},
		WithMotive: func(targets []trust.Target, motive Motive, propose func() error) error {
			return s.revoker.WithMotive(targets, motive, propose)
		},
	})
}

// startParts reads what each part has stored, and starts its timers.
func (s *Signer) startParts(old *migrate.Issued) error {
	if err := s.startAdmitting(old); err != nil {
		return err
	}
	if err := s.approver.Load(); err != nil {
		return err
	}
	s.env.Post(func() { s.revoker.SealOwn() }) // once its denials are back, from the disk and from Inherit
	if err := s.sealer.Start(s.recovering.bridge); err != nil {
		return err
	}
	s.startup = s.sealer.Startup()
	s.startHealth()
	s.clock.Start()
	if err := s.openNotes(); err != nil {
		return err
	}
	s.revoker = revoke.New(s.view, revoke.Config{
		Deny: s.signing.Deny, Outbox: s.outbox, Notes: s.notes,
		RequireRecords: s.RequireRecords, Proposed: s.approver.ProposedRevocations, Denied: s.logDenied,
		Permit: s.book.Permit, IssuingTime: s.clock.IssuingTime, Stamps: s.stamps,
	})
	if err := s.startWatch(); err != nil {
		return err
	}
	s.sealer.StoreHead()
	node.Every(s.env, holdingsInterval*3/4, holdingsInterval*5/4, func() {
		s.renewNonce()
		s.mail.Broadcast(s.approver.Holdings(s.presence.nonce))
	})
	s.machines = overlay.ForSigner(s.env, s.feed)
	return nil
}

// guardLinks makes every link of the signer serve only those who may read the log.
func (s *Signer) guardLinks() *access.Guard {
	guard := access.New(s.env, s.verifier, access.Config{
		Head: s.ledger.Sight, Named: s.coordinators, Register: s.ledger.Ledger,
		Shown:    func(head *trust.Trail, _ *roster.Proof) { s.view.NoteLaterHead(head) },
		Furthest: func() *trust.State { return s.feed.Furthest() },
	})
	s.env = guard
	return guard
}

func (s *Signer) openNotes() (err error) {
	s.notes, err = notes.Open(s.ledger, admitter{s})
	return err
}
