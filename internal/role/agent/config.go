package agent

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/exchange"
	"meshlock/internal/protocol/wire"
)

// Config describes an agent. Disk, Tunnel and the port of Address are required.
type Config struct {
	Disk disk.Disk
	// Volatile, if set, does not fail with Disk, and keeps its files for as long as the host runs.
	Volatile disk.Disk
	Tunnel   Tunnel
	// Address is where others can dial the Env. If its IP address is unset or
	// unspecified, the machine takes the one from which it reaches a replica.
	Address netip.AddrPort
	// Usable judges an IP address that it took in that way. It returns that one, a
	// better one, or none if the host has lost it. Without it, every address stands.
	// For an unspecified one it returns that from which the host would reach a replica.
	Usable func(ip netip.Addr, replicas []trust.Coordinator) netip.Addr
	// HostHas, which goes with Usable, reports whether links from an IP address can still work.
	HostHas func(netip.Addr) bool
	// Stationary says that the operator has chosen Address, so the machine is never mobile.
	Stationary bool
	// Conditions, if set, adds what is wrong with the host to the answer to a poll.
	Conditions func() wire.Condition
	// Locate, if set, finds the site that the machine tells the servers. It calls back on the agent's loop, or not at all if the site cannot be known just now.
	Locate func(found func(wire.Site))
	// Coordinators, if set, replace those that the log names.
	Coordinators []trust.Coordinator
	// Direct switches relaying off: the machine follows a replica itself.
	Direct bool
	// OnMesh, if set, reports whether the host routes an IP address into the tunnel. No machine is called at such an address.
	OnMesh func(netip.Addr) bool
	// Local, if set, is an IP address at which the host reaches its own ports. A relay behind NAT may not reach its public one.
	Local netip.Addr
	// Recall, if set, returns at once what a relay's DNS name was last found to mean, and has it looked up again if that is old.
	Recall func(host string) []netip.Addr
	// RelayLimit is the bytes a second that this machine relays for any one other, or zero for no limit.
	RelayLimit int64
	// Forwarder, if set, has the sockets on which the machine relays, should the log name it.
	Forwarder exchange.Forwarder
	// Release is the program's, for the answer to a poll.
	Release wire.Release
	// Pool is nil unless many machines in one process share roster pages.
	Pool     *roster.Pool
	Observer Observer
}

// A Tunnel carries traffic for exactly the peers that it is given. A
// *tunnel.Tunnel is one.
type Tunnel interface {
	Port() uint16
	SetEvents(tunnel.Events)
	SetIdentity(private [32]byte, address netip.Addr) error
	AddPeer(tunnel.Peer) error
	ChangeTerms([]tunnel.Peer)
	RemovePeer(address netip.Addr)
}

// An Observer is told what an agent does, from inside its callbacks. Any
// function may be nil. None may block, or change what it is given.
type Observer struct {
	// Head tells of a whole head that is enforced and durable, the one found at the
	// start included. A slow disk skips some, and a later head may be enforced by then.
	// Applied is the blocks since the last, or nil if not all are known.
	Head func(head *trust.Sight, applied []trust.Applied)
	// Enforced tells of a whole head by which the gate and the tunnel now go, stored or
	// not, the one found at the start included. It comes before Head.
	Enforced func(Enforcement)
	// Evidence tells of the view after each change, while it has a checkpoint above the whole head.
	// It tells again of what the disk then holds, with stored set.
	Evidence func(sight *trust.Sight, stored bool)
	// Denied tells of the machines that one unsealed revocation shuts out, once no
	// packet of theirs can pass. Stored says that a restart would also keep them
	// out. It may tell the same again.
	Denied func(machines []trust.Ref, stored bool)
	// Taking tells of the stages that come before Denied, in the same callback.
	Taking broadcast.Tracer
	// Lock tells of the lock going off, or on again.
	Lock func(on bool)
	// Credential tells of a credential that the machine starts to show.
	Credential func(*trust.Credential)

	// PeerAdded comes before any packet of that peer can pass, and PeerRemoved
	// after the last. The head is the checkpoint at which its entry was proved.
	PeerAdded   func(peer Peer, head *trust.Sight)
	PeerRemoved func(peer Peer, cause error)
	PeerRefused func(Refusal)
	// Parted tells that connections with some mesh addresses must end: a machine that has been a peer, however
	// long ago, is now shut out, or this one is. It comes before another machine is let in at such an address.
	Parted func(netip.Prefix)
	// Met is the machines that were peers before the start, and may still have connections. Parted covers them too.
	Met []*trust.Credential
	// Ephemeral tells, with each head, whether the machine is to leave when it stops. One with a clone alarm is not, since its copy may run.
	Ephemeral func(bool)
	// Waiting tells that traffic may be held up for want of a newer head.
	Waiting func()

	// Rotation tells of each step of the rotation that is the given update.
	Rotation func(step RotationStep, update *trust.Update)
	Alarm    func(Alarm)
}

// An Enforcement is a head that has taken force.
type Enforcement struct {
	Head *trust.Sight
	// Replayed says that the machine verified every update since its last head itself.
	Replayed bool
}

// A RotationStep is a point in a rotation.
type RotationStep uint8

// The steps, in order. A restart repeats Submitted, and Acknowledged is left out
// when the sealed block arrives before the receipt does.
const (
	RotationStored RotationStep = iota + 1
	RotationSubmitted
	RotationAcknowledged
	RotationSwitched
	RotationErased
)

// An Alarm needs an operator. None stops sync or other machines' traffic.
type Alarm string

// The alarms.
const (
	// AlarmClone says that the log has held a node key for this machine which its disk never made: it was restored or copied.
	AlarmClone Alarm = "clone"
	// AlarmFork says that two rival blocks were sealed.
	AlarmFork Alarm = "fork"
)
