// Package draft turns an operator's request into a proposal. It approves nothing, and stores nothing.
//
// The same request on the same log gives the same proposal, so that the approvals of several operators add up.
// A [Drafter] uses the signing key only for what a proposal carries: an heir's hand-over, and new vouches.
package draft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/doubt"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/role/signer/theft"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

// ErrNothingToDo means that all that a draft asks for is already so.
var ErrNothingToDo = errors.New("there is nothing to change")

// A Draft asks for one thing: to act on machines in one way, to recover, or else to change the authority.
type Draft struct {
	// Reinstate names the admissions that were revoked.
	Revoke, Suspend, Resume, Reinstate []trust.Target
	Amend                              []amend.Wish
	Motive                             motive.Motive
	// Release names a signer whose tickets are to be burnt, besides any in the Edit.
	Release string
	// Edit's removals make this signer the successor.
	Edit proposal.Edit
	// Recover continues the log from the highest known head, without the blocks that are lost.
	Recover bool
	// KeepTokens has it only end the wait for machines, if no block is known to be lost.
	KeepTokens bool
}

// Machines returns what the draft asks for some machines. It is zero if that names none. An amendment's machines are in its wishes.
func (d *Draft) Machines() (proposal.Act, []trust.Target) {
	for i, machines := range [][]trust.Target{d.Revoke, d.Suspend, d.Resume, d.Reinstate} {
		if len(machines) > 0 {
			return proposal.Revoke + proposal.Act(i), machines
		}
	}
	if len(d.Amend) > 0 {
		return proposal.Amend, nil
	}
	return 0, nil
}

func (d *Draft) removesOnlyStolen() bool {
	return len(d.Edit.Remove) > 0 && !slices.ContainsFunc(d.Edit.Remove, func(r proposal.Removal) bool { return !r.Stolen })
}

// A Drafter writes one signer's proposals. It only reads the parts that it is given.
type Drafter struct {
	View *view.View
	// Key is the signing key.
	Key     trust.PrivateKey
	Shelf   *shelf.Shelf
	Doubts  *doubt.List
	Stamps  *stampbook.Book
	Sealer  *vote.Sealer
	Bridge  *recovery.Bridge
	Rollout *rollout.Tracker
	// MayVouch says why the signer vouches for nobody, if that is so.
	MayVouch func() error
}

// Write writes a proposal, or finds the open one that asks for the same. It may first have to ask a quorum, for a cut-off by time.
func (dr *Drafter) Write(d Draft, done func(*proposal.Proposal, error)) {
	if !slices.ContainsFunc(d.Edit.Remove, dr.untimed) {
		done(dr.write(d, false))
		return
	}
	// The head is the answer only if it is the latest. The quorum's stamps arrive ahead of their replies.
	// A theft cannot wait for the coordinator, so the question also goes through the machines.
	attested := dr.Sealer.AskThroughMachines()
	dr.Sealer.ConfirmHead(cutOffPatience, func(err error) { done(dr.write(d, attested() || err == nil)) })
}

// WriteNow is Write with no quorum asked.
func (dr *Drafter) WriteNow(d Draft) (*proposal.Proposal, error) { return dr.write(d, false) }

// write is told whether a quorum has just confirmed the head.
func (dr *Drafter) write(d Draft, confirmed bool) (p *proposal.Proposal, err error) {
	p = proposal.New(&dr.View.Head().Trail)
	switch act, machines := d.Machines(); {
	case d.Recover:
		p, err = dr.recovery(d.KeepTokens)
	case len(d.Amend) > 0:
		err = dr.amend(p, d.Amend, d.Motive)
	case act == proposal.Revoke:
		p = proposal.New(&dr.View.Furthest().Trail)
		fallthrough
	case act != 0:
		err = dr.act(p, act, machines, d.Motive)
	default:
		if d.Release != "" {
			d.Edit.Release = append(slices.Clip(d.Edit.Release), d.Release)
		}
		at := dr.View.Head()
		if later := dr.View.Furthest(); later.Authority().Epoch > at.Authority().Epoch && d.removesOnlyStolen() {
			at, p = later, proposal.New(&later.Trail) // machines take approvals of their newest epoch only
		}
		if err = dr.change(p, at, &d.Edit, confirmed); errors.Is(err, ErrNothingToDo) {
			err = cmp.Or(dr.checkNotUndone(&d.Edit), err)
		}
	}
	if err != nil {
		return nil, dr.Rollout.Explain(err)
	}
	if err := dr.Rollout.CheckOldChange(p); err != nil {
		return nil, err
	}
	keptOut, err := dr.View.KeptOut(p)
	if err != nil {
		return nil, err
	}
	least := ledger.NonceAfter(keptOut)
	if change := p.Change(); change != nil && p.Authority().HasTickets() && change.RemovesStolen(p.Authority()) {
		least += theft.Traced
	}
	p.Nonce += least
	for _, open := range dr.Shelf.Listed() {
		if sameRequest(p, &open.Proposal) && open.Nonce >= least && d.Motive.Joins(open.Parts[0].Motive(), open.Reason) && !dr.cancelledBy(open.Hash, dr.View.IsOwn) {
			return open.Copy(), nil
		}
	}
	if id, _ := dr.View.Number(); d.Motive.Permit != (trust.PublicKey{}) && p.Authority().HasTickets() {
		p.Nonce += uint64(id) << 16 // or the approvals that one permit gives at two signers would add up
	}
	for p.Authority().HasTickets() && len(p.Approvals) == 0 && dr.cancelledBy(p.Digest(), func(trust.SignerID) bool { return true }) {
		p.Nonce++
	}
	return p, nil
}

