package control

import (
	"fmt"
	"time"

	"meshlock/internal/core/rules"
)

// TrialRoute asks the machines which calls to them the access rules would have refused, while those only report.
// It returns once they have answered, or have stopped answering. It gives FleetBusy as PollRoute does.
var TrialRoute = Route[TrialQuery, Trial]{Path: "/v1/fleet/trial"}

// A TrialQuery follows a poll of the fleet.
type TrialQuery struct {
	// Since is that poll's stamp. The machines that answered it are waited for.
	Since time.Time `json:"since,omitzero"`
	// Cached sums up the last answers, and asks nobody.
	Cached bool `json:"cached,omitempty"`
	// Depot, if set, counts only the calls to its machines.
	Depot string `json:"depot,omitempty"`
	// Limit is the most flows to list, and the busiest stay.
	Limit int `json:"limit"`
}

// A Trial is what rules that only report would have refused. It is the callees' own signed word.
// Each counts since its agent started.
type Trial struct {
	Version string `json:"version"`
	// Answered counts those of the Machines whose whole answer has come, for this version.
	Machines int         `json:"machines"`
	Answered int         `json:"answered"`
	Flows    []TrialFlow `json:"would_refuse"`
	// OtherCalls counts those of the flows that the limit, or a machine, has left out.
	OtherCalls uint64 `json:"other_calls"`
}

// A TrialFlow is the calls to one port, between machines with certain tags.
type TrialFlow struct {
	From []string `json:"from_tags"`
	To   []string `json:"to_tags"`
	// Port is written as in the rules, such as "tcp:443" or "icmp".
	Port    string `json:"port"`
	Calls   uint64 `json:"calls"`
	Callees int    `json:"callees"`
	// Latest is when Caller called Callee. Caller is empty if that machine has gone, or has other tags now.
	Latest time.Time `json:"latest"`
	Caller string    `json:"latest_caller,omitempty"`
	Callee string    `json:"latest_callee"`
}

// AccessStatus is the access rules by which a machine goes, and what they have done since its agent started.
type AccessStatus struct {
	Version string `json:"version"`
	// Mode is "enforce" or "report".
	Mode  string `json:"mode"`
	Rules int    `json:"rules"`
	// Isolated says that no rule selects the machine.
	Isolated       bool     `json:"isolated,omitempty"`
	RefusedPackets BothWays `json:"refused_packets"`
	Refused        BothWays `json:"refused_connections"`
	WouldRefuse    BothWays `json:"would_refuse_connections"`
	// Reset counts the open TCP connections that a change of rules or tags has ended.
	Reset uint64 `json:"reset_connections"`
}

// BothWays counts what this machine has begun, and what its peers have.
type BothWays struct {
	Outgoing uint64 `json:"outgoing"`
	Incoming uint64 `json:"incoming"`
}

// PeerAccess is what the rules at a machine's head let programs do with one peer, as "tcp:443", "icmp" or "*".
type PeerAccess struct {
	Outgoing   []string `json:"outgoing"`
	Incoming   []string `json:"incoming"`
	ReportOnly bool     `json:"report_only,omitempty"`
}

// PortWord writes a call's port as the rules do.
func PortWord(protocol rules.Protocol, port uint16) string {
	switch protocol {
	case rules.TCP, rules.UDP:
		return fmt.Sprintf("%v:%d", protocol, port)
	case rules.ICMP:
		return protocol.String()
	}
	return "protocol " + protocol.String()
}
