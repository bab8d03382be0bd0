package agent

import (
	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/gate"
)

// A view is all that the machine has verified, whatever of it the disk holds.
type view struct {
	verifier *trust.Verifier
	// head is the whole head with the evidence above it, and older is the whole one's roster.
	head  *trust.Sight
	older roster.Roster
	// floor is the height below which no entry counts, so that an old proof brings nobody back.
	floor uint64
	// undecided are the slots whose keys the block above the floor may have ended, by the word of signers that are locked on it.
	undecided []uint32
	denials   *blocklist.List
	// excluded is whom an earlier run shut out by a head that it could not store.
	excluded exclusion.List
	// left is the head from which the machine has jumped, until that jump is checked.
	left    *trust.State
	lockOff bool
}

// gateView returns the view as it now stands, to judge by.
func (v *view) gateView() gate.View {
	return gate.View{Verifier: v.verifier, Head: v.head, Floor: v.floor, Undecided: v.undecided, Denials: v.denials, Excluded: v.excluded, Left: v.left, LockOff: v.lockOff}
}

// objection returns why the holder of a credential may not exchange traffic with this machine, or nil.
func (v *view) objection(k *trust.Credential) error {
	_, err := v.gateView().Judge(k)
	return err
}

// Judge returns why the machine's gate would refuse the holder of a credential, or nil.
func (a *Agent) Judge(k *trust.Credential) error { return a.objection(k) }
