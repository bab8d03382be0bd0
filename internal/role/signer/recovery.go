package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/recovery"
)

// ErrNothingLost means that a recovery is not called for.
var ErrNothingLost = errors.New("this signer is voting and knows of no lost block, so there is nothing to recover here; a signer whose status says that it waits can propose it")

var errBlocksLost = errors.New("this signer knows of sealed blocks that it lacks, so ending the wait is not enough; run `meshlock recover` on this signer")

// recovering is the signer's part in a recovery, and in what follows one.
type recovering struct {
	bridge *recovery.Bridge
	// sending puts the bridge's order, sent, to the replicas.
	sending *submission
	sent    *trust.Update
	// backed is the order that this signer's operator has proposed, approved or imported
	// during this run, and obeyed the one that has ended its wait.
	backed trust.Hash
	obeyed *trust.Update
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

// asLogged returns what the directory calls a target's machine, whether either is a stand-in or not.
func (b *base) asLogged(target trust.Target) trust.Target {
	directory, k := b.ledger.Directory(), b.ledger.Known(target.Slot)
	if target.Since() <= b.state().Height() && (directory.Holder(target) != nil || directory.Meant(target) != nil && (k == nil || target.Names(k.Target()))) {
		return directory.Slot(target.Slot).Target()
	}
	return target
}

// sealable is asLogged only for a target that the log would refuse: a stand-in's if the lost blocks
// have turned up, or that of a credential which is lost.
func (b *base) sealable(target trust.Target) trust.Target {
	if directory := b.ledger.Directory(); directory.Holder(target) != nil && (b.state().Summary.Recovered() > 0 || directory.AwaitsRecovery()) {
		return target
	}
	return b.asLogged(target)
}

// unlisted explains a target of which the directory has no record. It returns nil for one that went in lost blocks.
func (s *Signer) unlisted(target trust.Target) error {
	k := s.ledger.Directory().Slot(target.Slot)
	switch holds := s.state().Holds(target); {
	case holds && k.StandsIn():
		return fmt.Errorf("the machine at %s is not revoked: the log lacks its credential, so name it by that address", k.MeshAddress())
	case !holds && target.Since() < s.state().Summary.Recovered():
		return nil
	}
	return fmt.Errorf("machine %s in slot %d: %w", target.Identity, target.Slot, trust.ErrNoSuchMachine)
}

// sound reports whether the log runs without a recovery, as far as this signer knows.
func (s *Signer) sound() bool {
	return s.voter.Ready() && !s.ledger.Directory().AwaitsRecovery() && !s.owesRecovery()
}

// draftRecovery returns the open recovery that would do for the highest known head, or else a new one.
// If it is to keep tokens and no block is known to be lost, that is only a resumption.
func (s *Signer) draftRecovery(keepTokens bool) (*proposal.Proposal, error) {
	from := s.recovering.bridge.Furthest()
	for _, h := range s.proposals {
		if h.Recovers() && !h.discarded && from.CheckRecovery(h.Change) == nil && (h.Missing() == 0 || h.Change.Recovery.From == from.Height()) {
			return h.copy(), nil
		}
	}
	switch shown := s.feed.Shown(); {
	case s.sound():
		return nil, ErrNothingLost
	case keepTokens && !s.lacksBlocks():
		p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Epochs, Change: &trust.Change{Authority: from.Authority().Next()}}
		_ = s.revokeOrRelease(p, nil) // it removes nobody and keeps nobody
		return p, nil
	case shown != nil && s.feed.Lost() == nil:
		return nil, fmt.Errorf("%w: it may yet get the blocks up to height %d", ErrBehind, shown.Height())
	case shown != nil && shown.Height() > from.Height():
		return nil, fmt.Errorf("%w: height %d is sealed, and no machine has given its roster yet", ErrBehind, shown.Height())
	}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Proof(), Change: trust.NewRecovery(&from.Trail)}
	if order := s.recovering.bridge.Order(); order != nil && order.Change.Recovery.From == from.Height() {
		p.Approvals = approvalsOf(order.Approvals) // it has crossed on this one, and no longer holds the proposal
	}
	return p, nil
}

// completeProof fills in a recovery that was mailed with only the ends of its proof. A signer that
// has yet to fetch the head beyond the lost blocks cannot, and waits for the mail to be repeated.
func (b *base) completeProof(p *proposal.Proposal) {
	epochs, last := b.feed.Furthest().Epochs, p.Proof[len(p.Proof)-1]
	if p.Recovers() && len(p.Proof) == 2 && uint64(last.Header.Epoch) < uint64(len(epochs)) {
		p.Proof = append(slices.Clip(epochs[:last.Header.Epoch+1]), last)
	}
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

// recoveryProblem keeps a signer that has the log from approving its loss. It may end
// another's wait at the same head, for those that vote may be too few to do so by themselves.
func (s *Signer) recoveryProblem(h *held) error {
	own, from := s.state().Height(), s.state().Height()
	if h.Recovers() {
		from = h.Change.Recovery.From
	} else if s.lacksBlocks() {
		return errBlocksLost
	}
	if h.Missing() > 0 && s.sound() && (own > from || own == from && !slices.ContainsFunc(s.startup.Starters(), h.approvedBy)) {
		return ErrNothingLost
	}
	return nil
}

func (h *held) approvedBy(id trust.SignerID) bool { return slices.Contains(h.approvers(), id) }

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
