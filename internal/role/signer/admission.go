package signer

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

// Admitted is a machine's current credential, and the update that admitted it.
type Admitted = admit.Admitted

func (s *Signer) startAdmitting() error {
	old, err := migrate.ReadIssued(s.ledger.Disk, s.cfg.OldPermits, s.cfg.Signing)
	if err != nil {
		return err
	}
	s.book, err = admit.Open(admit.Config{Env: s.env, Ledger: s.ledger, Verifier: s.verifier, Signer: admitter{s}}, old)
	s.desk = admit.NewDesk(s.book)
	return err
}

// Book returns the part of the signer that issues, lists and withdraws tokens and permits.
func (s *Signer) Book() *admit.Book { return s.book }

// Admit vouches for a machine by hand.
func (s *Signer) Admit(application trust.Application, done func(Admitted, error)) {
	s.desk.Admit(application, nil, done)
}

// AdmitTagged is Admit with some tags, by name. It fails with trust.ErrTagNotGranted unless the signer may grant them all.
func (s *Signer) AdmitTagged(application trust.Application, tags []string, done func(Admitted, error)) {
	s.desk.Admit(application, tags, done)
}

func (s *Signer) receiveJoin(link node.Link, m *wire.Join) {
	refuse := func(err error) {
		reply := &wire.JoinReply{Tag: m.Tag}
		errors.As(err, &reply.Refusal) // any other error asks for a retry
		if reply.Refusal == trust.ErrIdentityUsed && s.hasGone(m.Request.Application.Identity) {
			ended := wire.EndedStatement(s.state().Network, m.Request.Application.Identity)
			node.Send(link, &wire.Ended{Tag: m.Tag, Issuer: s.cfg.Signing.Public(), Signature: s.cfg.Signing.Sign(ended)})
		}
		node.Send(link, reply)
	}
	s.desk.Join(&m.Request, func(admitted Admitted, err error) {
		if err != nil {
			refuse(err)
			return
		}
		s.AwaitSaved(admitted.Head.Height, func(err error) { // the machine has joined as soon as it hears
			if err != nil {
				refuse(err)
				return
			}
			node.Send(link, &wire.JoinReply{Tag: m.Tag, Credential: admitted.Credential, Update: admitted.Update, Head: admitted.Head})
			s.machines.Welcome(admitted.Credential.Address)
		})
	})
}

// hasGone is false of a machine that is in the roster as a stand-in.
func (s *Signer) hasGone(identity trust.PublicKey) bool {
	m, err := s.ledger.Identified(identity)
	return s.view.Fatal(err) == nil && m.End != nil
}

// admitter is the Signer as package admit sees it. It implements admit.Signer, and passes on nothing else.
type admitter struct{ s *Signer }

func (a admitter) Vouch(admission *trust.Admission) trust.Signature {
	return a.s.cfg.Signing.Sign(admission.VouchStatement(a.s.state().Network))
}

func (a admitter) Grant(terms trust.Grant, seed [32]byte) *trust.Token {
	token := a.s.state().NewToken(a.s.cfg.Signing, seed, terms)
	token.Coordinators = a.s.coordinators()
	return token
}

// TokenSeed derives from the sealing key, so that the signing key can be on a device that only signs.
func (a admitter) TokenSeed(origin []byte) [32]byte {
	if origin == nil {
		return trust.GenerateKey(a.s.env.Entropy()).Seed()
	}
	secret, recovered := a.s.cfg.Sealing.Seed(), a.s.state().Summary.Recovered()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(trust.NewStatement("token seed", a.s.state().Network, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &recovered)
		c.Fixed(origin)
	})))
	return [32]byte(mac.Sum(nil))
}

func (a admitter) Submit(u trust.Update, done func(ledger.Receipt, error)) {
	if err := a.s.outbox.Enqueue(u, done); err != nil {
		done(ledger.Receipt{}, err)
	}
}

func (a admitter) Revoke(machine trust.Target, reason string, done func(error)) {
	a.s.RevokeFor([]trust.Target{machine}, Motive{Reason: reason}, func(_ ledger.Receipt, err error) { done(err) })
}

func (a admitter) Unsealed() []*trust.Update { return a.s.outbox.Unsealed(trust.SequenceVouch) }

func (a admitter) Recovering() bool {
	return a.s.bridge.Order() != nil || a.s.sealer.OwesRecovery()
}

func (a admitter) MayIssue() error {
	if err := a.s.approver.MayVouch(); err != nil || a.s.sealer.Sound() {
		return err
	}
	if !a.s.sealer.Ready() {
		return fmt.Errorf("%w: %s", ErrBehind, cmp.Or(a.s.sealer.WaitingFor(), "it is asking whether its head is the latest"))
	}
	return fmt.Errorf("%w: a recovery is yet to be sealed", ErrBehind) // which would end the token at once
}

func (a admitter) ID() (trust.SignerID, error)      { return a.s.view.ID() }
func (a admitter) Ready() bool                      { return a.s.sealer.Ready() }
func (a admitter) RequireRecords() error            { return a.s.rollout.RequireRecords() }
func (a admitter) MayVouch() error                  { return a.s.approver.MayVouch() }
func (a admitter) Denies(k *trust.Credential) error { return a.s.Denials().Refuses(k) }
func (a admitter) Suspects(id trust.SignerID) bool  { return a.s.approver.Suspects(id) }
func (a admitter) Fatal(err error) error            { return a.s.view.Fatal(err) }
func (a admitter) JudgingTime() (time.Time, error)  { return a.s.clock.Now() }

func (a admitter) ConfirmHead(patience time.Duration, done func(error)) {
	a.s.ConfirmHead(patience, done)
}
func (a admitter) AwaitTime(patience time.Duration, done func(error)) {
	a.s.clock.AwaitTime(patience, done)
}
