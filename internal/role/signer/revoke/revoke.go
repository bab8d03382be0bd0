// Package revoke is the part of a signer that acts on machines alone: it revokes or suspends them on its tickets,
// and resumes those that it has suspended.
//
// A [Revoker] signs only within a call. The hold leaves before the call returns, and any leader seals it. The denials
// that the signer holds are its only record of what is open, so an old or empty disk gets that back from other nodes.
// The log spends a ticket whatever its hold names. So a caller is answered by the state of the machines, and never by a receipt.
// If a hold ends in vain, the caller is told to ask again, or an alarm names the machine.
package revoke

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

var (
	// ErrReleased refuses a hold that no node would take.
	ErrReleased = fmt.Errorf("%w: approvers have released this signer's revocations; revoke on another signer, or run `meshlock signer refill`", trust.ErrBudgetSpent)
	// ErrOverruled ends the wait for a hold whose ticket was burnt. It is no ErrBudgetSpent, on which a command would ask for approvals.
	ErrOverruled = errors.New("approvers have released this signer's revocations, and with them this one")
	// ErrSignAgain ends the wait for a hold that was signed on an old head, and was in vain. A command that still runs repeats its request.
	ErrSignAgain = fmt.Errorf("%w: what it signed was out of date", retry.ErrBehind)
)

// Config is what a Revoker needs of its signer.
type Config struct {
	// Key is the signing key.
	Key     trust.PrivateKey
	Outbox  *outbox.Outbox
	Reasons *motive.Keeper
	// Releasing reports whether the signer holds a proposal to burn its own tickets.
	Releasing func() bool
}

// A Revoker signs one signer's holds and resumptions, and follows them to their end.
type Revoker struct {
	view *view.View
	cfg  Config

	waits  []*wait
	lapses lapses
	// sending puts the open holds that have a reason to the replicas, with its text.
	sending []sending
	// twinned are the open holds whose twins lack their motives, and explaining the unsealed motives of sealed twins.
	twinned    []openHold
	explaining []*trust.Sought
}

type sending struct {
	hold trust.Hash
	*outbox.Submission
}

// Open loads what the signer has blocked and the log has yet to.
func Open(v *view.View, cfg Config) (*Revoker, error) {
	r := &Revoker{view: v, cfg: cfg}
	r.watchTwins()
	return r, r.lapses.load(v)
}

// A Request asks to block some machines.
type Request struct {
	Machines []trust.Target
	// Suspend keeps them for a resumption.
	Suspend bool
	Motive  motive.Motive
}

// Block signs a hold for each of the machines that needs one, or fails at once with trust.ErrBudgetSpent and signs none.
// It calls done once the head shows them all revoked, or suspended. Repeating it spends nothing more.
func (r *Revoker) Block(request Request, done func(ledger.Receipt, error)) {
	request.Machines = view.Retargeted(request.Machines, r.view.Latest)
	if err := r.sign(request); err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	r.await(request, done)
}

// Fresh returns those of a request's machines for which the signer would sign a hold.
func (r *Revoker) Fresh(request Request) (fresh []trust.Target) {
	open, seen := r.open(), map[uint32]bool{}
	for _, machine := range request.Machines {
		machine = r.view.Latest(machine)
		if !r.achieved(machine, request.Suspend) && !seen[machine.Slot] && covering(open, machine, request.Suspend) == nil {
			fresh, seen[machine.Slot] = append(fresh, machine), true
		}
	}
	return fresh
}

func (r *Revoker) sign(request Request) error {
	id, err := r.view.ID()
	if err != nil {
		return err
	}
	if err := r.check(id, request); err != nil {
		return err
	}
	fresh := r.Fresh(request)
	if len(fresh) == 0 {
		return nil
	}
	if budget := r.Budget(); len(fresh) > budget && r.released(id) {
		return ErrReleased
	} else if len(fresh) > budget {
		return fmt.Errorf("%w: it may block %d more, and this would be %d", trust.ErrBudgetSpent, budget, len(fresh))
	}
	if r.view.Furthest().Authority().HasTickets() {
		err = r.signHolds(id, fresh, request)
	} else {
		err = r.signOldDenials(id, fresh, request.Motive)
	}
	r.watchTwins()
	open := r.open()
	for _, machine := range fresh {
		if covering(open, machine, request.Suspend) != nil {
			r.lapses.watch(machine, request.Suspend, r.cfg.Releasing())
		}
	}
	return err
}

