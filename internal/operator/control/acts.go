package control

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// An Act is what an operator asks to have done to machines that have joined.
type Act uint8

// The acts. A request that names none is a revocation.
const (
	Revoke Act = iota
	Suspend
	Resume
	Reinstate
)

var actWords = [...]struct{ verb, doing, done, noun string }{
	Revoke:    {"revoke", "revoking", "revoked", "revocation"},
	Suspend:   {"suspend", "suspending", "suspended", "suspension"},
	Resume:    {"resume", "resuming", "resumed", "resumption"},
	Reinstate: {"reinstate", "reinstating", "reinstated", "reinstatement"},
}

// Valid reports whether it is one of the acts.
func (a Act) Valid() bool { return int(a) < len(actWords) }

// String returns the verb, which is also the command.
func (a Act) String() string { return actWords[a].verb }

// Doing returns the present participle.
func (a Act) Doing() string { return actWords[a].doing }

// Done returns the past participle.
func (a Act) Done() string { return actWords[a].done }

// Noun returns the name of one such act.
func (a Act) Noun() string { return actWords[a].noun }

// Blocks reports whether the act shuts machines out, and so travels as a denial.
func (a Act) Blocks() bool { return a == Revoke || a == Suspend }

// Draft asks for the proposal of the act.
func (a Act) Draft(machines []trust.Target, motive Motive) Draft {
	draft := Draft{Motive: motive}
	*[...]*[]trust.Target{Revoke: &draft.Revoke, Suspend: &draft.Suspend, Resume: &draft.Resume, Reinstate: &draft.Reinstate}[a] = machines
	return draft
}

// A Suspension is the latest one of a machine that is suspended. Its Decision is zero if lost blocks have that.
type Suspension struct {
	Decision
	// Resumer names the signer that may resume the machine alone, if it may give its tags, or is AnySigner. It is empty if no signer may.
	Resumer string `json:"resumable_by,omitempty"`
}

// Code implements codec.Value.
func (s *Suspension) Code(c *codec.Coder) {
	s.Decision.Code(c)
	codeTexts(c, &s.Resumer, &s.Cause)
}

// A Return is a revocation that approvers have undone. Either part is nil if lost blocks have it.
type Return struct {
	Revoked    *Decision `json:"revoked,omitempty"`
	Reinstated *Decision `json:"reinstated,omitempty"`
}

// FetchingAlarms is the refusal of a reinstatement by a signer whose link has just opened. Nothing was signed, so ask again.
func FetchingAlarms() *Error {
	return &Error{Code: Unavailable, Message: "this signer is still fetching the machines' clone alarms", Hint: "try again shortly", Awaits: AwaitsCloneAlarms}
}
