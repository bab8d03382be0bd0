package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// drainTimeout is how long a retiring signer has to say that it has stopped
// admitting. One that says nothing is taken to be down.
const drainTimeout = 2 * time.Second

// handOver removes a signer from next, with this signer as its successor. For one
// that is already removed, it corrects the cut-off if that is to differ.
func (s *Signer) handOver(next *trust.Authority, r *proposal.Removal) error {
	successor, err := s.view.ID()
	if err != nil {
		return err
	}
	id, err := proposal.FindSigner(s.state().Authority(), r.Signer)
	if err != nil {
		return err
	}
	if id == successor {
		return errors.New("a signer cannot be its own heir: propose its removal on another signer")
	}
	removed := &next.Signers[id]
	if removed.HandOver != nil && !r.Stolen {
		return nil
	}
	cutOff, err := s.cutOffFor(id, r)
	if old := removed.HandOver; err != nil || old != nil && old.Stolen && s.sameCutOff(old.CutOff, cutOff) {
		return err
	}
	h := &trust.HandOver{Successor: successor, CutOff: cutOff, Stolen: r.Stolen}
	h.Signature = s.cfg.Signing.Sign(h.Statement(s.state().Network, removed.SigningKey))
	removed.HandOver = h
	return nil
}

// sameCutOff ignores the hashes from before a recovery, which cutOffAt leaves out.
func (s *Signer) sameCutOff(a, b trust.Head) bool {
	return a == b || a.Height == b.Height && a.Height < s.state().Summary.Recovered()
}

// cutOffFor picks a retiring signer's last vouch rather than the head, so that
// the proposal stays the same while the log grows.
func (s *Signer) cutOffFor(id trust.SignerID, r *proposal.Removal) (trust.Head, error) {
	height := s.state().Summary.Tallies[id].LastVouch
	switch given := r.CutOff != nil || !r.Before.IsZero(); {
	case !r.Stolen && given:
		return trust.Head{}, errors.New("only a stolen signer takes a cut-off: a retired one hands over all its vouches")
	case !r.Stolen:
	case !given || r.CutOff != nil && !r.Before.IsZero():
		return trust.Head{}, errors.New("a stolen signer needs one cut-off from before the theft: a height or a time")
	case r.CutOff == nil:
		var err error
		if height, err = s.cutOffBy(r.Before, id); err != nil {
			return trust.Head{}, err
		}
	case s.amongMissing(*r.CutOff):
		return trust.Head{}, s.errAmongMissing()
	case *r.CutOff > s.state().Height():
		return trust.Head{}, fmt.Errorf("%w: %d is above the head, %d", trust.ErrUnknownCutOff, *r.CutOff, s.state().Height())
	default:
		height = *r.CutOff
	}
	head, err := s.cutOffAt(height)
	if errors.Is(err, ledger.ErrNotFound) && s.ledger.Directory().AwaitsRecovery() {
		err = fmt.Errorf("%w: the cut-off, block %d, is among the lost blocks, so repeat the command once the recovery is sealed", ErrBehind, height)
	}
	return head, err
}

// amongMissing reports whether a height lies above the signer's head, and is known to be sealed or the signer's store is a backup's.
func (s *Signer) amongMissing(height uint64) bool {
	restored := s.sealer.Past().Restored && !s.sealer.Abreast()
	return s.state().Height() < height && (restored || height <= max(s.startup.HighestSealed(), s.startup.MostHeld()))
}

func (s *Signer) errAmongMissing() error {
	return fmt.Errorf("%w: the cut-off may be among blocks above %d, which it lacks; repeat the command once it has caught up or a recovery is sealed, "+
		"or give that height, which shuts out every machine that the stolen signer admitted later", ErrBehind, s.state().Height())
}

// MayLack says why the signer may lack blocks, if it has cause to think so.
func (s *Signer) MayLack() string {
	if why := s.sealer.WaitingFor(); why != "" || !s.startup.Outranked() {
		return why
	}
	return fmt.Sprintf("height %d is sealed", s.startup.HighestSealed())
}

