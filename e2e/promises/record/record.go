// Package record is what clients of a meshlock network sent and got back, and
// what was done to the nodes meanwhile.
//
// Each host appends events to a file of its own, one JSON object a line. Read
// merges any number of them by time.
package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// Kind says which fields of an Event are set.
type Kind string

// The kinds of event.
const (
	// Call is a command that is about to run, and Answer is how it ended.
	Call   Kind = "call"
	Answer Kind = "answer"
	// Status is what `meshlock status` printed.
	Status Kind = "status"
	// Sent is a line that Node wrote into the mesh for Subject. Delivered is a
	// line of Subject's that arrived at Node, and Echoed one of Node's that came back.
	Sent      Kind = "sent"
	Delivered Kind = "delivered"
	Echoed    Kind = "echoed"
	// Down begins the Fault in Op, and Up ends it. An Up with no Down before it
	// follows a power loss, which took the recorder too.
	Down Kind = "down"
	Up   Kind = "up"
	// Stalled is a time in which the host did not run Node's client.
	Stalled Kind = "stalled"
	// Strained is a time in which the host was slow to run a thread or to sync a file.
	Strained Kind = "strained"
	// Unsynced is a time in which Node certainly synced nothing, since its disk hung or it was dead.
	Unsynced Kind = "unsynced"
	// Slowed is a time in which each of Node's syncs took longer, By so much. It excuses only the alarm about an unfinished write.
	Slowed Kind = "slowed"
	// Skewed is a time in which Node's wall clock was ahead, By so much. It excuses nothing.
	Skewed Kind = "skewed"
	// Parted is a time in which a firewall cut Node off. That is a fault of a machine only if the Op is Cut.
	Parted Kind = "parted"
	// Died says that a process had ended by itself.
	Died Kind = "died"
	// Streamed is one line and its echo on a connection that Node keeps open to Subject. Problem says that it broke.
	Streamed Kind = "streamed"
	// Idle is a time in which no client asked for a change.
	Idle Kind = "idle"
	// Forking is when the driver begins to make a fork, and Healed when it has stopped waiting for the heal.
	Forking Kind = "forking"
	Healed  Kind = "healed"
	// Exported is a node's whole log at the end, and Archived the same just before the servers lose their disks.
	Exported Kind = "exported"
	Archived Kind = "archived"
	// Overheard is what a node sent to a key that no log lists. Problem says which of it was private.
	Overheard Kind = "overheard"
	// Presented is when Node is given the Token with that label, whose Terms are those that its issuer was asked for.
	Presented Kind = "presented"
	// Added says that the run has the optional load in Op.
	Added Kind = "added"
)

// The optional loads.
const (
	Ends   = "ends"
	Shared = "tokens"
	Crowd  = "crowd"
)

// CrowdSize is the fewest peers with which a machine serves two keys while it rotates.
const CrowdSize = 16

// Terms are a token's. MemberFor and Idle are 0 unless its machines end by time or by silence.
type Terms struct {
	Issuer    string        `json:"issuer"`
	Uses      int           `json:"uses"`
	MemberFor time.Duration `json:"member_for,omitempty"`
	Idle      time.Duration `json:"idle,omitempty"`
}

// The commands in a Call or an Answer.
const (
	Join      = "join"
	Rotate    = "rotate"
	Leave     = "leave"
	Revoke    = "revoke"
	Suspend   = "suspend"
	Resume    = "resume"
	Reinstate = "reinstate"
	// Mistake is a revocation by a signer that has yet to hear of its release.
	Mistake = "mistake"
	// Propose has the signer that it removes or releases as its Subject.
	Propose = "propose"
	// Approve and Discard have the proposal's ID as their Subject.
	Approve = "approve"
	Discard = "discard"
	// Show is answered for the network, and ShowOwn from the node's own view.
	Show    = "show"
	ShowOwn = "show-own"
	// List names the members, Latest gives the log's last update, Events those after an ID, and Follow waits for them.
	List   = "list"
	Latest = "latest"
	Events = "events"
	Follow = "follow"
	// Fleet names the machines that have confirmed a head, and Wait those that have not confirmed a revocation.
	Fleet = "fleet"
	Wait  = "wait"
	// Doctor has the level of its check of the quorum as its State.
	Doctor = "doctor"
	Backup = "backup"
	// Why asks whether its Subject may talk to a resident, and Ping has the machine that answered as its one name.
	Why  = "why"
	Ping = "ping"
	// Tokens names each token by its depot and its state.
	Tokens = "tokens"
	// These have a permit's label as their Subject. Fetch asks the API for a token, and Trespass for what the permit does not allow.
	Fetch     = "fetch"
	Trespass  = "trespass"
	EndPermit = "end-permit"
	// Issue makes a token, and Withdraw ends those of a depot.
	Issue    = "issue"
	Withdraw = "withdraw"
	// Gatecrash is a join with a token that has ended.
	Gatecrash = "gatecrash"
	// Disable has the hash of the secret as its Subject.
	Disable = "disable"
)

// Exit codes. An answer of the API has the code of the command that would do the same.
const (
	Refused        = 3
	NotFound       = 4
	Unavailable    = 5
	Forbidden      = 6
	NeedsApprovals = 7
	// Abandoned means that the client gave up, and Garbled that it could not read the answer.
	Abandoned = -1
	Garbled   = -2
)

