// Package servers is the process that stands on each host of a run. It keeps
// that host's replicas and signers, which are the shipped binary, does to them
// what the conductor's faults say, and starts the host's worker processes.
package servers

import (
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/lab/liar"
	"meshlock/internal/lab/remote"
	"meshlock/internal/operator/control"
)

// The folders of a host. Data is deleted when the run ends.
const (
	LogsFolder   = "logs"
	DataFolder   = "data"
	LedgerFolder = DataFolder + "/ledger"
)

// ID names a replica or a signer.
type ID struct {
	Role  home.Role
	Index int
}

func (id ID) String() string { return fmt.Sprintf("%s-%d", id.Role, id.Index) }

// The orders that a host takes.
const (
	// StartWorker starts a process of machines, which then dials the conductor.
	StartWorker = remote.Order[WorkerSpec, remote.None]("Host.StartWorker")
	// RouseWorker returns the kernel's account of a worker, and continues it if it was stopped.
	RouseWorker = remote.Order[WorkerSpec, []byte]("Host.RouseWorker")
	// QuitWorker ends a worker, and returns its log. Go's runtime adds the stacks, even if no goroutine gets to run.
	QuitWorker = remote.Order[WorkerSpec, []byte]("Host.QuitWorker")
	// Install sets a server up on a copy of the host's LedgerFolder, and starts it.
	Install = remote.Order[Spec, remote.None]("Host.Install")
	// Strike begins a fault, and Spare ends it. Faults on one server add up.
	Strike = remote.Order[Fault, remote.None]("Host.Strike")
	Spare  = remote.Order[Fault, remote.None]("Host.Spare")
	// Snapshot keeps a server's disk as it is now, for a later Rollback.
	Snapshot = remote.Order[Fault, remote.None]("Host.Snapshot")
	// StartLie hijacks the host's replicas until StopLie names the same event.
	StartLie  = remote.Order[Lie, remote.None]("Host.StartLie")
	StopLie   = remote.Order[int, liar.Result]("Host.StopLie")
	CountLies = remote.Order[int, liar.Result]("Host.CountLies")
	// Ask makes one call on a server's control socket.
	Ask = remote.Order[Question, Answer]("Host.Ask")
	// Meter returns what a replica has used since the last such order.
	Meter = remote.Order[ID, Usage]("Host.Meter")
)

// WorkerSpec describes a worker process.
type WorkerSpec struct{ Number int }

// Name is that of the worker's files.
func (w WorkerSpec) Name() string { return fmt.Sprintf("worker-%d", w.Number) }

// Spec describes a server.
type Spec struct {
	ID      ID
	Name    string
	Genesis []byte
	// Key is the seed of a replica's key or a signer's signing key.
	Key, SealingKey [32]byte
	// Address is where others dial a replica.
	Address netip.AddrPort
	// Source, if set, is the address from which a signer dials and sends.
	Source netip.Addr
	// Fronted puts the lab between a replica and those who dial it.
	Fronted bool
	// Braked lets a Slow delay its syncs.
	Braked bool
	// Replicas are the addresses from which the replicas dial, for a front to know them by.
	Replicas []netip.Addr
	// Sites says where every server is, for a front.
	Sites map[ID]Site
	// Loss is the share of packets lost between servers, if each has a site of its own.
	Loss float64
}

// Site is the address from which a server dials, and its delay each way to everything else.
type Site struct {
	Address netip.Addr
	Delay   time.Duration
}

// Harm is what a fault does to a server.
type Harm int

// The kinds of harm. Wipe and Rollback also kill.
const (
	Kill Harm = iota
	Pause
	Isolate
	Deafen
	Wipe
	Rollback
	Slow
)

// Fault is one harm to one server.
type Fault struct {
	Server ID
	Harm   Harm
	// Event tells different rollbacks and slow disks apart.
	Event int
	// To is the replica whose links a Deafen stalls.
	To netip.Addr
	// Sync is how long a Slow makes each sync take.
	Sync time.Duration
}

// Lie is one event's lie.
type Lie struct {
	Event int
	Mode  string
	// Victims and Signers are the addresses from which those dial.
	Victims, Signers []netip.Addr
	// Splitter is the replica through which a split view reaches the signers.
	Splitter int
}

// Question is a request to a control route, in JSON.
type Question struct {
	Server  ID
	Route   string
	Request []byte
	Timeout time.Duration
}

// Answer is the reply to a Question, or its failure.
type Answer struct {
	Reply []byte
	Error *control.Error
}

// Usage is what replicas cost: sums of CPU and bytes, and one replica's peaks.
type Usage struct {
	CPU         time.Duration
	SentBytes   uint64
	PeakRSS     int64
	Connections int
}

// Add includes other replicas, or another stretch of time.
func (u *Usage) Add(more Usage) {
	u.CPU += more.CPU
	u.SentBytes += more.SentBytes
	u.PeakRSS = max(u.PeakRSS, more.PeakRSS)
	u.Connections = max(u.Connections, more.Connections)
}
