package control

import (
	"net/netip"
	"time"
)

// LoginPageRoute lets a host reach the login page of a visited network whose addresses may be machines', for a while.
var LoginPageRoute = Route[None, LoginPage]{Path: "/v1/login-page"}

// LoginPage says what goes to the network on a device, and until when.
type LoginPage struct {
	Device string    `json:"device"`
	Until  time.Time `json:"until"`
	// Taken are the ports of known machines' addresses among that.
	Taken []string `json:"taken,omitempty"`
	// Withheld is the gateway's address, if it stays with the mesh because the host has used that machine's web server.
	Withheld netip.Addr `json:"withheld,omitzero"`
}
