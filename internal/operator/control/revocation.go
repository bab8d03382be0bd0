package control

import (
	"time"

	"meshlock/internal/core/trust"
)

// RevokeWorkflow has a signer find some machines and act on them, with no question asked.
var RevokeWorkflow = Workflow[RevokeRequest, Revocation]{Path: "/v1/workflows/revoke"}

// ProposedRoute lists the waiting proposals that would do something to a machine, without saying what else they do.
var ProposedRoute = Route[Proposed, []Review]{Path: "/v1/proposals/concerning"}

// Proposed is an act on the machine with an identity.
type Proposed struct {
	Act      Act             `json:"act"`
	Identity trust.PublicKey `json:"identity"`
}

// RevokeRequest gives machines by name, mesh address or key.
type RevokeRequest struct {
	Act      Act      `json:"act,omitempty"`
	Machines []string `json:"machines"`
	Motive
	// Timeout bounds each step.
	Timeout time.Duration `json:"timeout_ns"`
}

// Revocation is the result of an Act on some machines.
type Revocation struct {
	// Machines are those that this run acts on, and AlreadyGone those that it need not.
	Machines    []Machine `json:"machines"`
	AlreadyGone []Machine `json:"already_gone,omitempty"`
	// Unchanged are those that were already suspended, or already let in.
	Unchanged []Machine `json:"unchanged,omitempty"`
	// Receipt is of the last update that was sealed, if every one was.
	Receipt   *Receipt  `json:"receipt,omitempty"`
	Proposals []Outcome `json:"proposals,omitempty"`
	// OtherSigners could each do it alone, by this signer's log. They are named while proposals are pending.
	OtherSigners []string `json:"signers_with_budget,omitempty"`
}

// Outcome is the result of proposing or approving.
type Outcome struct {
	Review
	// Receipt is set if the proposal had its last approval and was sealed.
	Receipt *Receipt `json:"receipt,omitempty"`
	// AlreadyGone counts the machines that left or were revoked before the proposal could revoke them.
	AlreadyGone int `json:"already_gone,omitempty"`
}

// Pending returns the IDs of those proposals that are not in force yet.
func Pending(outcomes ...Outcome) (ids []string) {
	for _, o := range outcomes {
		if !o.Done {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

// Enforcement is how far a change has spread, on the machines' own word.
type Enforcement struct {
	// Complete says that no machine is Unconfirmed.
	Complete  bool `json:"complete"`
	Machines  int  `json:"machines"`
	Confirmed int  `json:"confirmed"`
	// NotReached counts the machines that gave no answer, in either list.
	NotReached int `json:"not_reached"`
	// Off, despite its name, has the machines that were not reached and do not fail the wait, since the caller allowed that or they are shut out themselves.
	// Nothing shows whether they run.
	// Unconfirmed has the others that have not confirmed.
	Off         []MachineReport `json:"off"`
	Unconfirmed []MachineReport `json:"unconfirmed"`
	Seconds     float64         `json:"seconds"`
}

// An Effect says how far a revocation had come when it failed. An Error has none if that is unknown.
type Effect string

// The effects, in the order in which a revocation passes through them.
const (
	// EffectNone means that nothing was done.
	EffectNone Effect = "none"
	// EffectSigned means that the signer holds the denial, and that no other node is known to.
	EffectSigned Effect = "signed"
	// EffectSpreading means that other nodes hold the denial, which machines enforce as they hear it.
	EffectSpreading Effect = "spreading"
	// EffectSealed means that the log has the revocation, and that no majority of replicas has confirmed storing it.
	EffectSealed Effect = "sealed"
)

// WithEffect says how far the revocation had come.
func (e *Error) WithEffect(effect Effect) *Error {
	e.Effect = effect
	return e
}
