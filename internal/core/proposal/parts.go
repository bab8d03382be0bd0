package proposal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// orderSize machines make a part that still fits one datagram, with the usual approvals.
const orderSize = 160

// ErrNeedsSwitch refuses what the rules before version 4 have no place for.
var ErrNeedsSwitch = errors.New("that needs version 4 of the rules")

// A Part is one action, with what approvers are shown of its machines.
type Part struct {
	Action trust.Action
	// Machines has a credential for each machine that the action lists or vouches for again, in the same order.
	// A reinstatement has none, since it names its machines itself.
	Machines []trust.Credential
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Coder) {
	trust.CodeAction(c, &p.Action)
	codec.List(c, &p.Machines, trust.MaxItems)
}

// Unnamed stands for a machine whose credential the proposer lacks. It is all that an approver signs of it.
func Unnamed(t trust.Target) *trust.Credential {
	return &trust.Credential{Subject: trust.Subject{Identity: t.Identity}, Slot: t.Slot, Admitted: t.Admitted}
}

// Add appends a part. A change must come last, with the credentials of the machines that it vouches for again.
func (p *Proposal) Add(action trust.Action, machines ...trust.Credential) error {
	change, isChange := action.(*trust.Change)
	switch {
	case !p.mandated() && (!isChange || len(change.Burn) > 0 || change.Dismiss):
		return ErrNeedsSwitch
	case isChange && change.Dismiss && !p.Summary().Extension.Settings.OldAgentsEnded:
		return trust.ErrOldAgents
	case len(p.Parts) == trust.MaxActions || p.countMachines()+len(machines) > MaxMachines:
		return fmt.Errorf("%w: a proposal can name %d machines", trust.ErrMalformed, MaxMachines)
	}
	p.Parts = append(p.Parts, Part{action, machines})
	return nil
}

func (p *Proposal) countMachines() (count int) {
	for _, part := range p.Parts {
		count += len(part.Machines)
	}
	return count
}

// Revoke adds the revocation of machines.
func (p *Proposal) Revoke(machines []trust.Credential, motive trust.Motive) error {
	return p.addLists(machines, orderSize, func(targets []trust.Target) trust.Action {
		action := trust.NewRevocation(targets)
		action.Motive = motive
		return action
	})
}

// Suspend adds the suspension of machines that are in at a head.
func (p *Proposal) Suspend(head *trust.State, machines []trust.Credential, motive trust.Motive) error {
	if !head.Settings().OldAgentsEnded {
		return trust.ErrOldAgents
	}
	return p.addLists(machines, orderSize, func(targets []trust.Target) trust.Action {
		action := head.NewSuspension(targets)
		action.Motive = motive
		return action
	})
}

// Resume adds the end of the suspensions that a head shows for machines.
func (p *Proposal) Resume(head *trust.State, machines []trust.Credential, motive trust.Motive) error {
	return p.addLists(machines, trust.MaxItems, func(targets []trust.Target) trust.Action {
		action := head.NewResumption(targets)
		action.Motive = motive
		return action
	})
}

// Reinstate adds the reinstatement of machines.
func (p *Proposal) Reinstate(machines []trust.Returning, motive trust.Motive) error {
	for some := range slices.Chunk(machines, trust.MaxItems) {
		if err := p.Add(&trust.Reinstatement{Machines: some, Motive: motive}); err != nil {
			return err
		}
	}
	return nil
}

// addLists sorts machines by slot, so the order in which an operator names them makes no other proposal.
// Of two admissions to one slot, the earlier has ended and is left out.
func (p *Proposal) addLists(machines []trust.Credential, size int, action func([]trust.Target) trust.Action) error {
	machines = slices.SortedFunc(slices.Values(machines), func(a, b trust.Credential) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(b.Target().Since(), a.Target().Since()))
	})
	machines = slices.CompactFunc(machines, func(a, b trust.Credential) bool { return a.Slot == b.Slot })
	for some := range slices.Chunk(machines, size) {
		if err := p.Add(action(targetsOf(some)), some...); err != nil {
			return err
		}
	}
	return nil
}

func targetsOf(machines []trust.Credential) []trust.Target {
	targets := make([]trust.Target, len(machines))
	for i := range machines {
		targets[i] = machines[i].Target()
	}
	return targets
}

// An Act is what a proposal does to a machine.
type Act uint8

// The acts.
const (
	Keep Act = iota + 1
	Revoke
	Suspend
	Resume
	Reinstate
	Amend
)

func (a Act) String() string {
	return [...]string{"", "keep", "revoke", "suspend", "resume", "reinstate", "amend"}[a]
}

// Act returns what the part does to its machines.
func (p *Part) Act() Act {
	switch action := p.Action.(type) {
	case *trust.Revocation:
		if action.Suspend {
			return Suspend
		}
		return Revoke
	case *trust.Resumption:
		return Resume
	case *trust.Reinstatement:
		return Reinstate
	case *trust.Amendment:
		return Amend
	default:
		return Keep
	}
}

// Motive returns what the part signs of why it was proposed.
func (p *Part) Motive() trust.Motive {
	u := trust.NewApproved(trust.Warrant{}, p.Action, nil)
	return u.Motive()
}

// Machines returns those to which the proposal does something. For Reinstate it gives what the action says of each, in the form of a credential.
func (p *Proposal) Machines(act Act) (machines []trust.Credential) {
	for _, part := range p.Parts {
		if part.Act() != act {
			continue
		}
		machines = append(machines, part.Machines...)
		if action, is := part.Action.(*trust.Reinstatement); is {
			for _, m := range action.Machines {
				machines = append(machines, trust.Credential{Subject: m.Subject, Fresh: m.Host, Admitted: m.Ended, Voucher: m.Voucher, Vouch: m.Vouch})
			}
		}
	}
	return machines
}
