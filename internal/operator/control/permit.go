package control

import (
	"time"

	"meshlock/internal/core/trust"
)

// A signer's routes for permits. WithdrawRoute ends one, by its key.
var (
	PermitListRoute = Route[None, Permits]{Path: "/v1/permits/list"}
	PermitAddRoute  = Route[NewPermit, Permit]{Path: "/v1/permits/add"}
)

// Permits are those that the log has not ended.
type Permits struct {
	// Listen is where this signer serves its own. Without it, it serves none.
	Listen  string   `json:"listen,omitempty"`
	Permits []Permit `json:"permits"`
}

// A Permit lets the holder of a key fetch tokens from one signer.
type Permit struct {
	Key trust.PublicKey `json:"key"`
	// Issuer names the signer that serves it, and Own says that this is the signer that was asked.
	Issuer string `json:"issuer,omitempty"`
	Own    bool   `json:"own,omitempty"`
	// Label names the permit, and every token that it fetches.
	Label string `json:"label"`
	// Depot is the only depot allowed, unless it is empty.
	Depot string `json:"depot,omitempty"`
	// PerDay caps the machines that one UTC day's tokens may admit.
	PerDay        uint32        `json:"per_day"`
	TokenLifetime time.Duration `json:"token_lifetime_ns"`
	Expires       time.Time     `json:"expires"`
	// Height is that at which it was made.
	Height uint64 `json:"height,omitempty"`
	// Spent counts against PerDay on Day.
	Day   time.Time `json:"day,omitzero"`
	Spent uint32    `json:"spent"`
	// Withdrawn says that this signer has begun its withdrawal, which the log does not hold yet.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// A NewPermit gets its date of expiry from the signer, by the clock that will judge it.
type NewPermit struct {
	Permit
	Lifetime time.Duration `json:"lifetime_ns"`
}
