package trust

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A suspended machine keeps its entry, its credential, its name and its address, and passes no gate. It is not gone, so a
// revocation of it stays in force through every resumption. One signer may end only a suspension that is its own alone, or one for idleness.

// A Revocation is an approved action that revokes or suspends machines.
type Revocation struct {
	// Suspend says that each Listed has a Count.
	Suspend bool
	List
	Motive Motive
}

// NewRevocation returns the action that revokes up to MaxItems machines, which must be in rising order of their slots.
func NewRevocation(machines []Target) *Revocation {
	return &Revocation{List: newList(machines, 0, func(uint32) uint16 { return 0 })}
}

// NewSuspension is NewRevocation for a suspension of machines that are in at this head.
func (s *State) NewSuspension(machines []Target) *Revocation {
	ordered := func(slot uint32) uint16 { return uint16(s.Roster.Entry(slot).Standing.Ordered) }
	return &Revocation{Suspend: true, List: newList(machines, s.Height(), ordered)}
}

func (*Revocation) kind() Kind { return KindOrder }

func (v *Revocation) codeAction(c *codec.Coder) {
	c.Bool(&v.Suspend)
	v.code(c, v.Suspend)
	v.Motive.Code(c)
}

// Fulfils reports whether the head proves that a revocation asks nothing more for one of its machines.
// That machine has gone, or approvers have suspended it since, whether or not they have resumed it too.
func (s *Sight) Fulfils(v *Revocation, item int) bool {
	at := s.At(v.Machines[item].Slot)
	entry, known := at.Known.Entry(v.Machines[item].Slot)
	return s.Ended(v.Ref(item)) || v.Suspend && known && v.Seen <= at.Height() && !v.Machines[item].awaitsOrder(entry)
}

func (m *Listed) awaitsOrder(entry roster.Entry) bool {
	return uint16(entry.Standing.Ordered) == m.Count
}

func (r *run) order(v *Revocation, item int, o Outcome) Refusal {
	old, refusal := r.named(v.Ref(item), o)
	switch {
	case refusal != 0:
		return refusal
	case !v.Suspend:
		r.vacate(KindRevoke, old)
	case !v.Machines[item].awaitsOrder(r.roster.Entry(old.Slot)):
		return ErrNothingToDo
	default:
		r.suspend(old, roster.Approvers)
	}
	return 0
}

// suspend leaves a machine that two parties have suspended to the approvers, so that no signer can lift another's suspension.
func (r *run) suspend(old *Credential, by roster.Holder) {
	entry := r.roster.Entry(old.Slot)
	standing := &entry.Standing
	if standing.Times++; by == roster.Approvers {
		standing.Ordered++
	}
	if standing.Suspended() && standing.Holder != by {
		by = roster.Approvers
	}
	standing.Holder = by
	r.roster.Set(old.Slot, entry)
	r.effects = append(r.effects, Effect{Kind: KindSuspend, Old: old, New: old})
}

// A Resumption ends suspensions. It is one signer's update, or an approved action.
// It names the count of each machine's suspensions, so one that is sealed late ends no later suspension.
type Resumption struct {
	List
	Motive Motive
}

// NewResumption returns what ends the suspensions that this head shows for up to MaxItems machines, which must be in rising order of their slots.
func (s *State) NewResumption(machines []Target) *Resumption {
	return &Resumption{List: newList(machines, 0, func(slot uint32) uint16 { return s.Roster.Entry(slot).Standing.Times })}
}

func (*Resumption) kind() Kind { return KindResumption }

func (v *Resumption) codeAction(c *codec.Coder) {
	v.code(c, true)
	v.Motive.Code(c)
}

// NewResume returns one signer's resumption, which it has yet to Sign.
func NewResume(v *Resumption, reason *Reason) Update {
	return Update{Kind: KindResume, Resumption: v, Reason: reason}
}

func (r *run) resume(u *Update, item int, o Outcome) Refusal {
	old, refusal := r.named(u.Resumption.Ref(item), o)
	if refusal != 0 {
		return refusal
	}
	entry := r.roster.Entry(old.Slot)
	switch standing := entry.Standing; {
	case !standing.Suspended():
		return ErrNothingToDo
	case standing.Times != u.Resumption.Machines[item].Count:
		return ErrSuspendedAgain
	case u.Kind == KindResume && !standing.Holder.Yields(uint16(u.Signer)):
		return ErrTooFewApprovals
	case u.Kind == KindResume && !r.mayGrant(u.Signer, entry.Binding.Tags):
		return ErrTagNotGranted
	}
	entry.Standing.Holder = 0
	r.roster.Set(old.Slot, entry)
	r.effects = append(r.effects, Effect{Kind: KindResume, Old: old, New: old})
	return 0
}
