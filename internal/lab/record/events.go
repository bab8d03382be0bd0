// Package record is the lab's account of a run: what was submitted, sealed,
// adopted, exchanged and broken, and when. Each process of the lab writes files
// of its own into one directory, and the checker needs nothing else.
//
// The record holds observations, not verdicts. Its files are:
//
//	NAME.jsonl   the events that one process saw
//	NAME.steps   each Step of that process's machines
//	NAME.hops    each Hop of a denial to those machines
//	past.log     the genesis, and the generated history without its seals
//	run.log      the blocks that were sealed in the run
//
// Each line of events is an object with one key, which is the name of the event's type in lower case. The lines are in no
// particular order, but the last has the key "closed", with the counts of events, steps and hops and the tables that steps
// refer to. A file that lacks it, or has other counts, is refused. Keys and hashes are hexadecimal.
//
// Each item of a log is its length as a varint, and then a trust.Checkpoint for the genesis or a trust.SealedBlock. A block may
// lack its seal if a later block has one.
package record

import (
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/scenario"
)

// Dir is the record's directory inside a run's.
const Dir = "history"

// Time is microseconds since 1970 on the host's clock, never a machine's skewed one.
type Time int64

// Now is the present.
func Now() Time { return At(time.Now()) }

// At converts t.
func At(t time.Time) Time { return Time(t.UnixMicro()) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// MachineID is the lab's number for one machine. Numbers are small and may
// have gaps. A clone or an intruder has a number of its own.
type MachineID = uint32

// Run is written once, at the end, by the process that directs the run.
type Run struct {
	Scenario scenario.Scenario `json:"scenario"`
	// Zero is when the load began, and End when the fleet had settled.
	Zero Time `json:"zero"`
	End  Time `json:"end"`
	// StartHeight is the head of the generated history.
	StartHeight uint64      `json:"start_height"`
	Setup       Setup       `json:"setup"`
	Coordinator Coordinator `json:"coordinator"`
	Delays      Delays      `json:"delays_us"`
}

// Delays holds the microseconds that the scenario's network puts, each way, between a site and everything outside it.
type Delays struct {
	// Depots is indexed by a Machine's Depot, and Signers by signer.
	Depots  []int64 `json:"depots"`
	Signers []int64 `json:"signers"`
}

// Setup says what the run stood on.
type Setup struct {
	Seconds     float64 `json:"seconds"`
	Hosts       int     `json:"hosts"`
	Cores       int     `json:"cores"`
	Disk        string  `json:"disk"`
	SharedPages bool    `json:"shared_pages"`
}

// Coordinator is what the replicas used in the timed part.
type Coordinator struct {
	CPUSeconds     float64 `json:"cpu_s"`
	MaxRSSMB       float64 `json:"max_rss_mb"`
	SentMB         float64 `json:"sent_mb"`
	MaxConnections int     `json:"max_connections"`
}

// Usage is the total that the machines of one process used.
type Usage struct {
	Machines      int    `json:"machines"`
	HeapBytes     uint64 `json:"heap_bytes"`
	DiskBytes     uint64 `json:"disk_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
	Dials         uint64 `json:"dials"`
	// Syncs counts those of files and of the directory, but not those of the copy in /run.
	Syncs uint64 `json:"syncs"`
	// CPUMicroseconds is the whole process's, with the lab's own work for its machines.
	CPUMicroseconds uint64 `json:"cpu_us"`
}

// Pulse says how busy one worker was for about a tenth of a second. Its times are in microseconds.
type Pulse struct {
	Worker int  `json:"worker"`
	From   Time `json:"from"`
	To     Time `json:"to"`
	// CPU is the processor time that it used.
	CPU uint64 `json:"cpu_us"`
	// Overslept is the most by which a timer fired late, which is how long a machine could wait for a processor.
	Overslept uint32 `json:"overslept_us"`
	// Stolen is how long each of the host's cores waited for the hardware, on average, if the host is a virtual one.
	Stolen uint64 `json:"stolen_us,omitempty"`
	// Collected says that a garbage collection ended.
	Collected bool `json:"collected,omitempty"`
	// Lines are those of its depots that had a long queue at the end.
	Lines []Line `json:"lines,omitempty"`
}

// Line is how long a packet would wait for a depot's uplink and its downlink.
type Line struct {
	Depot int    `json:"depot"`
	Up    uint32 `json:"up_us"`
	Down  uint32 `json:"down_us"`
}

// Role is why a machine is in the run.
type Role string

// The roles.
const (
	Member   Role = "member"   // legitimate until the log says otherwise
	Clone    Role = "clone"    // booted from a copy of a member's disk
	Intruder Role = "intruder" // also one that a stolen signer admitted
)

// Machine introduces a machine, once.
type Machine struct {
	ID       MachineID       `json:"id"`
	Role     Role            `json:"role"`
	Depot    int             `json:"depot"`
	Identity trust.PublicKey `json:"identity"`
	// Worker is the process that holds it, and Address the one that its depot knows it by.
	Worker  int            `json:"worker"`
	Address netip.AddrPort `json:"address,omitzero"`
	// Tunnel is the source that other sites see on its WireGuard datagrams. Behind NAT the port is 0, which stands for any.
	Tunnel netip.AddrPort `json:"tunnel,omitzero"`
	// Handheld is set if it roams. Depot is then a site of its own, and the addresses are its first.
	Handheld bool `json:"handheld,omitempty"`
	// Lagging is set if the scenario started it behind the head.
	Lagging bool `json:"lagging,omitempty"`
}

// Start says that a machine booted, and what it found on its disk. The head
// that it found is also given to Writer.Adopt.
type Start struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
	Height  uint64    `json:"height"`
	// Proved is the height of its newest checkpoint, if that is above its whole head.
	Proved uint64 `json:"proved,omitempty"`
	// Key is the public half of the node key that it uses, and Credential the
	// encoding of the credential that it shows. Both are needed after a Stop.
	Key        trust.NodeKey `json:"key,omitzero"`
	Credential []byte        `json:"credential,omitempty"`
}

// Stop says that the lab cut a machine's power. The end of the run is no Stop.
type Stop struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
}

// Proof says that a machine judges a peer's slot by a checkpoint above its whole head. It is written
// when a peer in that slot is let in, and from then on for each newer checkpoint at which the slot is proved.
type Proof struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
	Slot    uint32    `json:"slot"`
	Height  uint64    `json:"height"`
	// Stored says that its disk has taken that evidence, in this life or an earlier one.
	Stored bool `json:"stored,omitempty"`
}

// Lock says that a machine's lock went off, or on again.
type Lock struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
	Off     bool      `json:"off"`
}

// The kinds of Alarm.
const (
	CloneAlarm = "clone"
	ForkAlarm  = "fork"
)

// Alarm says that a machine raised an alarm.
type Alarm struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
	Kind    string    `json:"kind"`
}

// UpdateKind is what a submission asks for.
type UpdateKind string

// The kinds of Submission.
const (
	Join      UpdateKind = "join"
	Rotate    UpdateKind = "rotate"
	Revoke    UpdateKind = "revoke"
	Suspend   UpdateKind = "suspend"
	Resume    UpdateKind = "resume"
	Reinstate UpdateKind = "reinstate"
	Leave     UpdateKind = "leave"
	Revouch   UpdateKind = "revouch"
	Authority UpdateKind = "authority"
)

// Blocks reports whether the update shuts its machine out, before it is sealed.
func (k UpdateKind) Blocks() bool { return k == Revoke || k == Suspend }

// Submission is an update that the lab scheduled. It is written once, however
// often it is retried.
type Submission struct {
	// ID is unique in the run, and not 0.
	ID   uint64     `json:"id"`
	Kind UpdateKind `json:"kind"`
	// Due is the scheduled time of the first attempt.
	Due Time `json:"due"`
	// Identity is the machine that the update is about, unless Kind is Authority.
	Identity trust.PublicKey `json:"identity,omitzero"`
	// Machine or Signer is the submitter, if one of them is.
	Machine *MachineID `json:"machine,omitempty"`
	Signer  *int       `json:"signer,omitempty"`
	// MayFail marks an update that need not be saved: one in deliberate
	// conflict, a clone's, a stolen key's, or a rotation that a crash is to cut short.
	MayFail bool `json:"may_fail,omitempty"`
}

// Receipt is the final answer to a submission.
type Receipt struct {
	Submission uint64 `json:"submission"`
	At         Time   `json:"at"`
	// Height is the block that holds the update. Block is its hash, and Update
	// the update's, where the submitter learns them.
	Height uint64     `json:"height,omitempty"`
	Block  trust.Hash `json:"block,omitzero"`
	Update trust.Hash `json:"update,omitzero"`
	// Refused is the reason, if the update had no effect and was given up.
	Refused string `json:"refused,omitempty"`
}

// Purpose is why an exchange was made.
type Purpose string

// The purposes.
const (
	Load      Purpose = "load"
	First     Purpose = "first"     // by a new key, after a join or a rotation
	Transfer  Purpose = "transfer"  // the stream of a machine that is to be revoked or suspended
	Resumed   Purpose = "resumed"   // by a machine whose suspension has just ended
	Settle    Purpose = "settle"    // after settling, by a machine that a fault touched
	Disturbed Purpose = "disturbed" // a stream to a server that is to rotate or restart

	Forbidden  Purpose = "forbidden"  // between machines that the access rules keep apart
	Restricted Purpose = "restricted" // a stream that a change of rules is to forbid
	Granted    Purpose = "granted"    // what a change of rules has just allowed
)

// Exchange is the outcome of a payload and its reply, retries included,
// written by the machine that began it.
type Exchange struct {
	// ID is unique among the run's exchanges and intrusions.
	ID      uint64    `json:"id"`
	Purpose Purpose   `json:"purpose"`
	From    MachineID `json:"from"`
	To      MachineID `json:"to"`
	Due     Time      `json:"due"`
	// Began is when the worker took the order, and Met when the caller's first contact made the other a peer, if it did.
	Began Time `json:"began,omitempty"`
	Met   Time `json:"met,omitempty"`
	// Problem is what the agent said of that contact otherwise.
	Problem string `json:"problem,omitempty"`
	// Done is when the first reply came, or when the lab gave up.
	Done Time `json:"done"`
	// Ended is when a Disturbed stream stopped sending.
	Ended Time `json:"ended,omitempty"`
	// Error is why no reply came. It is empty if one did.
	Error string `json:"error,omitempty"`
	// RefusedAt is when either gate first turned the other machine away, if one did.
	RefusedAt Time `json:"refused_at,omitempty"`
	// Submission is the join or rotation of a First, the revocation or suspension of a Transfer, or the resumption of a Resumed.
	Submission uint64 `json:"submission,omitempty"`
}

// Delivery says that a payload or a reply came out of a tunnel. The receiver
// writes it, for every one, whoever sent it.
//
// Its keys are read off the wire at the receiver: a WireGuard handshake has a MAC under its addressee's key, and gives the
// session a number that each packet carries. A key that the lab did not see in that way is zero, and breaks P1.
type Delivery struct {
	// Exchange is the ID of an Exchange or an Intrusion.
	Exchange uint64 `json:"exchange"`
	// From is read just before sending, and travels in the payload.
	From End `json:"from"`
	// To is read just after receiving.
	To End `json:"to"`
	// Session is when the receiver's end of the handshake was done. The payload cannot have left before.
	Session Time `json:"session"`
	// Via is the source of the datagram that carried it, if that came on the receiver's WireGuard socket.
	Via netip.AddrPort `json:"via,omitzero"`
}

// End is one machine at one moment of a delivery.
type End struct {
	Machine MachineID `json:"machine"`
	At      Time      `json:"at"`
	// Height is its whole head.
	Height uint64 `json:"height"`
	// Key is its node key in the handshake of the WireGuard session that carried the
	// payload. The receiver reads both ends' off the wire.
	Key trust.NodeKey `json:"key"`
}

// Intrusion is one attempt by an intruder. A Delivery with its ID, from the
// intruder, shows that it got in.
type Intrusion struct {
	ID     uint64    `json:"id"`
	At     Time      `json:"at"`
	From   MachineID `json:"from"`
	Target MachineID `json:"target"`
	// Kind says what it showed, such as "unsigned", "revoked" or "rotated_out".
	Kind string        `json:"kind"`
	Key  trust.NodeKey `json:"key"`
	// Bare is set for a WireGuard handshake with no contact before it.
	Bare bool `json:"bare,omitempty"`
	// Call is how far its contact in datagrams got: "unheard", "declined", "answered", "refused" or "admitted".
	Call string `json:"call,omitempty"`
	// Answered is when the target admitted that contact, completed a handshake or replied, if it did.
	Answered Time `json:"answered,omitempty"`
}

// Fault is one event of the scenario as it really ran, written when it is over.
// Every event gets one, also those that break nothing.
type Fault struct {
	// Event indexes the scenario's events, or is StartingLag.
	Event int  `json:"event"`
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Replicas, Signers, Depots and Machines are those that it struck.
	// A fault that names no depot and no machine affects every machine.
	Replicas []int       `json:"replicas,omitempty"`
	Signers  []int       `json:"signers,omitempty"`
	Depots   []int       `json:"depots,omitempty"`
	Machines []MachineID `json:"machines,omitempty"`
	// Marker is the submission made at End, for an event with for_s and for StartingLag.
	Marker uint64 `json:"marker,omitempty"`
	// Change is the submission of a change of rules, and Approved is when its last approvals were asked for.
	Change   uint64 `json:"change,omitempty"`
	Approved Time   `json:"approved,omitempty"`
	// RivalVotes counts the signers' votes for rival blocks in a split view.
	RivalVotes int `json:"rival_votes,omitempty"`
	// Lies counts the false messages sent, or true ones held back, in a lie.
	Lies int `json:"lies,omitempty"`
}

// StartingLag is the Event of the fault that stands for the scenario's lag.
const StartingLag = -1

// Head is a sealed head as one machine holds it.
type Head struct {
	Height uint64     `json:"height"`
	Hash   trust.Hash `json:"hash"`
	// Keys is KeysDigest of the signing keys that the machine trusts there.
	Keys trust.Hash `json:"keys"`
	// Roster is the root of the machine's own roster.
	Roster trust.Hash `json:"roster"`
}
