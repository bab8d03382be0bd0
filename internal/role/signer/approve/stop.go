package approve

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/shelf"
)

// A signer stops vouching when it sees its own removal proposed, so that a retirement's cut-off can cover all its vouches.
// It tells the proposer the height of its last one.

// ErrStopped means that the signer vouches for no more machines.
var ErrStopped = errors.New("the signer has stopped admitting, because its removal is proposed")

// drainTimeout is how long a retiring signer has to say that it has stopped
// admitting. One that says nothing is taken to be down.
const drainTimeout = 2 * time.Second

type stop struct {
	// arrivals holds the order in which proposals came to each other signer, as it last said.
	arrivals map[trust.SignerID][]trust.Hash
	// owed is set while the proposer of the signer's removal awaits its last vouch.
	owed   bool
	drains []*drain
}

// MayVouch says why the signer vouches for nobody, if that is so.
func (a *Approver) MayVouch() error {
	id, err := a.view.ID()
	if err != nil {
		return err
	}
	stops := func(h *shelf.Held) bool {
		return slices.Contains(h.Removed(), id) && (len(h.Approvals) > 1 || a.stopsAlone(h.Approvals[0].Signer, id))
	}
	if a.view.Denials().Stolen(id) || slices.ContainsFunc(a.shelf.Listed(), stops) {
		return ErrStopped
	}
	return nil
}

// Suspects reports whether an open proposal, or a denial in force, takes a signer's key for stolen.
// One signer's word counts only against the first that it named, so that a stolen key cannot stop everybody's tokens.
func (a *Approver) Suspects(id trust.SignerID) bool {
	return a.view.Denials().Stolen(id) || slices.ContainsFunc(a.shelf.Listed(), func(h *shelf.Held) bool {
		return slices.Contains(h.Removed(), id) && h.Change().Authority.HandOver(id).Stolen &&
			(len(h.Approvals) > 1 || a.namesFirst(a.shelf.Listed(), h.Approvals[0].Signer, id))
	})
}

// stopsAlone reports whether one signer's word stops this one. It stops only the first that it named, so
// that a stolen key cannot halt enrolment. If it named each of several first, the lowest stays stopped.
func (a *Approver) stopsAlone(proposer, id trust.SignerID) bool {
	for other := range id {
		var theirs []*shelf.Held
		for _, digest := range a.stop.arrivals[other] {
			if h := a.shelf.Get(digest); h != nil && !h.Discarded {
				theirs = append(theirs, h)
			}
		}
		if a.namesFirst(theirs, proposer, other) {
			return false
		}
	}
	return a.namesFirst(a.shelf.Listed(), proposer, id)
}

// namesFirst reports whether id is the first whom a proposer, all alone, would remove in some proposals.
func (a *Approver) namesFirst(proposals []*shelf.Held, proposer, id trust.SignerID) bool {
	for _, h := range proposals {
		current := slices.DeleteFunc(h.Removed(), func(id trust.SignerID) bool { return h.Authority().Active(id) == nil })
		if len(current) > 0 && len(h.Approvals) == 1 && h.Approvals[0].Signer == proposer {
			return current[0] == id
		}
	}
	return false
}

// promiseToStop waits for the disk, since the promise must outlast a crash.
func (a *Approver) promiseToStop() {
	if errors.Is(a.MayVouch(), ErrStopped) {
		a.view.Disk.Then("drained", func() {
			a.stop.owed = true
			a.checkDrains()
		})
	}
}

const notDrained = ^uint64(0)

// A drain waits until the head holds every vouch of some retiring signers.
type drain struct {
	heights map[trust.SignerID]uint64
	timer   node.Timer
	finish  func()
}

// AwaitDrain calls done once the head has the last vouch of each signer that a proposal retires, or those have said nothing for a while.
// It reports false, and does not call done, if the proposal retires nobody.
func (a *Approver) AwaitDrain(p *proposal.Proposal, done func()) bool {
	wait := &drain{heights: map[trust.SignerID]uint64{}}
	for _, id := range (&shelf.Held{Proposal: *p}).Removed() {
		if !p.Change().Authority.HandOver(id).Stolen {
			wait.heights[id] = notDrained
		}
	}
	if len(wait.heights) == 0 {
		return false
	}
	wait.finish = func() {
		wait.timer.Stop()
		a.stop.drains = slices.DeleteFunc(a.stop.drains, func(other *drain) bool { return other == wait })
		done()
	}
	wait.timer = a.view.Env.After(drainTimeout, wait.finish)
	a.stop.drains = append(a.stop.drains, wait)
	return true
}

// ReceiveDrained takes a retiring signer's word on its last vouch.
func (a *Approver) ReceiveDrained(sender trust.SignerID, m *wire.Drained) {
	for _, wait := range a.stop.drains {
		if _, awaited := wait.heights[sender]; awaited {
			wait.heights[sender] = m.Height
		}
	}
	a.checkDrains()
}

// checkDrains ends the waits that are over, and answers those of others.
func (a *Approver) checkDrains() {
	height := a.view.Head().Height()
	for _, wait := range slices.Clone(a.stop.drains) {
		over := true
		for _, last := range wait.heights {
			over = over && last <= height
		}
		if over {
			wait.finish()
		}
	}
	if a.stop.owed && a.view.Ready() && len(a.cfg.Outbox.Unsealed(trust.SequenceVouch)) == 0 {
		a.stop.owed = false
		a.cfg.Mail.Broadcast(&wire.Drained{Height: height})
	}
}
