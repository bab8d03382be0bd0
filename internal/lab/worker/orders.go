// Package worker is a process that holds some thousands of the lab's machines.
//
// Each machine is the shipped agent on a host of its own, with its own keys,
// disk, sockets, timers and WireGuard device. The worker only switches them on
// and off, asks them for what the conductor orders, and writes down what they do.
//
// A machine here differs from "meshlock agent run" in these ways:
//
//   - Its device is one UDP port with no IP stack. WireGuard has three workers, and sends one packet a call.
//   - It has no control socket or metrics, and never notices that its address has gone.
//   - A contact starts when the lab asks for it, beside the first packet, so that a refusal can be recorded.
//   - It waits for its turn to verify. Turns change when work runs, never what the work is. Machines with many links, or that
//     somebody waits for, get up to half of the time. A timer waits behind its machine's queued work.
//   - It shares one heap with the process's other machines, which is warmed before the load and may grow fivefold.
//   - The copy of its store that an agent keeps in tmpfs is in memory. A power cut empties that copy, and no slow or full disk
//     touches it.
//
// Each traffic relay has a process of its own, and the data centre has one for every eight cores. Those run without turns, on
// up to an eighth of the host's cores that the other workers keep off.
package worker

import (
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/heap"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// ProfilesFolder is where a worker writes its profiles.
const ProfilesFolder = "profiles"

// The orders that a worker takes. Each returns when its work is over.
const (
	// Prepare comes first.
	Prepare = remote.Order[Setup, remote.None]("Worker.Prepare")
	// Provision writes the disks of machines that the history admitted.
	Provision = remote.Order[Batch, remote.None]("Worker.Provision")
	// Boot gives machines their power, or ends one PowerCut.
	Boot = remote.Order[[]record.MachineID, remote.None]("Worker.Boot")
	// Survey counts the running members that are not yet where they should be.
	Survey = remote.Order[uint64, Stragglers]("Worker.Survey")
	// Begin marks the start of the timed part, and Finish closes the record and returns netem.TurnedAway.
	Begin  = remote.Order[remote.None, remote.None]("Worker.Begin")
	Finish = remote.Order[remote.None, int]("Worker.Finish")

	Join = remote.Order[Joining, Joined]("Worker.Join")
	// Rotate returns a receipt, which has no height if the machine jumped over that block.
	Rotate   = remote.Order[Rotation, record.Receipt]("Worker.Rotate")
	Exchange = remote.Order[Talk, remote.None]("Worker.Exchange")
	// Transfer streams to a peer for as long as the peer answers.
	Transfer = remote.Order[Stream, remote.None]("Worker.Transfer")
	// KeepCalling streams to a peer until a set time, whether or not the peer answers.
	KeepCalling = remote.Order[Stream, remote.None]("Worker.KeepCalling")
	// Dismiss says that the machines' revocation or suspension is saved. They keep running.
	Dismiss = remote.Order[[]record.MachineID, remote.None]("Worker.Dismiss")
	// Resume says that their suspension is about to end.
	Resume = remote.Order[[]record.MachineID, remote.None]("Worker.Resume")

	Crash = remote.Order[PowerCut, remote.None]("Worker.Crash")
	// Afflict freezes machines or harms their disks, until Cure names the same event.
	Afflict = remote.Order[Affliction, remote.None]("Worker.Afflict")
	Cure    = remote.Order[int, remote.None]("Worker.Cure")
	// Sources returns the Upstream of each running member.
	Sources = remote.Order[remote.None, map[record.MachineID]Upstream]("Worker.Sources")

	// Roam gives handhelds new addresses.
	Roam = remote.Order[[]record.MachineID, remote.None]("Worker.Roam")

	Clone   = remote.Order[Cloning, remote.None]("Worker.Clone")
	Skew    = remote.Order[Skewing, remote.None]("Worker.Skew")
	Cut     = remote.Order[Cutting, remote.None]("Worker.Cut")
	Disable = remote.Order[Disabling, remote.None]("Worker.Disable")

	// Describe returns what anyone on the network could learn of a machine.
	Describe = remote.Order[record.MachineID, Target]("Worker.Describe")
	Intrude  = remote.Order[Intrusion, remote.None]("Worker.Intrude")
)

// Setup is what all of a worker's machines have in common.
type Setup struct {
	Seed    int64
	Genesis []byte
	// Processors is the worker's share of its host.
	Processors int
	// Busy is set for a worker whose machines would be large servers. Other workers keep off the host's last ReservedCores.
	Busy          bool
	ReservedCores int
	Heap          heap.Plan
	// RealDisks gives each machine files, and SharePages lets rosters share equal pages.
	RealDisks, SharePages bool
	// Direct switches relaying off.
	Direct  bool
	Profile bool
	// Verbose logs what the agents say, and not only their warnings.
	Verbose bool

	// Uncapped counts the sites beyond the depots.
	Depots, Uncapped int
	// Handhelds gives the depot of each handheld, in the order of their sites.
	Handhelds []int
	Network   *scenario.Network
	Cuts      bool
	// OutboundOnly lists the depots that cannot be dialled, and Replicas the replicas' addresses.
	OutboundOnly []int
	Replicas     []netip.AddrPort
	// ReplicaDelays holds what each replica's own site adds to a path, and NATs is indexed by depot.
	ReplicaDelays map[netip.AddrPort]time.Duration
	NATs          []scenario.NAT
	// SignerDelays holds the same for the signers, by the addresses from which they send.
	SignerDelays map[netip.Addr]time.Duration
	// Shares holds this worker's part of each depot that it shares with another.
	Shares map[int]float64
	// Places lists every machine of the run, if depots can be slow, cut off, outbound only or behind NAT.
	Places []Place
}

// Place is a machine's number and where it stands.
type Place struct {
	ID    record.MachineID
	Depot int
	// Address is the one that the machine knows as its own. Socket is where it really listens, which differs behind NAT.
	Address, Socket netip.AddrPort
	// Relaying is set for a traffic relay, to the address at which the log names it.
	Relaying netip.AddrPort
	// Handheld says that Depot is a site of its own, and that Address is only its first.
	Handheld bool
}

// tunnelSeen is where other sites see the machine's WireGuard datagrams come from. Behind NAT the port is not fixed.
func (p Place) tunnelSeen() netip.AddrPort {
	if p.Address != p.Socket {
		return netip.AddrPortFrom(netem.OutsideAddress(p.Depot), 0)
	}
	return layout.Second(p.Address)
}

// Batch is machines that start from one head.
type Batch struct {
	// State is a trust.State's snapshot.
	State    []byte
	Machines []Member
}

// Member is a machine of the history.
type Member struct {
	Place
	Keys
	Lagging bool
}

// Keys are a machine's secrets and the credential that goes with them.
type Keys struct {
	Identity, Node [32]byte
	Credential     trust.Credential
}

// Upstream is whom a machine follows, or the zero address, and how many traffic relays it has links to.
type Upstream struct {
	Source     netip.AddrPort
	RelayLinks int
}

// Stragglers counts machines below a height, and those that have no source.
type Stragglers struct{ Behind, Unconnected int }

// Joining is one attempt to enrol a machine. A later one keeps its identity.
type Joining struct {
	Place
	Name, DepotName string
	Token           string
	Signer          int
	Submission      uint64
	Due             record.Time
}

// Joined is the outcome of a Joining. With neither field, it is still under way.
type Joined struct {
	Credential *trust.Credential
	Refusal    string
}

// Rotation is a submission of a new node key.
type Rotation struct {
	Machine    record.MachineID
	Submission uint64
	Due        record.Time
	MayFail    bool
}

// Peer is whom a machine is to talk to.
type Peer struct {
	ID   record.MachineID
	Host roster.Host
}

// Talk is an exchange or a transfer.
type Talk struct {
	ID         uint64
	Purpose    record.Purpose
	From       record.MachineID
	To         Peer
	Due        record.Time
	Submission uint64
}

// Stream is a Talk that sends at every Interval.
type Stream struct {
	Talk
	Interval time.Duration
	// Until, if set, is when the peer may fall silent without a revocation.
	Until record.Time
}

// PowerCut stops a machine at once, or at a random step of a rotation.
type PowerCut struct {
	Machine record.MachineID
	During  *Rotation
	Seed    uint64
}

// Affliction is an event that freezes machines, or makes their disks slow or full.
type Affliction struct {
	Event    int
	Do       scenario.Action
	Machines []record.MachineID
	// Sync is how long each sync of a slow disk takes.
	Sync time.Duration
	// Slower, if set, makes the processor so many times slower, and nothing else.
	Slower int
}

// Cloning boots a copy of a machine's disk.
type Cloning struct {
	Original record.MachineID
	Copy     Place
}

// Skewing makes clocks jump.
type Skewing struct {
	Machines []record.MachineID
	By       time.Duration
}

// Cutting cuts depots off, or ends one such cut.
type Cutting struct {
	Depots []int
	On     bool
}

// Target is a machine as an intruder sees it.
type Target struct {
	Peer
	Identity    trust.PublicKey
	Key         trust.NodeKey
	Fingerprint [16]byte
	Address     netip.AddrPort
	Height      uint64
}

// Intrusion is one attempt to reach a target with keys that should not work.
type Intrusion struct {
	ID uint64
	Place
	Keys
	Kind string
	// Bare skips the contact and goes straight to WireGuard.
	Bare   bool
	Target Target
	Theft  *Theft
}

// Theft is what an intruder does besides, with the key of a removed signer.
type Theft struct {
	Signer trust.SignerID
	Key    [32]byte
	Admit  trust.Credential
	Revoke trust.Target
}

// Disabling presents a secret to machines.
type Disabling struct {
	Machines []record.MachineID
	Secret   trust.Secret
}