// cutOffAt gives only the height of a head from before a recovery, since servers may lack its block.
func (s *Signer) cutOffAt(height uint64) (trust.Head, error) {
	if height < s.state().Summary.Recovered() {
		return trust.Head{Height: height}, nil
	}
	head, err := s.ledger.HeadAt(height)
	return head, s.view.Fatal(err)
}

// mayVouch says why the signer vouches for nobody, if that is so.
func (s *Signer) mayVouch() error {
	id, err := s.view.ID()
	if err != nil {
		return err
	}
	stops := func(h *held) bool {
		return h.removes(id) && (len(h.Approvals) > 1 || s.stopsAlone(h.Approvals[0].Signer, id))
	}
	if s.Denials().Suspends(id) || slices.ContainsFunc(s.proposals, stops) {
		return ErrStopped
	}
	return nil
}

// stopsAlone reports whether one signer's word stops this one. It stops only the first that it named, so
// that a stolen key cannot halt enrolment. If it named each of several first, the lowest stays stopped.
func (dk *proposalStore) stopsAlone(proposer, id trust.SignerID) bool {
	for other := range id {
		var theirs []*held
		for _, holding := range dk.arrivals[other] {
			if h := dk.findHeld(holding.ID); h != nil {
				theirs = append(theirs, h)
			}
		}
		if dk.namesFirst(theirs, proposer, other) {
			return false
		}
	}
	return dk.namesFirst(dk.proposals, proposer, id)
}

// namesFirst reports whether id is the first whom a proposer, all alone, would remove in some proposals.
func (dk *proposalStore) namesFirst(proposals []*held, proposer, id trust.SignerID) bool {
	current := dk.state().Authority().ActiveIDs()
	for _, h := range proposals {
		if at := slices.IndexFunc(current, h.removes); at >= 0 && len(h.Approvals) == 1 && h.Approvals[0].Signer == proposer {
			return current[at] == id
		}
	}
	return false
}

// retiredBy returns the sealing keys of the signers that a proposal retires.
func (s *Signer) retiredBy(p *proposal.Proposal) (keys []trust.PublicKey) {
	authority := s.state().Authority()
	for _, id := range authority.ActiveIDs() {
		if h := handOverIn(p, id); h != nil && !h.Stolen {
			keys = append(keys, authority.Signers[id].SealingKey)
		}
	}
	return keys
}

const notDrained = ^uint64(0)

// A drain waits until the head holds every vouch of some retiring signers.
type drain struct {
	heights map[trust.PublicKey]uint64 // by sealing key
	timer   node.Timer
	finish  func()
}

func (s *Signer) awaitDrain(signers []trust.PublicKey, done func()) {
	wait := &drain{heights: map[trust.PublicKey]uint64{}}
	for _, key := range signers {
		wait.heights[key] = notDrained
	}
	wait.finish = func() {
		wait.timer.Stop()
		s.drains = slices.DeleteFunc(s.drains, func(other *drain) bool { return other == wait })
		done()
	}
	wait.timer = s.env.After(drainTimeout, wait.finish)
	s.drains = append(s.drains, wait)
}

func (s *Signer) receiveDrained(from trust.PublicKey, m *wire.Drained) {
	for _, wait := range s.drains {
		if _, awaited := wait.heights[from]; awaited {
			wait.heights[from] = m.Height
		}
	}
	s.checkDrains()
}

// checkDrains ends the waits that are over, and answers those of others.
func (s *Signer) checkDrains() {
	for _, wait := range slices.Clone(s.drains) {
		over := true
		for _, height := range wait.heights {
			over = over && height <= s.state().Height()
		}
		if over {
			wait.finish()
		}
	}
	if s.owesDrained && s.sealer.Ready() && len(s.outbox.Unsealed(trust.SequenceVouch)) == 0 {
		s.owesDrained = false
		s.mail.Broadcast(&wire.Drained{Height: s.state().Height()})
	}
}

func handOverIn(p *proposal.Proposal, id trust.SignerID) *trust.HandOver {
	if p.Change == nil || int(id) >= len(p.Change.Authority.Signers) {
		return nil
	}
	return p.Change.Authority.Signers[id].HandOver
}
