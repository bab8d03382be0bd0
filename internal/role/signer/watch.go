package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/expiry"
)

func (s *Signer) startWatch() (err error) {
	s.watch, err = expiry.Open(expiry.Config{Env: s.env, Ledger: s.ledger, Verifier: s.verifier, Fleet: s.feed, Signer: watcher{s}})
	s.expirer = expiry.NewExpirer(s.watch)
	return err
}

// Watch returns the part of the signer that knows when machines were last seen.
func (s *Signer) Watch() *expiry.Watch { return s.watch }

// watcher is the Signer as package expiry sees it. It implements expiry.Signer, and passes on nothing else.
type watcher struct{ s *Signer }

func (w watcher) ID() (trust.SignerID, error) { return w.s.view.ID() }

func (w watcher) Current() bool {
	return w.s.sealer.Abreast() && !w.s.ledger.Directory().AwaitsRecovery() && len(w.s.client.Links()) > 0
}

func (w watcher) SignSummons(m *wire.Summons) {
	m.Signature = w.s.sealing.Summons(m)
}

func (w watcher) SignRequest(m *wire.AskExpiry) {
	m.Signature = w.s.sealing.AskExpiry(m)
}

func (w watcher) Approve(machines []trust.Target, lease trust.Lease) trust.Signature {
	return w.s.signing.Approve(trust.ExpiryStatement(w.s.state().Network, machines, lease), 0)
}

func (w watcher) Mail(to trust.PublicKey, m wire.Message) {
	w.s.mail.SendAll(to, m)
}

func (w watcher) Revoke(expiry trust.Update, reason string, done func(ledger.Receipt, error)) error {
	if err := w.s.notes.Write(expiry.Targets, Motive{Reason: reason}); err != nil {
		return err
	}
	return w.s.outbox.Enqueue(expiry, done)
}

func (w watcher) EndLeases(record *trust.Discard) error {
	id, err := w.ID()
	if err != nil {
		return err
	}
	w.s.outbox.DropRevocations(func(u *trust.Update) bool { return len(u.Leases) > 0 })
	if slices.ContainsFunc(w.s.outbox.Unsealed(trust.SequenceControl), func(u *trust.Update) bool { return u.Kind == trust.KindDiscard }) {
		w.s.outbox.Number(trust.SequenceControl, id) // one discard is enough, however long sealing is down
		return nil
	}
	return w.s.outbox.Enqueue(trust.NewRecord(record), nil)
}
