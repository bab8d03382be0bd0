package control

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

// The routes of every role.
var (
	StatusRoute = Route[None, Status]{Path: "/v1/status", Public: true}
	StopRoute   = Route[None, None]{Path: "/v1/stop"}
	// ForkRoute returns the text of a file that proves the fork which the node has seen.
	ForkRoute    = Route[None, []byte]{Path: "/v1/fork"}
	DisableRoute = Route[trust.Secret, None]{Path: "/v1/disable"}
)

// Status asks a node how it is. It succeeds while the role is down, and then knows nothing of the log.
func (c *Client) Status(ctx context.Context) (Status, error) { return StatusRoute.Call(ctx, c, None{}) }

// RunningStatus is Status for a caller that goes by the head, the authority or the role's part. It fails while the role is down.
func (c *Client) RunningStatus(ctx context.Context) (Status, error) {
	status, err := c.Status(ctx)
	if err == nil && status.Authority == nil && status.Agent == nil { // only an agent runs without a head
		return Status{}, Errorf(Unavailable, "%s", status.Problem).WithHint("repeat the command; if this lasts, `meshlock doctor` says why")
	}
	return status, err
}

// Status is one node's own view. All that it says of the log was verified there.
type Status struct {
	Role     string    `json:"role"`
	Release  string    `json:"release"`
	PID      int       `json:"pid"`
	Started  time.Time `json:"started"`
	Restarts int       `json:"restarts"`
	// Ready is false while Problem keeps the node from doing its job.
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	// Unsealable is why no change can be sealed now, on a signer that may itself be ready.
	Unsealable string `json:"unsealable,omitempty"`
	// Alarms are what needs a person, whether or not the node is ready.
	Alarms []string `json:"alarms,omitempty"`
	// APICertificateEnds is when the certificate expires that an operator has given a signer's API.
	APICertificateEnds time.Time `json:"api_certificate_ends,omitzero"`
	// Starting names the signers that have just started, and wait for machines before they vote.
	Starting []string `json:"signers_starting,omitempty"`
	// Unable names the other signers that run and cannot vote.
	Unable []string `json:"signers_unable,omitempty"`

	Network  trust.Hash `json:"network,omitzero"`
	Height   uint64     `json:"height"`
	Head     trust.Hash `json:"head,omitzero"`
	HeadTime time.Time  `json:"head_time,omitzero"`
	Machines uint32     `json:"machines"`
	// Suspended counts those of the machines that are. Only a signer or replica gives it.
	Suspended int `json:"suspended,omitempty"`
	// StoredHeight is how much of its log a signer or replica has on disk.
	StoredHeight *uint64 `json:"stored_height,omitempty"`
	LockOff      bool    `json:"lock_off"`
	Stale        bool    `json:"stale"`
	Denials      int     `json:"notices"`
	// ClockSkew is how far this node's clock is ahead of the signers'.
	ClockSkew time.Duration `json:"clock_skew_ns"`

	// Coordinators are the replicas that it uses in place of the log's. It is nil if the node does not say.
	Coordinators []Replica `json:"coordinators,omitzero"`

	// Releases holds those of the servers that a signer or replica has heard, by sealing key or replica's key.
	Releases map[trust.PublicKey]string `json:"server_releases,omitempty"`

	Authority *Authority     `json:"authority,omitempty"`
	Links     Links          `json:"links"`
	Replica   *ReplicaStatus `json:"replica,omitempty"`
	Signer    *SignerStatus  `json:"signer,omitempty"`
	Agent     *AgentStatus   `json:"agent,omitempty"`
}

// IsOldRelease reports whether a node of some release keeps an upgrade from ending.
func IsOldRelease(text string) bool {
	release, _ := wire.ParseRelease(text) // a node that does not say has the zero value, which is old
	return release.Old()
}

// Unhealthy says why the node is, or gives "". A server is healthy only if a change can be sealed now.
// Every check, metric and page goes by this.
func (s *Status) Unhealthy() string {
	if !s.Ready {
		return cmp.Or(s.Problem, "it is not ready")
	}
	return s.Unsealable
}

// ReachesFleet reports whether a server's polls can get to every depot, which takes a replica that has a leader. Nobody answers a removed signer.
func (s *Status) ReachesFleet() bool {
	return s.Signer != nil && s.Signer.Trusted && s.Signer.Replicas > 0 && !s.Signer.Leaderless || s.Replica != nil && s.Replica.LeaderAddress != ""
}

