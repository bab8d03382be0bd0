package approve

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
	"meshlock/internal/role/signer/retry"
)

// drainTimeout is how long a retiring signer has to say that it has stopped
// admitting. One that says nothing is taken to be down.
const drainTimeout = 2 * time.Second

// handOver removes a signer from next, with this signer as its successor. For one
// that is already removed, it corrects the cut-off if that is to differ.
func (ap *Approver) handOver(next *trust.Authority, r *proposal.Removal) error {
	successor, err := ap.view.ID()
	if err != nil {
		return err
	}
	id, err := proposal.FindSigner(ap.view.Head().Authority(), r.Signer)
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
	cutOff, err := ap.cutOffFor(id, r)
	if old := removed.HandOver; err != nil || old != nil && old.Stolen && ap.sameCutOff(old.CutOff, cutOff) {
		return err
	}
	h := &trust.HandOver{Successor: successor, CutOff: cutOff, Stolen: r.Stolen}
	h.Signature = ap.cfg.Key.HandOver(h, removed.SigningKey)
	removed.HandOver = h
	return nil
}

// sameCutOff ignores the hashes from before a recovery, which cutOffAt leaves out.
func (ap *Approver) sameCutOff(a, b trust.Head) bool {
	return a == b || a.Height == b.Height && a.Height < ap.view.Head().Summary.Recovered()
}

// cutOffFor picks a retiring signer's last vouch rather than the head, so that
// the proposal stays the same while the log grows.
func (ap *Approver) cutOffFor(id trust.SignerID, r *proposal.Removal) (trust.Head, error) {
	height := ap.view.Head().Summary.Tallies[id].LastVouch
	switch given := r.CutOff != nil || !r.Before.IsZero(); {
	case !r.Stolen && given:
		return trust.Head{}, errors.New("only a stolen signer takes a cut-off: a retired one hands over all its vouches")
	case !r.Stolen:
	case !given || r.CutOff != nil && !r.Before.IsZero():
		return trust.Head{}, errors.New("a stolen signer needs one cut-off from before the theft: a height or a time")
	case r.CutOff == nil:
		var err error
		if height, err = ap.CutOffBy(r.Before, id); err != nil {
			return trust.Head{}, err
		}
	case ap.cfg.Standing.AmongMissing(*r.CutOff):
		return trust.Head{}, ap.errAmongMissing()
	case *r.CutOff > ap.view.Head().Height():
		return trust.Head{}, fmt.Errorf("%w: %d is above the head, %d", trust.ErrUnknownCutOff, *r.CutOff, ap.view.Head().Height())
	default:
		height = *r.CutOff
	}
	head, err := ap.cutOffAt(height)
	if errors.Is(err, ledger.ErrNotFound) && ap.view.Ledger.Directory().AwaitsRecovery() {
		err = fmt.Errorf("%w: the cut-off, block %d, is among the lost blocks, so repeat the command once the recovery is sealed", retry.ErrBehind, height)
	}
	return head, err
}

func (ap *Approver) errAmongMissing() error {
	return fmt.Errorf("%w: the cut-off may be among blocks above %d, which it lacks; repeat the command once it has caught up or a recovery is sealed, "+
		"or give that height, which shuts out every machine that the stolen signer admitted later", retry.ErrBehind, ap.view.Head().Height())
}

// cutOffAt gives only the height of a head from before a recovery, since servers may lack its block.
func (ap *Approver) cutOffAt(height uint64) (trust.Head, error) {
	if height < ap.view.Head().Summary.Recovered() {
		return trust.Head{Height: height}, nil
	}
	head, err := ap.view.Ledger.HeadAt(height)
	return head, ap.view.Fatal(err)
}

// MayVouch says why the signer vouches for nobody, if that is so.
func (ap *Approver) MayVouch() error {
	id, err := ap.view.ID()
	if err != nil {
		return err
	}
	stops := func(h *held) bool {
		return h.removes(id) && (len(h.Approvals) > 1 || ap.stopsAlone(h.Approvals[0].Signer, id))
	}
	if ap.view.Denials().Suspends(id) || slices.ContainsFunc(ap.proposals, stops) {
		return ErrStopped
	}
	return nil
}

// stopsAlone reports whether one signer's word stops this one. It stops only the first that it named, so
// that a stolen key cannot halt enrolment. If it named each of several first, the lowest stays stopped.
func (ap *Approver) stopsAlone(proposer, id trust.SignerID) bool {
	for other := range id {
		var theirs []*held
		for _, holding := range ap.arrivals[other] {
			if h := ap.findHeld(holding.ID); h != nil {
				theirs = append(theirs, h)
			}
		}
		if ap.namesFirst(theirs, proposer, other) {
			return false
		}
	}
	return ap.namesFirst(ap.proposals, proposer, id)
}

// namesFirst reports whether id is the first whom a proposer, all alone, would remove in some proposals.
func (ap *Approver) namesFirst(proposals []*held, proposer, id trust.SignerID) bool {
	current := ap.view.Head().Authority().ActiveIDs()
	for _, h := range proposals {
		if at := slices.IndexFunc(current, h.removes); at >= 0 && len(h.Approvals) == 1 && h.Approvals[0].Signer == proposer {
			return current[at] == id
		}
	}
	return false
}

// retiredBy returns the sealing keys of the signers that a proposal retires.
func (ap *Approver) retiredBy(p *proposal.Proposal) (keys []trust.PublicKey) {
	authority := ap.view.Head().Authority()
	for _, id := range authority.ActiveIDs() {
		if h := p.HandOver(id); h != nil && !h.Stolen {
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

func (ap *Approver) awaitDrain(signers []trust.PublicKey, done func()) {
	wait := &drain{heights: map[trust.PublicKey]uint64{}}
	for _, key := range signers {
		wait.heights[key] = notDrained
	}
	wait.finish = func() {
		wait.timer.Stop()
		ap.drains = slices.DeleteFunc(ap.drains, func(other *drain) bool { return other == wait })
		done()
	}
	wait.timer = ap.env.After(drainTimeout, wait.finish)
	ap.drains = append(ap.drains, wait)
}

// ReceiveDrained takes a retiring signer's word on the height of its last vouch.
func (ap *Approver) ReceiveDrained(from trust.PublicKey, m *wire.Drained) {
	for _, wait := range ap.drains {
		if _, awaited := wait.heights[from]; awaited {
			wait.heights[from] = m.Height
		}
	}
	ap.CheckDrains()
}

// CheckDrains ends the waits that are over, and answers those of others.
func (ap *Approver) CheckDrains() {
	for _, wait := range slices.Clone(ap.drains) {
		over := true
		for _, height := range wait.heights {
			over = over && height <= ap.view.Head().Height()
		}
		if over {
			wait.finish()
		}
	}
	if ap.owesDrained && ap.view.Ready() && len(ap.cfg.Outbox.Unsealed(trust.SequenceVouch)) == 0 {
		ap.owesDrained = false
		ap.mail.Broadcast(&wire.Drained{Height: ap.view.Head().Height()})
	}
}
