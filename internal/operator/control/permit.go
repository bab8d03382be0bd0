package control

import (
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
)

// A signer's routes for permits. WithdrawRoute ends one, by its key.
var (
	PermitListRoute = Route[None, Permits]{Path: "/v1/permits/list"}
	// PermitCreateRoute makes a permit and its secret, or gives those that the same request key has made before.
	PermitCreateRoute = Route[NewPermit, CreatedPermit]{Path: "/v1/permits/request"}
	// PermitsWithdrawnRoute lists those whose withdrawal is in the log, oldest first.
	PermitsWithdrawnRoute = Route[None, []Permit]{Path: "/v1/permits/withdrawn"}
	// PermitCheckRoute finds a live permit that the signer serves, with no quorum asked.
	PermitCheckRoute = Route[trust.PublicKey, Permit]{Path: "/v1/permits/check"}
	// AuthenticateRoute is the same for a new request. It asks a quorum about another signer's permit.
	AuthenticateRoute = Route[trust.PublicKey, Permit]{Path: "/v1/permits/authenticate"}
	// PermitAcceptRoute lets another signer's permit revoke and suspend here.
	PermitAcceptRoute = Route[trust.PublicKey, Receipt]{Path: "/v1/permits/accept"}
	// FetchRoute issues a token on a permit.
	FetchRoute = Route[TokenFetch, Token]{Path: "/v1/permits/fetch"}
)

// A CreatedPermit comes with the seed of its key, which is a secret.
type CreatedPermit struct {
	Permit
	Seed trust.Hash `json:"seed"`
	// Repeated says that an earlier request made it.
	Repeated bool `json:"repeated,omitempty"`
}

// Permits are those that the log has not ended.
type Permits struct {
	// Listen is where this signer serves them. Without it, it serves none.
	Listen string `json:"listen,omitempty"`
	// API is set if this signer serves the HTTP API.
	API     *API     `json:"api,omitempty"`
	Permits []Permit `json:"permits"`
}

// API says how a signer's HTTP API is reached.
type API struct {
	URL string `json:"url"`
	// Certificate is the signer's own, in PEM. It is empty if the operator has supplied another.
	Certificate string `json:"certificate,omitempty"`
}

// The scopes of a Permit.
const (
	ScopeTokens = "tokens"
	ScopeRead   = "read"
	ScopeRevoke = "revoke"
	// ScopeSuspend covers suspending, resuming and proposing a reinstatement.
	ScopeSuspend = "suspend"
	// ScopeWithdraw covers the tokens of others too. ScopeTokens covers only those that the permit fetched.
	ScopeWithdraw = "withdraw"
)

// scopeNames are in the order of the bits of a trust.Scope.
var scopeNames = []string{ScopeTokens, ScopeRead, ScopeRevoke, ScopeSuspend, ScopeWithdraw}

// ScopeNames spells out a set of scopes.
func ScopeNames(scopes trust.Scope) (names []string) {
	for bit, name := range scopeNames {
		if scopes&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ParseScopes is the reverse of ScopeNames.
func ParseScopes(names []string) (scopes trust.Scope, _ error) {
	for _, name := range names {
		bit := slices.Index(scopeNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, Errorf(Invalid, "%q is not a scope; those are %s", name, strings.Join(scopeNames, ", "))
		}
		scopes |= 1 << bit
	}
	return scopes, nil
}

// A TokenFetch is a permit's request for a token.
type TokenFetch struct {
	Permit trust.PublicKey `json:"permit"`
	// Idempotency is a key of the caller's choice. Requests with the same one get the same token.
	Idempotency string `json:"idempotency,omitempty"`
	// Seed is that of the token, which follows from Idempotency and the permit's secret.
	Seed  trust.Hash `json:"seed,omitzero"`
	Depot string     `json:"depot,omitempty"`
	Uses  uint32     `json:"uses"`
	Owner string     `json:"owner,omitempty"`
	// Seconds is the token's lifetime, or zero for the longest that the permit allows.
	Seconds uint32 `json:"seconds,omitempty"`
	// MemberFor and Ephemeral are as in a Life.
	MemberFor uint32 `json:"member_for_seconds,omitempty"`
	Ephemeral uint32 `json:"ephemeral_seconds,omitempty"`
}

// A Permit lets the holder of a key use the signers, within limits.
type Permit struct {
	Key trust.PublicKey `json:"key"`
	// Issuer names the signer that made it, and Own says that this is the signer that was asked.
	Issuer string `json:"issuer,omitempty"`
	Own    bool   `json:"own,omitempty"`
	// AcceptedBy names the other signers at which it may revoke and suspend.
	AcceptedBy []string `json:"accepted_by,omitempty"`
	// ActsHere says that it may at the signer that was asked.
	ActsHere bool `json:"acts_here,omitempty"`
	// Label names the permit, and every token that it fetches.
	Label  string   `json:"label"`
	Scopes []string `json:"scopes,omitempty"`
	// Depots are the only depots allowed, unless there are none. Depot repeats the first, for readers that know of only one.
	Depots []string `json:"depots,omitempty"`
	Depot  string   `json:"depot,omitempty"`
	// Tags are those of every token that it fetches.
	Tags []string `json:"tags,omitempty"`
	// RevocationsPerDay caps the machines that it may ask to revoke, suspend or let back in during one UTC day.
	RevocationsPerDay uint32 `json:"revocations_per_day,omitempty"`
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
	// RequestKey tells a repeat from a new request.
	RequestKey string `json:"request_key,omitempty"`
}