// Links counts a node's links and traffic since its role last started.
type Links struct {
	Listen        netip.AddrPort `json:"listen,omitzero"`
	Open          int            `json:"open"`
	Peak          int            `json:"peak"`
	SentBytes     uint64         `json:"sent_bytes"`
	ReceivedBytes uint64         `json:"received_bytes"`
}

// ReplicaStatus is the part of a Status that only a replica has.
type ReplicaStatus struct {
	Leader        bool   `json:"leader"`
	LeaderAddress string `json:"leader_address,omitempty"`
	// Storing counts the replicas that it hears and that can store, itself included.
	Storing int `json:"replicas_storing,omitempty"`
	// Signers are the names of those that can vote or are Starting, and Votes the sum of the former.
	Signers []string `json:"signers"`
	Votes   int      `json:"votes"`
	Waiting int      `json:"waiting_updates"`
}

// SignerStatus is the part of a Status that only a signer has.
type SignerStatus struct {
	Name string `json:"name"`
	// Trusted is false until the log names this signer, and once it is removed.
	Trusted   bool `json:"trusted"`
	Budget    int  `json:"budget"`
	Replicas  int  `json:"replicas_connected"`
	Waiting   int  `json:"waiting_updates"`
	Proposals int  `json:"proposals"`
	// Leaderless is set while it reaches no replica that has a leader.
	Leaderless bool `json:"leaderless,omitempty"`
	// Unswitched says which servers are still old. It is empty after the switch.
	Unswitched string `json:"unswitched,omitempty"`
	// Listening is set while it is not ready only because machines have a few seconds more to answer.
	Listening bool `json:"listening,omitempty"`
	// Signers are the names of those that have lately proved to be up and can vote, or are Starting. Votes is the sum of the former.
	Signers []string `json:"signers"`
	Votes   int      `json:"votes"`
}

// AgentStatus is the part of a Status that only an agent has.
type AgentStatus struct {
	// Machine is nil until it has been admitted.
	Machine *Machine `json:"machine,omitempty"`
	// Standing is joining, catching-up, member, suspended, displaced (by a clone) or departed.
	Standing string `json:"standing,omitempty"`
	// Member says that its own credential passes the gate.
	Member bool `json:"member"`
	Peers  int  `json:"peers"`
	// Refused counts the peers turned away, and KeyMade is when the node key came into use.
	Refused uint64    `json:"peers_refused"`
	KeyMade time.Time `json:"key_made,omitzero"`
	// Refusals are the latest contacts that either end refused, oldest first.
	Refusals []Refusal `json:"refusals,omitempty"`
	// Tags are the machine's own. Access is nil in a network without access rules.
	Tags   []string      `json:"tags,omitempty"`
	Access *AccessStatus `json:"access_rules,omitempty"`
	// UnloggedRefusals counts the refused connections that its log lacks, and UnloggedConnections those that its file of connections lacks.
	UnloggedRefusals    uint64 `json:"unlogged_refusals,omitempty"`
	UnloggedConnections uint64 `json:"unlogged_connections,omitempty"`
	// Mobile says that the machine is away from its depot's site.
	Mobile bool `json:"mobile,omitempty"`
	// RelayLinks counts a door's live links to relays. ShortOfRelays is set if it can only dial out, and has fewer than two.
	RelayLinks    int  `json:"relay_links,omitempty"`
	ShortOfRelays bool `json:"short_of_relays,omitempty"`
	// Relaying is nil unless the log names this machine as a relay.
	Relaying *Relaying `json:"relaying,omitempty"`
	// Source is the address that it follows, and Spares counts its other standing links.
	Source string `json:"source,omitempty"`
	Spares int    `json:"spares"`
	// Reach is reachable or dials-out-only, once the machine has found out.
	Reach relay.Reach `json:"reach,omitempty"`
	Names NamesStatus `json:"names,omitzero"`
	// Troubles are what is wrong with the host's network.
	Troubles []Trouble `json:"troubles,omitempty"`
	// Behind says that it knows its head to be an old one, so it answers nothing from that.
	Behind bool `json:"behind,omitempty"`
	// Unstored is set while it enforces an authority that its stored head lacks.
	Unstored *Enforced `json:"unstored,omitempty"`
}

// Enforced is the authority that a node goes by, and a height at which that holds.
type Enforced struct {
	Height    uint64     `json:"height"`
	Authority *Authority `json:"authority"`
}

// Enforced returns the node's. Its Authority is nil if the node has no head, or is behind.
func (s *Status) Enforced() Enforced {
	if s.Agent != nil && s.Agent.Behind {
		return Enforced{}
	}
	if s.Agent != nil && s.Agent.Unstored != nil {
		return *s.Agent.Unstored
	}
	return Enforced{s.Height, s.Authority}
}