// PermitUses is how many machines a permit's tokens may admit, each of which has one use.
const PermitUses = 2

// The Reasons of a Gatecrash whose token has had its one use, was made to last for ShortLife, or had a stolen issuer.
const (
	UsedUp    = "used up"
	Expired   = "expired"
	Stolen    = "stolen"
	ShortLife = 5 * time.Second
)

// The States of a Discard that says that the approval no longer counts, and of a Wait that has a report.
const (
	Retracted = "retracted"
	Reported  = "reported"
)

// OldCopy ends the name of a copy of a machine's disk from before its first rotation, which runs while nothing can be sealed.
const OldCopy = "-copy"

// The faults in a Down.
const (
	Kill   = "kill"
	Freeze = "freeze"
	// Forget wipes or rolls back a disk. For a machine it lasts until it is a member again.
	Forget = "forget"
	// Cut parts a machine from other machines.
	Cut = "cut"
	// Full fills a disk.
	Full = "full"
	// Hang holds every sync. It is only in an Unsynced, since the node has to work on.
	Hang = "hang"
)

// The machines that must always be able to talk have the role Resident. A Guest is there to be revoked.
const (
	Replica  = "replica"
	Signer   = "signer"
	Resident = "resident"
	Guest    = "guest"
)

// Time is Unix nanoseconds on the recording host.
type Time int64

// Now reads the clock.
func Now() Time { return Time(time.Now().UnixNano()) }

// Add returns a later time.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Since returns how much later t is.
func (t Time) Since(earlier Time) time.Duration { return time.Duration(t - earlier) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

// An Event happened at Node between Began and At.
type Event struct {
	Kind  Kind   `json:"kind"`
	Node  string `json:"node"`
	Role  string `json:"role,omitempty"`
	Began Time   `json:"began"`
	At    Time   `json:"at"`

	Op string `json:"op,omitempty"`
	// Subject is the machine, peer, proposal or secret concerned.
	Subject string `json:"subject,omitempty"`
	Exit    int    `json:"exit,omitempty"`
	Problem string `json:"problem,omitempty"`
	// By is the size of a fault.
	By time.Duration `json:"by,omitempty"`

	// Height and Head are a node's own in a Status, and the receipt's in an Answer.
	Height     uint64 `json:"height,omitempty"`
	Head       string `json:"head,omitempty"`
	Update     string `json:"update,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	NodeKey    string `json:"node_key,omitempty"`
	// Admitted tells a reinstated machine from its earlier life, and MeshIP is its address.
	Admitted uint64 `json:"admitted,omitempty"`
	MeshIP   string `json:"mesh_ip,omitempty"`
	// Proposal is the ID of one that the command made.
	Proposal string `json:"proposal,omitempty"`
	// Why is the reason that a command gave, or that an answer has for the Subject's revocation.
	Why string `json:"why,omitempty"`
	// Names are the machines in an answer. Those of Events are each a height, a kind and a name.
	Names []string `json:"names,omitempty"`
	// Key is a Fetch's idempotency key, and Token the ID that it got.
	Key   string `json:"key,omitempty"`
	Token string `json:"token,omitempty"`

	// State and Reason are what an answer says of the Subject. That of a Revoke has them if it had already gone.
	State  string `json:"state,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Depot is the one whose tokens an answer calls withdrawn, or that of a Gatecrash's token, which was made at Issued.
	Depot  string `json:"depot,omitempty"`
	Issued Time   `json:"issued,omitempty"`

	// Confirmed is the height that `fleet` says its machines have reached. Release 0.9.1 names none.
	Confirmed uint64 `json:"confirmed,omitempty"`
	// Stored is the height that a status says is on the disk.
	Stored uint64 `json:"stored,omitempty"`
	// Started tells one run of a node from the next.
	Started Time `json:"started,omitempty"`
	// Trusted is the current signers' keys, as Keys writes them.
	Trusted string   `json:"trusted,omitempty"`
	Member  bool     `json:"member,omitempty"`
	LockOff bool     `json:"lock_off,omitempty"`
	Alarms  []string `json:"alarms,omitempty"`
	Ready   bool     `json:"ready,omitempty"`
	Stale   bool     `json:"stale,omitempty"`
	Denials int      `json:"denials,omitempty"`
	// Budgets has what each signer may still revoke alone.
	Budgets []int `json:"budgets,omitempty"`
	// MemoryMB is the process's resident size.
	MemoryMB int `json:"memory_mb,omitempty"`

	// Labels are those that an Amend asks for, or that a status or an answer shows.
	Labels Labels `json:"labels,omitzero"`
	Rules  *Rules `json:"rules,omitempty"`
	Terms  Terms  `json:"terms,omitzero"`
	Callee string `json:"callee,omitempty"`
	Port   int    `json:"port,omitempty"`

	Log []Block `json:"log,omitempty"`
}

// A Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Append opens a record, and keeps what it holds.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &Writer{file: file}, err
}

// Add writes an event that ends now. Close reports the first failure.
func (w *Writer) Add(e Event) {
	e.At = Now()
	e.Began = cmp.Or(e.Began, e.At)
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read merges records in the order in which their events ended.
func Read(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
			var e Event
			if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events, nil
}
