package control

import (
	"time"

	"meshlock/internal/operator/permit"
)

// A signer's routes for permits.
var (
	PermitListRoute = Route[None, Permits]{Path: "/v1/permits/list"}
	PermitAddRoute  = Route[NewPermit, permit.Terms]{Path: "/v1/permits/add"}
	// PermitEndRoute takes a label, and ends that permit on this disk. It needs no quorum.
	PermitEndRoute = Route[string, None]{Path: "/v1/permits/end"}
	// PermitWithdrawRoute does the same, and then waits until the log holds the withdrawal.
	PermitWithdrawRoute = Route[string, None]{Path: "/v1/permits/withdraw"}
)

// Permits are those that a signer honours.
type Permits struct {
	// Listen is where it does so. Without it, it honours none.
	Listen  string         `json:"listen,omitempty"`
	Permits []permit.Terms `json:"permits"`
}

// A NewPermit gets its date of expiry from the signer, by the clock that will judge it.
type NewPermit struct {
	permit.Terms
	Lifetime time.Duration `json:"lifetime_ns"`
}
