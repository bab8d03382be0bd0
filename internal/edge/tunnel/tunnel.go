// Package tunnel carries packets between machines over WireGuard.
//
// It decides nothing about trust. The agent runs the gate, and adds and
// removes peers; a Tunnel passes packets for exactly those peers, and tells
// the agent whom it lacks:
//
//	Device <--> routes (one for each mesh address in use) <--> WireGuard <--> UDP
//
// A packet for an address without a peer is held while the agent makes contact.
// WireGuard itself runs only while there are peers, because its workers and
// buffers are most of an agent's memory.
package tunnel

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/curve25519"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
)

// MTU is the largest packet that a Device should send, on any path.
const MTU = 1420

// ErrClosed reports the use of a closed Tunnel.
var ErrClosed = errors.New("the tunnel is closed")

// A Device is where a machine's own IPv4 packets come from and go to.
type Device interface {
	// Start gives the device the function that sends its packets. That may
	// block while WireGuard is behind, and change the packets. It keeps none.
	Start(send func(packets [][]byte))
	// SetAddress gives the device its mesh address.
	SetAddress(address netip.Addr) error
	// Write delivers packets, each of which begins at offset in its buffer.
	Write(buffers [][]byte, offset int) (int, error)
	Close() error
}

// Config describes a Tunnel. Only Device is required.
type Config struct {
	// Device is closed with the Tunnel.
	Device Device
	// Listen is WireGuard's UDP address. Port 0 picks a free one. With the
	// system's network, any address but a loopback one means all addresses,
	// and is the one to send from.
	Listen netip.AddrPort
	// Network replaces the system's sockets, and their batching.
	Network sockets.Network
	// IdleAfter is how long a peer carries nothing before Events.Idle. The
	// default is two minutes, just short of the life of a WireGuard session.
	IdleAfter time.Duration
	// Connection is told of each call that the access rules judge, on the packets' path. It must neither block nor use the Tunnel.
	Connection func(Connection)
	// Streams are those of the machine's last Tunnel, with their quiet times brought up to date.
	Streams []Stream
	// Log defaults to discarding.
	Log *slog.Logger
}

// Events are what a Tunnel asks of the agent. They are called on the Tunnel's
// goroutines, must not block, and repeat for as long as their cause lasts.
type Events struct {
	// Need says that packets are held for an address that has no peer.
	Need func(address netip.Addr)
	// Silent says that a peer answers nothing. It may have restarted, or its
	// clock may have gone back. A new contact with Reset mends both.
	Silent func(address netip.Addr)
	// Idle says that a peer is unused, or among the idlest of a full Tunnel, and is to be removed.
	Idle func(address netip.Addr)
	// Hailed says that a peer has hailed this machine, or has been hailed by it: see SetHailing.
	Hailed func(address netip.Addr)
	// Told brings what a peer has given to Tell.
	Told func(address netip.Addr, word uint64)
	// Offered brings the claim that a peer is about to submit: see StandBy.
	Offered func(address netip.Addr, next trust.Claim)
	// Forgotten says that packets come for sessions of the machine's last Tunnel: see Recall.
	Forgotten func()
	// Datagram brings a datagram of a contact, which it may keep. Done must be called once that has been dealt with.
	Datagram func(from lane.Origin, datagram []byte, done func())
}

// A Peer is a machine that has passed the gate.
type Peer struct {
	Key      trust.NodeKey
	Address  netip.Addr
	Endpoint netip.AddrPort
	// Reset forgets any session with the peer, and its last handshake's
	// timestamp. It spares a peer that was added within the last second, so
	// that two contacts which cross do not undo each other.
	Reset bool
	// RoundTrip is how long the path took during the contact, if that is known.
	RoundTrip time.Duration
	// Terms say what the access rules allow with the peer. Credential names it in a Connection.
	Terms      Terms
	Credential *trust.Credential
}