// cancelledBy reports whether one of some signers has taken back its approval of a proposal.
func (dr *Drafter) cancelledBy(digest trust.Hash, among func(trust.SignerID) bool) bool {
	held := dr.Shelf.Get(digest)
	return held != nil && held.Discarded || slices.ContainsFunc(dr.View.Head().Authority().ActiveIDs(), func(id trust.SignerID) bool {
		return among(id) && dr.View.Ledger.Directory().Registry.Cancelled(id, digest)
	})
}

// sameRequest reports whether two proposals do the same to the same machines. They may differ in
// their nonces, their motives, the heights at which they were written, and who vouches for a reinstatement.
func sameRequest(a, b *proposal.Proposal) bool {
	return a.Opening().Header == b.Opening().Header && slices.EqualFunc(a.Parts, b.Parts, func(x, y proposal.Part) bool {
		switch action := x.Action.(type) {
		case *trust.Revocation:
			other, is := y.Action.(*trust.Revocation)
			return is && action.Suspend == other.Suspend && slices.Equal(action.Machines, other.Machines) && sameMachines(x.Machines, y.Machines)
		case *trust.Resumption:
			other, is := y.Action.(*trust.Resumption)
			return is && slices.Equal(action.Machines, other.Machines) && sameMachines(x.Machines, y.Machines)
		case *trust.Reinstatement:
			other, is := y.Action.(*trust.Reinstatement)
			return is && slices.EqualFunc(action.Machines, other.Machines, func(m, n trust.Returning) bool {
				return m.Subject == n.Subject && m.Ended == n.Ended && m.Host == n.Host
			})
		case *trust.Amendment:
			other, is := y.Action.(*trust.Amendment)
			return is && slices.Equal(action.Machines, other.Machines)
		default:
			return approve.SameAction(x.Action, y.Action)
		}
	})
}

func sameMachines(a, b []trust.Credential) bool {
	return slices.EqualFunc(a, b, func(x, y trust.Credential) bool { return x.Target() == y.Target() })
}

// recovery returns the open one that would do for the highest known head, or else a new one.
// If it is to keep tokens and no block is known to be lost, that only ends the wait.
func (dr *Drafter) recovery(keepTokens bool) (*proposal.Proposal, error) {
	from, feed := dr.Bridge.Furthest(), dr.View.Feed
	for _, h := range dr.Shelf.Listed() {
		if h.Recovers() && from.CheckRecovery(h.Change()) == nil && (h.Missing() == 0 || h.Change().Recovery.From == from.Height()) {
			return h.Copy(), nil
		}
	}
	switch shown := feed.Shown(); {
	case dr.Sealer.Sound():
		return nil, approve.ErrNothingLost
	case keepTokens && !dr.Sealer.LacksBlocks():
		p := proposal.New(&from.Trail)
		return p, p.Add(&trust.Change{Authority: from.Authority().Next()})
	case shown != nil && feed.Lost() == nil:
		return nil, fmt.Errorf("%w: it may yet get the blocks up to height %d", retry.ErrBehind, shown.Height())
	case shown != nil && shown.Height() > from.Height():
		return nil, fmt.Errorf("%w: height %d is sealed, and no machine has given its roster yet", retry.ErrBehind, shown.Height())
	}
	p := proposal.NewRecovery(&from.Trail)
	if order := dr.Bridge.Order(); order != nil && order.Change.Recovery.From == from.Height() { // it has crossed on this one, and no longer holds the proposal
		if order.Warrant != nil {
			p.Nonce = order.Warrant.Nonce
		}
		for _, vote := range order.Approvals {
			p.Approvals = append(p.Approvals, proposal.Approval{Signer: vote.Signer, Signatures: []trust.Signature{vote.Signature}})
		}
	}
	return p, nil
}
