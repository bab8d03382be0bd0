package control

import (
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
)

// An agent's routes.
var (
	JoinRoute   = Route[JoinRequest, Machine]{Path: "/v1/join"}
	ApplyRoute  = Route[ApplyRequest, trust.Application]{Path: "/v1/apply"}
	RotateRoute = Route[None, Machine]{Path: "/v1/rotate"}
	LeaveRoute  = Route[None, Left]{Path: "/v1/leave"}
	// PreparingRoute counts the peers that a rotation is preparing for the new key, or gives 0.
	PreparingRoute = Route[None, int]{Path: "/v1/rotate/preparing"}
	// StopWaitingRoute ends the wait of a machine that has lost state.
	StopWaitingRoute = Route[None, None]{Path: "/v1/stop-waiting"}
	// PingRoute takes a peer's name or mesh address.
	PingRoute = Route[string, Pong]{Path: "/v1/ping"}
)

// Enrolment says who a machine is to be.
type Enrolment struct {
	Name  string `json:"name"`
	Depot string `json:"depot"`
	// Config, if set, replaces the agent's settings.
	Config *home.Config `json:"config,omitempty"`
}

// JoinRequest enrols a machine with a token.
type JoinRequest struct {
	Enrolment
	Token string `json:"token"`
}

// ApplyRequest enrols a machine that a signer will admit by hand.
type ApplyRequest struct {
	Enrolment
	// Genesis is the text of the genesis file.
	Genesis string `json:"genesis"`
}

// Left is how a machine left.
type Left struct {
	// Abandoned says that its join had not finished, so the log was told nothing.
	Abandoned bool `json:"abandoned,omitempty"`
}

// Pong is a peer's answer through the tunnel.
type Pong struct {
	Peer      Machine       `json:"peer"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Relay is nil if the path is direct.
	Relay *Via `json:"relay,omitempty"`
	// Access is nil in a network without access rules. They do not apply to the ping itself.
	Access *PeerAccess `json:"access,omitempty"`
}

// Via is the relay through which a peer is reached.
type Via struct {
	// Name is the relay's mesh address if its name could not be verified.
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	// UDP is false while this machine's traffic goes to the relay by TLS.
	UDP bool `json:"udp"`
}
