package control

import (
	"time"

	"meshlock/internal/home"
)

// An agent's routes.
var (
	JoinRoute   = Route[JoinRequest, Machine]{Path: "/v1/join"}
	RotateRoute = Route[None, Machine]{Path: "/v1/rotate"}
	LeaveRoute  = Route[None, None]{Path: "/v1/leave"}
	// PingRoute takes a peer's name or mesh address.
	PingRoute = Route[string, Pong]{Path: "/v1/ping"}
)

// JoinRequest enrols a machine.
type JoinRequest struct {
	Token string `json:"token"`
	Name  string `json:"name"`
	Depot string `json:"depot"`
	// Config, if set, replaces the agent's settings.
	Config *home.Config `json:"config,omitempty"`
}

// Pong is a peer's answer through the tunnel.
type Pong struct {
	Peer      Machine       `json:"peer"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}
