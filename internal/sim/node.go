package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// supervisorDelay is how long a node that failed stays down.
const supervisorDelay = time.Second

// A Node is a host that runs one program. It outlives the program's crashes.
type Node struct {
	Name string
	// Key is the key that the node proves on links opened from now on.
	Key trust.PublicKey
	// Skew is added to the node's wall clock.
	Skew time.Duration
	// Distance is added to the delay of its links, each way.
	Distance time.Duration
	// Costs is how long its work takes. By default that is no time at all.
	Costs Costs
	// Uplink, if set, limits what it exchanges with nodes that do not share it.
	Uplink *Uplink
	// Err is the last error with which the program failed, or failed to start.
	// Such a program is started again a second later, as a supervisor would.
	Err error
	// Sheds, if set, is asked about each caller, and turns it away as a busy host does.
	Sheds func() bool
	// Stopped, if set, is called whenever the program ends.
	Stopped func()

	world   *World
	number  uint64
	address netip.AddrPort
	nat     *NAT
	boot    func(node.Env) error
	process *process // nil while the program is down
	off     bool     // without power, so it does not even refuse a dial
	changes int      // counts starts and stops, to cancel a supervisor's restart
}

// Add adds a node and starts it. Boot is the program: it is called at once,
// and again with a new Env at each restart. Others dial the node by its
// address, or by its name and port.
func (w *World) Add(name string, address netip.AddrPort, key trust.PublicKey, boot func(node.Env) error) *Node {
	n := w.AddStopped(name, address, key, boot)
	n.Restart()
	return n
}

// AddStopped adds a node whose program starts at the first Restart.
func (w *World) AddStopped(name string, address netip.AddrPort, key trust.PublicKey, boot func(node.Env) error) *Node {
	n := &Node{Name: name, Key: key, world: w, number: uint64(len(w.byName)), boot: boot}
	w.byName[name] = n
	n.Move(address)
	return n
}

func (n *Node) String() string { return n.Name }

// Address is where the node listens.
func (n *Node) Address() netip.AddrPort { return n.address }

// Move gives the node another address. A node without one can only dial.
func (n *Node) Move(address netip.AddrPort) {
	known := n.world.byAddress
	if n.nat != nil {
		known, n.world.private[address] = n.nat.inside, true
	}
	if other := known[address]; other != nil && other != n {
		panic(fmt.Sprintf("sim: %s and %s both have the address %s", n.Name, other.Name, address))
	}
	delete(known, n.address)
	n.address = address
	if address.IsValid() {
		known[address] = n
	}
}

// Up reports whether the program is running or paused.
func (n *Node) Up() bool { return n.process != nil }

// Paused reports whether the program is paused.
func (n *Node) Paused() bool { return n.process != nil && n.process.paused }

// Env is the running program's Env, or nil.
func (n *Node) Env() node.Env {
	if n.process == nil {
		return nil
	}
	return n.process
}

// Crash kills the program. Its peers see their links close. It may be called
// from inside the node's own callback, such as from a disk: nothing that the
// rest of that callback sends leaves the node.
func (n *Node) Crash() { n.stop(false) }

// PowerOff is Crash without a word to anyone: peers find out by a timeout.
func (n *Node) PowerOff() { n.stop(true) }

func (n *Node) stop(off bool) {
	n.changes++
	n.off = off
	p := n.process
	if p == nil {
		return
	}
	n.process, p.lanes = nil, lanes{}
	for _, l := range slices.Clone(p.links) {
		if off {
			l.vanish()
		} else {
			l.Close()
		}
	}
	p.abandonChores()
	if n.Stopped != nil {
		n.Stopped()
	}
}

// Restart starts the program, after crashing it if it is up.
func (n *Node) Restart() {
	n.Crash()
	p := newProcess(n)
	n.process = p
	if err := n.boot(p); err != nil {
		p.Fail(err)
	}
}

// Pause freezes the program. Its links stay open and its clocks run on.
func (n *Node) Pause() {
	if n.process != nil {
		n.process.paused = true
	}
}

// Block makes the caller take d longer, as a slow disk does. Work beside the loop only holds up later
// work. What a callback sends from here on leaves that much later, and the next callback waits.
func (n *Node) Block(d time.Duration) {
	if c := n.world.working; c != nil {
		c.wait(d)
	} else if p := n.process; p != nil {
		p.blockedUntil = n.world.now + p.lead() + d
		n.world.After(p.lead(), p.drain)
	}
}

// Resume ends a pause.
func (n *Node) Resume() {
	if p := n.process; p != nil && p.paused {
		p.paused, p.resumed = false, n.world.now
		n.world.After(0, p.drain)
	}
}

// LoseTime takes a span off both clocks of a paused node, as if they had stood still with it.
func (n *Node) LoseTime(d time.Duration) {
	n.Skew -= d
	n.process.started += d
}
