package sim

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// Network describes every route. A link keeps its order, as TCP does, so loss
// shows on it as a late message or a reset. Links overtake each other freely.
type Network struct {
	// Delay, and a random part of Jitter, is how long a packet travels.
	Delay, Jitter time.Duration
	// Loss is the chance that a probe is lost, or that a frame is held up by
	// a retransmission.
	Loss float64
	// Reset is the chance that a frame is lost and takes its link with it.
	Reset float64
}

const (
	dialTimeout    = 5 * time.Second
	silenceTimeout = 30 * time.Second
	retransmission = 200 * time.Millisecond
)

// The causes with which links close.
var (
	ErrRefused  = error(syscall.ECONNREFUSED)
	ErrReset    = errors.New("connection reset")
	ErrTimeout  = errors.New("connection timed out")
	ErrWrongKey = errors.New("peer proved another key")
	ErrBacklog  = errors.New("send queue is full")
)

// Traffic is a kind of thing that crosses the network.
type Traffic uint8

// The kinds of Traffic. A Handshake opens a link, and has no size here.
const (
	Handshake Traffic = iota
	Frame
	Probe
)

type route struct{ from, to *Node }

// Cut stops packets from one node to another, in that direction only.
// A link that is cut holds its frames until Heal, or until it times out.
func (w *World) Cut(from, to *Node) { w.cuts[route{from, to}] = true }

// Partition cuts every route between nodes on different sides.
// Earlier cuts stay, and a node on no side reaches all.
func (w *World) Partition(sides ...[]*Node) {
	for i, side := range sides {
		for _, other := range slices.Concat(sides[i+1:]...) {
			for _, n := range side {
				w.Cut(n, other)
				w.Cut(other, n)
			}
		}
	}
}

// Isolate cuts the given nodes off from all the other present nodes.
func (w *World) Isolate(nodes ...*Node) {
	var others []*Node // in any order: cuts are a set
	for _, n := range w.byName {
		if !slices.Contains(nodes, n) {
			others = append(others, n)
		}
	}
	w.Partition(nodes, others)
}

// Heal removes every cut.
func (w *World) Heal() {
	clear(w.cuts)
	for _, l := range w.stalled {
		w.After(w.latency(), l.unstall)
	}
	w.stalled = nil
}

// Reaches reports whether packets pass from one node to another.
func (w *World) Reaches(from, to *Node) bool { return !w.cuts[route{from, to}] }

// LinkedTo reports whether the node has a link to another that it has not closed.
func (n *Node) LinkedTo(other *Node) bool {
	return n.process != nil && slices.ContainsFunc(n.process.links, func(l *link) bool { return l.other != nil && l.other.process.node == other })
}

// ResetLinks breaks every link of the node, and tells both ends.
func (n *Node) ResetLinks() {
	if n.process != nil {
		for _, l := range slices.Clone(n.process.links) {
			l.abort(ErrReset)
		}
	}
}

func (w *World) latency() time.Duration {
	return w.Network.Delay + time.Duration(w.rand.Int64N(int64(w.Network.Jitter)+1))
}

// distanceTo is the delay that two nodes' Distance adds between them.
func (n *Node) distanceTo(other *Node) time.Duration {
	if other == nil {
		return 0
	}
	return n.Distance + other.Distance
}

// resolve finds whom the node dials at an address, and whether its packets are lost.
func (n *Node) resolve(address string) (to *Node, lost bool) {
	host, _, _ := net.SplitHostPort(address)
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		to, lost = n.nodeAt(parsed)
	} else {
		to = n.world.byName[host]
	}
	return to, lost || to != nil && (to.off || !n.CanDial(to) || !n.world.Reaches(n, to) || !n.world.Reaches(to, n))
}

func (p *process) Dial(address string, peer trust.PublicKey, h node.Handler) node.Link {
	l := newLink(p, h)
	l.dialled = true
	if p.alive() {
		p.world.Dialled(p.node, address)
	}
	to, _ := p.node.resolve(address)
	if far := p.node.distanceTo(to); far > 0 {
		p.world.After(p.lead()+2*far, func() { l.stirred = p.world.now }) // TCP's answer
	}
	p.world.After(p.lead()+3*p.world.latency()+4*p.node.distanceTo(to), func() { l.connect(address, peer) })
	limit := dialTimeout
	if p.patient {
		limit *= 2
	}
	p.world.After(p.lead()+limit, func() { l.expireDial(limit) })
	return l
}

func (p *process) Patiently(dial func()) {
	p.patient = true
	dial()
	p.patient = false
}

func (l *link) expireDial(limit time.Duration) {
	switch {
	case l.other != nil:
	case l.Silence() < limit:
		l.world.After(limit-l.Silence(), func() { l.expireDial(limit) })
	default:
		l.abort(ErrTimeout)
	}
}

// Knock is answered for a paused node too, by its kernel.
func (p *process) Knock(address string, done func(listening bool)) {
	w := p.world
	to, lost := p.node.resolve(address)
	wait := 2*w.latency() + 2*p.node.distanceTo(to) + w.queued(p.node, to) + w.queued(to, p.node)
	listening := to != nil && to.process != nil && to.process.accept != nil
	if lost {
		listening, wait = false, dialTimeout
	}
	w.After(p.lead()+wait, func() { p.call(func() { done(listening) }) })
}

// queued is how long a packet between two nodes would now wait for their uplinks.
func (w *World) queued(from, to *Node) (wait time.Duration) {
	if from == nil || to == nil || from.Uplink == to.Uplink {
		return 0
	}
	if from.Uplink != nil {
		wait = max(wait, from.Uplink.out-w.now)
	}
	if to.Uplink != nil {
		wait = max(wait, to.Uplink.in-w.now)
	}
	return wait
}

// connect is the handshake. Where it gets no answer, it tries again as TCP does.
func (l *link) connect(address string, peer trust.PublicKey) {
	w, from := l.world, l.process.node
	to, lost := from.resolve(address)
	switch {
	case l.closed:
	case lost || to != nil && to.Paused():
		w.After(time.Second, func() { l.connect(address, peer) })
	case to == nil || to.process == nil || to.process.accept == nil:
		l.abort(ErrRefused)
	case l.flights == 0 && to.Sheds != nil && to.Sheds():
		l.abort(node.ErrBusy)
	case peer != trust.PublicKey{} && peer != to.Key:
		l.abort(ErrWrongKey)
	case l.flights < len(handshakeFlights) && from.Uplink != to.Uplink:
		l.fly(to, func() { l.connect(address, peer) })
	default:
		w.Meter(from, to, Handshake, 0)
		accepted := newLink(to.process, to.process.accept)
		l.lastDue = max(l.lastDue, w.cross(from, to, lastFlight+l.early()))
		accepted.open(l)
		l.open(accepted)
		l.sendPiece()
	}
}

func (p *process) SendProbe(address netip.AddrPort, probe []byte) {
	p.charge(p.node.Costs.Send)
	w := p.world
	if !p.alive() || len(probe) > node.MaxProbe || w.chance(w.Network.Loss) {
		return
	}
	probe = slices.Clone(probe)
	w.After(p.lead()+w.latency(), func() {
		to, _ := p.node.nodeAt(address)
		if to == nil {
			w.toSocket(p.node, p.node.seenAt(address), address, probe)
		} else if receiver := to.process; w.admits(p.node, to) && receiver != nil && receiver.probes != nil {
			w.deliver(p.node, receiver, probe, func() { receiver.probes(p.node.seenBy(to.nat), probe) })
		}
	})
}
