package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/wire"
)

// ErrNothingLost means that a recovery is not called for.
var ErrNothingLost = errors.New("this signer is voting and knows of no lost block, so there is nothing to recover")

// recovering is the signer's part in a recovery, and in what follows one.
type recovering struct {
	bridge *recovery.Bridge
	// sending puts the bridge's order, sent, to the replicas.
	sending *submission
	sent    *trust.Update
	// backed is the recovery that this signer's operator has proposed, approved or imported during this run.
	backed trust.Hash
	// recovered is the height of the last recovery that was acted on, and restoring the credentials yet to be offered.
	recovered uint64
	restoring []*trust.Credential
	offering  int
}

func (s *Signer) startRecovery() error {
	s.recovering.bridge = recovery.New(s.env, recovery.Config{Ledger: s.ledger.Ledger, Feed: s.feed, Verifier: s.verifier, Servers: s.client.Links})
	s.env.Post(s.followRecovery)
	return nil
}

// EndedByRecovery reports whether a token or permit that was issued at a height has ended, as its withdrawal may be lost.
func (b *base) EndedByRecovery(issued uint64) bool { return issued < b.state().Summary.Recovered() }

// unlisted explains a target of which the directory has no record. It returns nil for one that went in lost blocks.
func (s *Signer) unlisted(target trust.Target) error {
	address, k := trust.MeshAddress(target.Slot), s.ledger.Directory().Slot(target.Slot)
	switch holds := s.state().Holds(target); {
	case target.StandsIn() && k != nil && !k.StandsIn():
		return fmt.Errorf("the machine at %s is not revoked: its credential has just turned up, so name it again", address)
	case holds && k.StandsIn():
		return fmt.Errorf("the machine at %s is not revoked: the log lacks its credential, so name it by that address", address)
	case !holds && !target.StandsIn() && target.Admitted < s.state().Summary.Recovered():
		return nil
	}
	return fmt.Errorf("machine %s in slot %d: %w", target.Identity, target.Slot, trust.ErrNoSuchMachine)
}

// sound reports whether the log runs without a recovery, as far as this signer knows.
func (s *Signer) sound() bool {
	return s.voter.Ready() && !s.ledger.Directory().AwaitsRecovery()
}

// draftRecovery returns the open recovery that would do for the highest known head, or else a new one.
func (s *Signer) draftRecovery() (*proposal.Proposal, error) {
	from := s.recovering.bridge.Furthest()
	for _, h := range s.proposals {
		if h.Recovers() && !h.discarded && from.CheckRecovery(h.Change) == nil && (h.Missing() == 0 || h.Change.Recovery.From == from.Height()) {
			return h.copy(), nil
		}
	}
	switch shown := s.feed.Shown(); {
	case s.sound():
		return nil, ErrNothingLost
	case shown != nil && s.feed.Lost() == nil:
		return nil, fmt.Errorf("%w: it may yet get the blocks up to height %d", ErrBehind, shown.Height())
	case shown != nil && shown.Height() > from.Height():
		return nil, fmt.Errorf("%w: height %d is sealed, and no machine has given its roster yet", ErrBehind, shown.Height())
	}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Proof(), Change: trust.NewRecovery(&from.Trail)}
	if order := s.recovering.bridge.Order(); order != nil && order.Change.Recovery.From == from.Height() {
		for _, vote := range order.Approvals { // it has crossed on this one, and no longer holds the proposal
			p.Approvals = append(p.Approvals, proposal.Approval{Signer: vote.Signer, Signatures: []trust.Signature{vote.Signature}})
		}
	}
	return p, nil
}

// verifyRecovery checks a recovery by its own proof, since the signer's log may lack even its epoch.
func (s *Signer) verifyRecovery(p *proposal.Proposal) (merged, known *held, err error) {
	own := s.state()
	if err := p.Verify(s.verifier, own.Network); err != nil {
		return nil, nil, err
	}
	if epoch := min(own.Authority().Epoch, p.Authority().Epoch); !slices.ContainsFunc(p.Proof, func(k trust.Checkpoint) bool { return k.Header == own.Epochs[epoch].Header }) {
		return nil, nil, fmt.Errorf("the proposal's history: %w", trust.ErrBrokenChain)
	}
	merged = &held{Proposal: *p, digest: digestOf(p)}
	merged.Approvals = slices.Clone(p.Approvals)
	if known = s.findHeld(merged.digest); known != nil {
		err = merged.Merge(&known.Proposal)
	}
	return merged, known, err
}

// recoveryProblem keeps a signer that has the log from approving its loss.
func (s *Signer) recoveryProblem(h *held) error {
	if h.Missing() > 0 && s.sound() && s.state().Height() >= h.Change.Recovery.From {
		return ErrNothingLost
	}
	return nil
}

func orderOf(h *held) *trust.Update {
	return &trust.Update{Kind: trust.KindChange, Change: h.Change, Approvals: h.Votes(0)}
}

// followRecovery comes after each new head and each new order.
func (s *Signer) followRecovery() {
	r := &s.recovering
	if order := r.bridge.Order(); order != r.sent {
		r.sending.cancel()
		if r.sent, r.sending = order, nil; order != nil {
			r.sending = s.submit(*order)
		}
	}
	if order := s.backedOrder(); order != nil {
		s.obey(order)
	}
	if recovered := s.state().Summary.Recovered(); recovered != r.recovered {
		r.recovered = recovered
		s.restoreCredentials()
	}
}

// backedOrder returns the recovery that has this run's operator behind it, once it has all its approvals.
func (s *Signer) backedOrder() *trust.Update {
	if h := s.findHeld(s.recovering.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return orderOf(h)
	}
	return nil
}

// obey ends the wait for machines, once the head is one that the order may follow.
func (s *Signer) obey(order *trust.Update) {
	if !s.voter.Ready() && s.state().CheckOrder(s.verifier, order) == nil {
		if s.recovering.bridge.Order() == nil {
			s.recovering.bridge.Enact(order)
			s.env.Post(s.followRecovery)
		}
		s.EndWait()
	}
}

// urge answers another signer's roll call.
func (s *Signer) urge(via node.Link, to trust.PublicKey, call *wire.RollCall) {
	if order := s.backedOrder(); order != nil {
		m := &wire.GoAhead{Order: *order}
		m.Signature = s.cfg.Sealing.Sign(m.Statement(s.state().Network, call.Nonce))
		s.mail(via, to, m)
	}
}

func (s *Signer) receiveGoAhead(sender trust.SignerID, m *wire.GoAhead) {
	statement := m.Statement(s.state().Network, s.voting.rollCall.Nonce)
	if !s.canvass.waived && s.state().Authority().CheckVote(s.verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		s.obey(&m.Order)
	}
}

// dropAdmissions follows a recovery, which has ended their tokens. Their machines ask again.
func (s *Signer) dropAdmissions() {
	q := &s.sequences[trust.SequenceVouch]
	for _, j := range slices.Clone(q.jobs) {
		q.remove(j)
		tell(j.waiters, ledger.Receipt{}, ErrBusy)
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
	if s.Denials().Len() > 0 && slices.ContainsFunc(applied, func(b trust.Applied) bool { return slices.ContainsFunc(b.Effects, restores) }) {
		s.env.Post(s.sealDenials) // one may name a machine that could not be revoked while it had a stand-in
	}
	s.env.Post(s.followRecovery)
}