// StandingDeparted is the Standing of a machine that left or was revoked.
const StandingDeparted = "departed"

// A Refusal is a contact that failed at the gate.
type Refusal struct {
	// Address is where the other end was. Claims is the name that it gave, if it was this machine that refused.
	Address string `json:"address"`
	Claims  string `json:"claims,omitempty"`
	Reason  string `json:"reason"`
}

// A Trouble is a finding for `doctor`, with what to do next.
type Trouble struct {
	Check  string `json:"check"`
	Detail string `json:"detail"`
	Next   string `json:"next"`
	// Serious says that it stops traffic with every machine, in one direction at least.
	Serious bool `json:"serious"`
}

// Authority is a trust.Authority with what follows from it.
type Authority struct {
	Epoch        uint32       `json:"epoch"`
	Votes        int          `json:"votes"`
	Quorum       int          `json:"quorum"`
	Tolerance    int          `json:"tolerance"`
	Approvals    int          `json:"approvals"`
	Budget       uint32       `json:"budget"`
	Rest         uint32       `json:"rest"`
	Signers      []Signer     `json:"signers"`
	Replicas     []Replica    `json:"replicas"`
	Disablements []trust.Hash `json:"disablements"`
	// Rules is the version of the log's rules, and OldAgentsEnded says that agents of 0.9.1 are no longer supported.
	Rules          uint32 `json:"rules"`
	OldAgentsEnded bool   `json:"old_agents_ended"`
	// HasAccessRules says that the network has tags or access rules.
	HasAccessRules bool `json:"has_access_rules,omitempty"`
	// ReturnsPerDay is how many spent tickets come back to each signer in a day.
	ReturnsPerDay int `json:"returns_per_day"`
	// ExpireAfter is the seconds of silence that suspend a machine, or 0. ExpireRate is the percentage of a depot that they may suspend in a day.
	ExpireAfter uint64 `json:"expire_after_seconds,omitempty"`
	ExpireRate  uint8  `json:"expire_rate,omitempty"`
	// Reserved are the ranges from which no new machine gets its mesh address.
	Reserved []netip.Prefix `json:"reserved,omitempty"`
	// Relays carry traffic for machines that cannot reach each other.
	Relays []Relay `json:"relays,omitempty"`
	// Moved gives each address that a current replica has left, with its key.
	Moved map[string]trust.PublicKey `json:"replicas_moved,omitempty"`
}

// Relaying is a relay's work. All but Circuits count since its start.
type Relaying struct {
	Circuits       int    `json:"circuits"`
	Calls          uint64 `json:"calls"`
	CallsOverLimit uint64 `json:"calls_over_limit"`
	Bytes          uint64 `json:"passed_bytes"`
	BytesOverLimit uint64 `json:"bytes_over_limit"`
}

// Relay is a machine that the log names as a relay.
type Relay struct {
	Identity  trust.PublicKey  `json:"identity"`
	Addresses []netip.AddrPort `json:"addresses"`
	// Host is a DNS name at which it has the same ports.
	Host string `json:"host,omitempty"`
	// Slot and Admitted tell its machine while that has a stand-in.
	Slot     uint32 `json:"slot"`
	Admitted uint64 `json:"admitted"`
}

// Is reports whether a machine is the relay. A reinstatement is a new admission, which does not relay.
func (r *Relay) Is(m *Machine) bool {
	return SameMachine(trust.Target{Identity: r.Identity, Slot: r.Slot, Admitted: r.Admitted}, m.Target())
}

// Signer is a current or removed signer.
type Signer struct {
	ID         trust.SignerID  `json:"id"`
	Name       string          `json:"name"`
	Votes      uint16          `json:"votes"`
	SigningKey trust.PublicKey `json:"signing_key"`
	SealingKey trust.PublicKey `json:"sealing_key"`
	// Budget counts the tickets on which it may still block machines alone. Halted says that a release has burnt them, and none come back.
	Budget int  `json:"budget"`
	Halted bool `json:"released,omitempty"`
	// State is SignerCurrent, or else the signer has a successor and a cut-off.
	State     string `json:"state"`
	Successor string `json:"heir,omitempty"`
	CutOff    uint64 `json:"cut_off,omitempty"`
}

// Replica is one replica of the coordinator.
type Replica struct {
	Address string          `json:"address"`
	Key     trust.PublicKey `json:"key"`
}

// The states of a Signer.
const (
	SignerCurrent = "current"
	SignerRetired = "retired"
	SignerStolen  = "stolen"
)
