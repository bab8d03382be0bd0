package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/view"
)

// ErrNoProposal reports an ID that names no proposal held here.
var ErrNoProposal = errors.New("this signer holds no such proposal")

// A Review is a verified proposal, and what this signer's log adds to it.
type Review struct {
	// Proposal has every approval that this signer knows.
	Proposal *proposal.Proposal
	// Missing is how many more signers must approve. Lost blocks may have made that more than the proposal shows.
	Missing int
	// Done says that all that the proposal asks for is in force.
	Done bool
	// Denied says that this signer has sent out its denials, and awaits its seal.
	Denied bool
	// Retracted lists the signers that have taken their approvals back, and OwnRetracted says that this is one.
	Retracted    []trust.SignerID
	OwnRetracted bool
	// Problem is why it cannot take effect, however many approve.
	Problem error
	// Adopted counts the machines that a removal hands over, and ShutOut lists
	// those that it cuts off.
	Adopted int
	ShutOut []*trust.Credential
	// StaysIn lists those that it would cut off, had an earlier removal not kept them.
	StaysIn []*trust.Credential
	// Unknown counts those that may be either or neither, since the signer has never had their credentials.
	Unknown int
	// Released lists the machines that this signer blocks and that the proposal lets back in.
	Released []*trust.Credential
	// LeftOver lists the machines that stay blocked and unsealed after a change or a release.
	LeftOver []*trust.Credential
	// Completes has the IDs of the open proposals that have enough approvals after a change.
	Completes []string
}

// Review verifies a proposal and does nothing with it.
func (s *Signer) Review(p *proposal.Proposal) (Review, error) {
	h, _, err := s.verifyCounted(p)
	if err != nil {
		return Review{}, err
	}
	return s.review(h), nil
}

// Proposals lists those that the log has yet to settle, the oldest first.
func (s *Signer) Proposals() []Review {
	var reviews []Review
	for _, h := range s.proposals {
		if !h.discarded {
			reviews = append(reviews, s.review(h))
		}
	}
	return reviews
}

// FindProposal returns the one proposal, held or lately settled, whose ID starts with a prefix.
func (dk *proposalStore) FindProposal(prefix string) (*proposal.Proposal, error) {
	var found *proposal.Proposal
	for _, h := range slices.Concat(dk.concluded, dk.proposals) {
		if prefix == "" || !strings.HasPrefix(h.ID(), strings.ToLower(prefix)) {
			continue
		}
		if found != nil && found.ID() != h.ID() {
			return nil, fmt.Errorf("more than one proposal starts with %q", prefix)
		}
		found = h.copy()
	}
	if found == nil {
		return nil, fmt.Errorf("%w: %q", ErrNoProposal, prefix)
	}
	return found, nil
}

func (s *Signer) review(h *held) Review {
	r := Review{Proposal: h.copy(), Missing: h.Missing()}
	if s.settled(h) {
		_, r.Problem = s.outcome(h)
		if r.Done = r.Problem == nil; errors.Is(r.Problem, ErrRenewing) {
			r.Problem, r.Missing, r.Denied = nil, 0, s.enforcesRemoval(h)
		}
		return r
	}
	known := s.findHeld(h.digest)
	r.Missing = s.missing(h)
	r.Denied, r.Retracted = known != nil && slices.ContainsFunc(known.denials, s.machinesTake), s.retractors(h)
	own, err := s.view.ID()
	r.OwnRetracted = err == nil && slices.Contains(r.Retracted, own)
	r.Problem = s.problem(h)
	s.foretellDenials(&r, h)
	if h.Kind != proposal.KindChange || h.Recovers() {
		return r
	}
	r.Completes = s.completedBy(h.Change)
	if r.Problem == nil && h.Missing() == 0 {
		r.Problem = s.heldBack(h)
	}
	removed := s.state().Authority().NewHandOvers(&h.Change.Authority)
	if len(removed) == 0 {
		return r
	}
	r.StaysIn = s.staysIn(h.Change)
	kept := map[trust.Target]bool{}
	for _, item := range h.Change.Revouches {
		kept[item.Machine] = true
	}
	for held := range s.ledger.Credentials() {
		switch k := s.ledger.Known(held.Slot); {
		case k == nil:
			r.Unknown++
		case !slices.Contains(removed, k.Voucher):
			if slices.Contains(removed, s.successorOf(k)) {
				r.Adopted++
			}
		case !view.CutsOff(handOverIn(&h.Proposal, k.Voucher), k):
			r.Adopted++
		case !kept[k.Target()]:
			r.ShutOut = append(r.ShutOut, k)
		}
	}
	return r
}

// foretellDenials says what a proposal does to the single signers' denials that are held here.
func (s *Signer) foretellDenials(r *Review, h *held) {
	var released, leftOver []trust.Target
	if h.Release != nil {
		released = s.Denials().ReleasedBy(h.Release)
	}
	if h.Kind == proposal.KindRelease {
		leftOver = s.Denials().DeniedBy(h.Release.Signer)
	}
	if h.Kind == proposal.KindChange {
		for _, id := range s.state().Authority().NewHandOvers(&h.Change.Authority) {
			leftOver = append(leftOver, s.Denials().DeniedBy(id)...)
		}
	}
	revoked := view.Retargeted(slices.Concat(h.Targets()...), s.view.AsLogged)
	leftOver = slices.DeleteFunc(leftOver, func(t trust.Target) bool {
		return slices.Contains(released, t) || slices.Contains(revoked, s.view.AsLogged(t))
	})
	r.Released, r.LeftOver = s.view.Logged(released), s.view.Logged(leftOver)
}

