package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// dropAdmissions follows a recovery, which has ended every token and permit. Those who wait for one ask again.
func (s *Signer) dropAdmissions() {
	q := &s.sequences[trust.SequenceVouch]
	for _, j := range slices.Clone(q.jobs) {
		q.remove(j)
		retry.Tell(j.waiters, ledger.Receipt{}, ErrBusy)
	}
}

// restoreCredentials logs again those that this signer's disk had, so that their machines need not be on.
// Each signer begins at another place, and passes over what the others have done.
func (s *Signer) restoreCredentials() {
	id, err := s.id()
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
	for len(r.restoring) > 0 && r.offering < window {
		k := r.restoring[0]
		if r.restoring = r.restoring[1:]; s.ledger.Directory().CheckRestoration(k) != nil {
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
		s.dropAdmissions()
	}
	restores := func(e trust.Effect) bool { return e.Kind == trust.KindRestore }
	if s.Denials().Len() > 0 && slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil || slices.ContainsFunc(b.Effects, restores) }) {
		s.env.Post(s.sealDenials) // one may name a machine that could not be revoked while it had a stand-in
	}
	s.env.Post(s.followRecovery)
}
