package control

import "meshlock/internal/core/trust"

// SharedRoute says whether another node is known to hold the denials that a signer has made.
var SharedRoute = Route[None, bool]{Path: "/v1/denials/shared"}

// ExportRoute is ReviewRoute, and adds to the text the proof of its machines' names.
var ExportRoute = Route[string, Review]{Path: "/v1/proposals/export"}

// The states of an UnsealedRevocation.
const (
	// RevocationPending blocks its machine, and is sealed as soon as sealing works.
	RevocationPending = "pending"
	// RevocationUnsealed blocks its machine, and cannot be sealed as it is.
	RevocationUnsealed = "unsealed"
	// RevocationLapsed blocks nothing, because its signer spent its ticket on another machine.
	RevocationLapsed = "lapsed"
)

// An UnsealedRevocation names a machine that the log still has.
type UnsealedRevocation struct {
	Name     string          `json:"name"`
	Identity trust.PublicKey `json:"identity"`
	// By has its one signer, or its approvers.
	By    []string `json:"by"`
	State string   `json:"state"`
	// Suspends says that the asked server holds it as a suspension, and Approved that it is no single signer's.
	Suspends bool `json:"suspends,omitempty"`
	Approved bool `json:"approved,omitempty"`
	// HeldHere says that the asked server holds it. HeldBy names the machines with a denial alarm that say they do.
	HeldHere bool     `json:"held_here"`
	HeldBy   []string `json:"reported_held_by,omitempty"`
}