// A Tunnel is one machine's end of the mesh. It is safe for concurrent use.
type Tunnel struct {
	config  Config
	source  netip.Addr
	closing sync.Once
	// beganByWall has no reading of the uptime.
	began, beganByWall time.Time

	// control orders changes to WireGuard. It is taken before mu, and never
	// on a packet's path.
	control     sync.Mutex
	private     [32]byte
	reservation sockets.PacketConn // holds the port while WireGuard is stopped
	linger      *time.Timer
	leaving     peerSet // known to WireGuard and passing nothing: removed, or being prepared
	// These wait for a teardown: peers that were added, and a change of key.
	waiting  peerSet
	rekey    bool
	maxPeers int
	// standby has the next keys of peers, with those peers' addresses.
	standby peerSet

	// Writing engine, overlap, address, public, closed, peers or leavingAt takes both locks.
	mu        sync.Mutex
	engine    *engine
	overlap   *overlap
	address   netip.Addr
	public    trust.NodeKey
	closed    bool
	peers     map[trust.NodeKey]*route
	leavingAt map[netip.AddrPort][]*route

	events  Events
	hailing bool
	guards  guards
	routes  map[netip.Addr]*route
	opening map[netip.AddrPort]*route // peers not yet heard from
	addedAt map[netip.AddrPort]*route
	// wanted lists the routes without a peer, holding those with held packets, and newcomers the peers that Room counts, oldest first.
	wanted, holding, newcomers list.List
	heldBytes                  int
	excess                     int    // of all shares
	splits                     uint16 // numbers the packets that are sent in pieces
	pings                      map[uint64]ping
	// unheard counts the contacts that were made again because nothing came of them, since any initiation arrived.
	unheard   int
	unheardAt time.Time
	// fullAt is when room was last made for a peer.
	fullAt time.Time

	// connections is nil unless the device knows them.
	connections           Connections
	kept                  map[netip.Addr]kept
	streams               map[netip.Addr]time.Time
	parting               []netip.Prefix
	parted                chan struct{} // closed once parting is empty
	removed, closedDevice chan struct{}
	// stirred gets a signal with each new route or identity.
	stirred chan struct{}

	paths              pathTable
	recalls            atomic.Pointer[recalls] // nil once the start is long past
	anyOpening         atomic.Bool
	responses, records backlog
	// responseTime is a running mean of how long a response takes, with any wait for the processor.
	responseTime atomic.Int64
	// releases removes the records that an overlap leaves behind.
	releases backlog

	// These are for the datagrams of contacts. Unsent counts those that wait in sends.
	intake atomic.Pointer[intake]
	sends  backlog
	unsent atomic.Int64
}

// New reserves the UDP port and starts the device. No packet passes before
// SetIdentity and AddPeer.
func New(config Config) (*Tunnel, error) {
	if config.Device == nil {
		return nil, errors.New("a tunnel needs a device")
	}
	config.IdleAfter = cmp.Or(config.IdleAfter, 2*time.Minute)
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Network == nil && config.Listen.Addr().IsLoopback() {
		config.Network = sockets.OS{}
	}
	var source netip.Addr
	if config.Network == nil {
		if ip := config.Listen.Addr().Unmap(); !ip.IsUnspecified() {
			source = ip
		}
		config.Listen = netip.AddrPortFrom(netip.Addr{}, config.Listen.Port())
	}
	t := &Tunnel{
		maxPeers:  MaxPeers,
		config:    config,
		source:    source,
		peers:     map[trust.NodeKey]*route{},
		leavingAt: map[netip.AddrPort][]*route{},
		routes:    map[netip.Addr]*route{},
		opening:   map[netip.AddrPort]*route{},
		addedAt:   map[netip.AddrPort]*route{},

		streams:      map[netip.Addr]time.Time{},
		stirred:      make(chan struct{}, 1),
		removed:      make(chan struct{}, 1),
		closedDevice: make(chan struct{}),
	}
	t.began = time.Now()
	t.beganByWall = t.began.Round(0)
	t.responses.maxWorkers, t.records.maxWorkers = runtime.GOMAXPROCS(0), 1 // WireGuard makes records under one lock
	t.sends.maxWorkers, t.releases.maxWorkers = 1, 1
	t.startGuards()
	port, err := t.reservePort()
	if err != nil {
		return nil, fmt.Errorf("cannot open UDP port %d for WireGuard: %w", config.Listen.Port(), err)
	}
	t.config.Listen = netip.AddrPortFrom(config.Listen.Addr(), port)
	if t.connections, _ = config.Device.(Connections); t.connections != nil {
		go t.keep()
	}
	t.startRecalls(t.reservation)
	config.Device.Start(t.send)
	return t, nil
}

// Port is WireGuard's UDP port.
func (t *Tunnel) Port() uint16 { return t.config.Listen.Port() }

// SetEvents says whom to tell.
func (t *Tunnel) SetEvents(events Events) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.events = events
	t.intake.Store(&intake{tell: events.Datagram})
}

