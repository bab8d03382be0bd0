package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/role/signer/outbox"
)

// recovering is the signer's part in a recovery, and in what follows one.
type recovering struct {
	bridge *recovery.Bridge
	// sending puts the bridge's order, sent, to the replicas.
	sending *outbox.Submission
	sent    *trust.Update
	// recovered is the height of the last recovery that was acted on, and restoring the credentials yet to be offered.
	recovered uint64
	restoring []*trust.Credential
	offering  int
}

func (s *Signer) startRecovery() {
	s.recovering.bridge = recovery.New(s.env, recovery.Config{Ledger: s.ledger.Ledger, Feed: s.feed, Verifier: s.verifier, Servers: s.client.Links})
	s.env.Post(s.followRecovery)
}

// followRecovery comes after each new head and each new order.
func (s *Signer) followRecovery() {
	r := &s.recovering
	if order := r.bridge.Order(); order != r.sent {
		r.sending.Cancel()
		r.sent, r.sending = order, nil
		if order != nil {
			r.sending = s.outbox.Put(*order)
		}
	}
	if order := s.approver.BackedOrder(); order != nil {
		s.sealer.Obey(order)
	}
	if recovered := s.state().Summary.Recovered(); recovered != r.recovered {
		r.recovered = recovered
		s.restoreCredentials()
	}
}

// offerWindow is how many credentials are with the coordinator at once.
const offerWindow = 64

// restoreCredentials logs again those that this signer's disk had, so that their machines need not be on.
// Each signer begins at another place, and passes over what the others have done.
func (s *Signer) restoreCredentials() {
	id, err := s.view.ID()
	if err != nil {
		return
	}
	all := s.ledger.Restorable()
	first := len(all) * int(id) / len(s.state().Authority().Signers)
	s.recovering.restoring = slices.Concat(all[first:], all[:first])
	s.offerCredentials()
}

func (s *Signer) offerCredentials() {
	r := &s.recovering
	for len(r.restoring) > 0 && r.offering < offerWindow {
		k := r.restoring[0]
		r.restoring = r.restoring[1:]
		if s.ledger.Directory().CheckRestoration(k) != nil {
			continue
		}
		r.offering++
		s.client.Submit(new(trust.NewRestoration(r.recovered, k)), func(client.Receipt, error) {
			r.offering--
			s.offerCredentials()
		})
	}
}

// afterBlocks does what recoveries and restored credentials among new blocks call for.
func (s *Signer) afterBlocks(applied []trust.Applied) {
	if slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil }) {
		s.outbox.DropVouches()
	}
	restores := func(e trust.Effect) bool { return e.Kind == trust.KindRestore }
	if s.Denials().Len() > 0 && slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil || slices.ContainsFunc(b.Effects, restores) }) {
		s.env.Post(s.sealDenials) // one may name a machine that could not be revoked while it had a stand-in
	}
	s.env.Post(s.followRecovery)
}