// check says why no node would take the holds of a request, whatever the budget.
func (r *Revoker) check(id trust.SignerID, request Request) error {
	switch {
	case len(request.Machines) == 0:
		return errors.New("no machine is named")
	case r.view.Denials().Stolen(id):
		return trust.ErrSignerSuspended
	case request.Suspend && !r.view.Furthest().Settings().OldAgentsEnded:
		return trust.ErrOldAgents
	}
	for _, machine := range request.Machines {
		switch {
		case r.view.IsRelay(machine):
			return trust.ErrRelay
		case machine.StandsIn() && machine.Since() > r.view.Furthest().Height():
			return retry.ErrBehind
		case !r.view.StillIn(machine) && !r.view.Ledger.Directory().EverAdmitted(machine.Identity):
			if err := r.view.Unlisted(machine); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Revoker) signHolds(id trust.SignerID, machines []trust.Target, request Request) error {
	head, free := r.view.Head(), r.freeTickets(id)
	signed, reason := request.Motive.Salted(r.view.Env.Entropy())
	defer r.cfg.Reasons.Keep(reason)
	for _, machine := range machines {
		hold := &trust.Hold{Signer: id, Ticket: r.chooseTicket(id, free), Machine: machine.Ref(), Suspend: request.Suspend, Motive: signed}
		hold.Signature, hold.Twin = r.cfg.Key.Sign(hold.Statement(head.Network)), r.twinOf(hold, machine)
		if reason != nil { // it goes first, since a leader builds a block as soon as it has the hold
			r.sending = append(r.sending, sending{hold.ID(), r.cfg.Outbox.Submit(hold.Update(reason))})
		}
		if err := r.view.Feed.Deny(hold); err != nil {
			r.sendReasons()
			return fmt.Errorf("%w: %w", trust.ErrBudgetSpent, err)
		}
		free = slices.DeleteFunc(free, func(ticket trust.Ticket) bool { return ticket == hold.Ticket })
	}
	return nil
}

// sendReasons submits each open hold whose text the signer has, since a denial does not carry that, and stops once the hold has ended.
func (r *Revoker) sendReasons() {
	open := r.open()
	r.sending = slices.DeleteFunc(r.sending, func(s sending) bool {
		ended := !slices.ContainsFunc(open, func(h openHold) bool { return h.id == s.hold })
		if ended {
			s.Cancel()
		}
		return ended
	})
	for _, h := range open {
		reason := r.cfg.Reasons.Text(h.Motive.Reason)
		if reason != nil && !slices.ContainsFunc(r.sending, func(s sending) bool { return s.hold == h.id }) {
			r.sending = append(r.sending, sending{h.id, r.cfg.Outbox.Submit(h.Update(reason))})
		}
	}
}

// achieved reports whether the head leaves nothing for a hold to do. A suspension by another signer, or for idleness, is not enough, since another could lift it.
func (r *Revoker) achieved(machine trust.Target, suspend bool) bool {
	if !r.view.StillIn(r.view.AsLogged(machine)) {
		return true
	}
	holder := r.view.Standing(machine).Holder
	signer, single := holder.Signer()
	return suspend && (holder == roster.Approvers || single && r.view.IsOwn(trust.SignerID(signer)) && r.Resuming([]trust.Target{machine}) == nil)
}

// Advanced follows each new head, and each denial that may end holds. Applied is then nil.
func (r *Revoker) Advanced(applied []trust.Applied) {
	r.dropOldNotes()
	r.explainTwins(applied)
	r.dropBarred()
	if len(r.waits)+len(r.lapses.byMachine)+len(r.sending) == 0 {
		return
	}
	r.sendReasons()
	r.lapses.noteSealed(applied)
	r.lapses.review(r.open(), r.cfg.Releasing() && r.Budget() == 0)
	for _, w := range slices.Clone(r.waits) {
		r.noteSealed(w, applied)
		r.settle(w)
	}
}

// Inherit takes on what the process's last Revoker was watching, since its disk may have taken no writes.
func (r *Revoker) Inherit(last *Revoker) {
	for _, l := range last.lapses.sorted() {
		r.lapses.keep(new(*l))
	}
}