// SetIdentity sets this machine's node key and mesh address. A change removes
// every peer, since each must run the gate on the new key first. Announce and SwitchKey avoid that.
func (t *Tunnel) SetIdentity(private [32]byte, address netip.Addr) error {
	if !trust.MeshPrefix.Contains(address) {
		return fmt.Errorf("%s is not a mesh address", address)
	}
	t.control.Lock()
	defer t.control.Unlock()
	if t.closed {
		return ErrClosed
	}
	if private == t.private && address == t.address {
		return nil
	}
	public, err := curve25519.X25519(private[:], curve25519.Basepoint)
	if err != nil {
		return err
	}
	t.abortOverlap()
	t.waiting = peerSet{}
	for _, next := range t.standby.byKey {
		t.dropStandby(next)
	}
	for _, r := range t.peers {
		t.removePeer(r)
	}
	if address != t.address {
		if err := t.config.Device.SetAddress(address); err != nil {
			return fmt.Errorf("cannot set the mesh address %s: %w", address, err)
		}
	}
	t.mu.Lock()
	t.private, t.public, t.address = private, trust.NodeKey(public), address
	t.stir()
	t.mu.Unlock()
	t.rekey = t.engine != nil
	return t.resume(Peer{})
}

// AddPeer lets packets pass to and from a peer, starting with those that are
// held for it. It replaces any peer that has the same address or key.
func (t *Tunnel) AddPeer(peer Peer) error {
	t.control.Lock()
	defer t.control.Unlock()
	peer.Endpoint = sockets.Unmap(peer.Endpoint)
	if err := t.checkPeer(peer); err != nil {
		return err
	}
	if known := t.peers[peer.Key]; known != nil {
		same := known.peer.Address == peer.Address && known.peer.Endpoint == peer.Endpoint
		if same && (!peer.Reset || t.isFresh(known)) {
			t.changeTerms([]Peer{peer})
			return nil
		}
		unheard := t.noteUnheard(known)
		if t.removePeer(known); unheard { // this end may get through where the other cannot
			t.route([][]byte{echoRequest(t.address, peer.Address, 0)})
		}
	} else {
		t.makeRoom()
	}
	t.dropRivalStandbys(peer)
	t.removeAddress(peer.Address)
	t.waiting.add(peer)
	if t.inRush() && !t.rekey && !t.leaving.clashes(peer) {
		t.prepare(peer)
	}
	return t.resume(peer)
}

// isFresh reports whether a contact has only just begun a peer's session, with this machine's present key.
func (t *Tunnel) isFresh(r *route) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(r.added) < resetGrace && r.engine == t.engine && !r.changedOver
}

func (t *Tunnel) install(peer Peer) error {
	if err := t.startEngine(); err != nil {
		return err
	}
	r := t.admit(peer)
	if next := t.standby.byKey[peer.Key]; next.Address.IsValid() {
		t.standby.remove(next)
		r.changedOver = true
	}
	if err := t.engine.addPeer(peer); err != nil {
		t.removePeer(r)
		return err
	}
	t.release(r)
	return nil
}

func (t *Tunnel) checkPeer(peer Peer) error {
	switch {
	case t.closed:
		return ErrClosed
	case !t.address.IsValid():
		return errors.New("the tunnel has no key yet")
	case !trust.MeshPrefix.Contains(peer.Address):
		return fmt.Errorf("%s is not a mesh address", peer.Address)
	case peer.Address == t.address || peer.Key == t.public:
		return errors.New("a machine cannot be its own peer")
	case !peer.Endpoint.IsValid() || peer.Endpoint.Port() == 0:
		return fmt.Errorf("the peer at %s has no endpoint", peer.Address)
	}
	return nil
}

// Close stops all traffic, and frees the port and the device. The device goes
// first, so that peers learn of the connections that it resets.
func (t *Tunnel) Close() (err error) {
	t.closing.Do(func() {
		t.AwaitParts()
		began := time.Now()
		err = t.config.Device.Close()
		close(t.closedDevice)
		t.flush(began)
		t.shut()
	})
	return err
}

func (t *Tunnel) shut() {
	t.control.Lock()
	defer t.control.Unlock()
	t.mu.Lock()
	t.closed = true
	for _, r := range t.routes {
		t.forget(r)
	}
	clear(t.peers)
	t.leaving = peerSet{}
	clear(t.leavingAt)
	t.mu.Unlock()
	t.stopEngine()
	t.freePort()
}