func (dk *proposalStore) removesStolen(change *trust.Change) bool {
	next := &change.Authority
	return slices.ContainsFunc(dk.state().Authority().NewHandOvers(next), func(id trust.SignerID) bool { return next.Signers[id].HandOver.Stolen })
}

// settled reports whether nothing is left to do about a proposal.
func (s *Signer) settled(h *held) bool {
	switch h.Kind {
	case proposal.KindChange:
		return s.state().Authority().Epoch >= h.Change.Authority.Epoch
	case proposal.KindRelease:
		return s.state().Summary.DenialsFrom(h.Release.Signer) >= h.Release.Before
	default:
		return s.revokedAll(h)
	}
}

// outcome returns the receipt of a settled proposal, or why it failed.
func (s *Signer) outcome(h *held) (ledger.Receipt, error) {
	if h.Kind == proposal.KindRelease {
		return ledger.Receipt{Head: s.state().Head()}, s.whyUnreleased(h.Release) // every head from the release's on shows it
	}
	if h.Kind == proposal.KindRevoke {
		batches := h.Targets()
		return s.endOf(slices.Concat(batches...), func(u *trust.Update) bool {
			return len(u.Approvals) > 0 && slices.ContainsFunc(batches, func(batch []trust.Target) bool { return slices.Equal(batch, u.Targets) })
		})
	}
	if err := s.unfinished(h.Change); err != nil {
		return ledger.Receipt{}, err
	}
	opening := &s.state().Epochs[h.Change.Authority.Epoch]
	receipt, err := s.ledger.Find(opening.Header.Height, func(e *trust.Entry) bool {
		return e.Update.Change != nil && slices.Equal(e.Update.Change.Statement(s.state().Network), h.Statements()[0])
	})
	if errors.Is(err, ledger.ErrLost) && opening.Fulfils(h.Change) {
		return ledger.Receipt{Head: s.state().Head()}, s.leftUndone(h)
	} else if errors.Is(err, ledger.ErrNotFound) && h.Recovers() {
		return receipt, fmt.Errorf("%w: another change came first; the signers that approved this recovery do so again, and `meshlock recover` says whether one is still needed", trust.ErrWrongEpoch)
	} else if errors.Is(err, ledger.ErrNotFound) {
		return s.overtaken(h)
	}
	receipt.Outcomes = nil
	return receipt, cmp.Or(s.view.Fatal(err), s.leftUndone(h))
}

// leftUndone is for a proposal whose change is sealed. A rival may have had the same change, with other revocations or no release.
func (s *Signer) leftUndone(h *held) error {
	switch {
	case !s.revokedAll(h):
		return fmt.Errorf("%w: another proposal made this change first, without all these revocations; use `meshlock revoke` if they are still wanted", trust.ErrWrongEpoch)
	case h.Release == nil || s.Denials().From(h.Release.Signer) >= h.Release.Before:
	case s.Denials().Void(h.ReleaseDenial()) && len(s.Denials().ReleasedBy(h.Release)) == 0: // a discard ended a release of nobody
	default:
		return fmt.Errorf("%w: this change was sealed without its release; use `meshlock signer release` for machines that are still blocked", trust.ErrWrongEpoch)
	}
	return nil
}

// problem applies the rules that need the log to an unsettled proposal.
func (s *Signer) problem(h *held) error {
	if h.Kind != proposal.KindChange {
		return nil
	} else if h.EndsWait() {
		return s.recoveryProblem(h)
	}
	if err := h.CheckNewKeys(); err != nil { // a stored proposal is not verified again
		return err
	}
	state := s.state()
	for _, id := range state.Authority().NewHandOvers(&h.Change.Authority) {
		handOver := handOverIn(&h.Proposal, id)
		signers := h.Change.Authority.Signers
		if !s.verifier.Verify(signers[handOver.Successor].SigningKey, handOver.Statement(state.Network, signers[id].SigningKey), handOver.Signature) {
			return fmt.Errorf("the heir's hand-over: %w", trust.ErrBadSignature)
		}
		if handOver.CutOff.Height > state.Height() {
			return ErrBehind
		}
		if head, err := s.cutOffAt(handOver.CutOff.Height); err != nil {
			return err
		} else if head != handOver.CutOff && head.Height >= state.Summary.Recovered() {
			return trust.ErrUnknownCutOff
		}
		if !handOver.Stolen && state.Summary.Tallies[id].LastVouch > handOver.CutOff.Height {
			return fmt.Errorf("%w, so propose its retirement again", trust.ErrVouchedAfterCutOff)
		}
	}
	return nil
}

// successorOf returns the current signer that has adopted a machine, or else its voucher.
func (b *base) successorOf(k *trust.Credential) trust.SignerID {
	authority, id := b.state().Authority(), k.Voucher
	for authority.Honours(k) == nil && authority.Signers[id].HandOver != nil {
		id = authority.Signers[id].HandOver.Successor
	}
	return id
}
