package netem

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"meshlock/internal/edge/sockets"
)

// A Front stands on a replica's public address and relays each stream to the
// hidden address where the replica listens. So the lab can cut off a replica
// that runs unchanged, put it far away, or hand some of its clients to an impostor.
type Front struct {
	listener net.Listener
	config   FrontConfig
	own      gate

	mu         sync.Mutex
	sources    map[netip.Addr]*gate
	diversions []*diversion
	streams    map[net.Conn]stream
}

type diversion struct {
	match func(source netip.Addr) bool
	to    string
}

type stream struct {
	source netip.Addr
	target string
}

// FrontConfig describes a Front.
type FrontConfig struct {
	Public, Hidden string
	// Peers are the addresses that the other replicas dial from, which Block takes.
	Peers []netip.Addr
	// Client, if set, gives the delay each way on a stream that has come in, and says whether a server dialled it.
	Client func(net.Conn) (delay time.Duration, server bool)
	// Loss is the share of packets lost on the streams that servers dial. A machine acts out its own.
	Loss float64
}

// NewFront listens on the public address.
func NewFront(config FrontConfig) (*Front, error) {
	listener, err := sockets.OS{}.Listen(config.Public)
	if err != nil {
		return nil, err
	}
	f := &Front{listener: listener, config: config, sources: map[netip.Addr]*gate{}, streams: map[net.Conn]stream{}}
	for _, peer := range config.Peers {
		f.sources[peer] = new(gate)
	}
	go f.accept()
	return f, nil
}

// Address is where f listens.
func (f *Front) Address() netip.AddrPort { return sockets.AddrPort(f.listener.Addr()) }

// Isolate stalls every stream to this replica, or with false takes back one
// such call. The streams that the replica dials need Block at the other fronts.
func (f *Front) Isolate(cut bool) { f.own.set(cut) }

// Block is Isolate for the streams from one of the peers.
func (f *Front) Block(peer netip.Addr, cut bool) {
	if g := f.sources[peer]; g != nil {
		g.set(cut)
	}
}

// Divert sends the clients that match to another address until undo is called.
// Both reset the streams whose target changes. The newest diversion wins.
func (f *Front) Divert(match func(source netip.Addr) bool, to string) (undo func()) {
	d := &diversion{match, to}
	f.reroute(func() { f.diversions = append(f.diversions, d) })
	return func() { f.reroute(func() { d.match = func(netip.Addr) bool { return false } }) }
}

func (f *Front) reroute(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	for conn, s := range f.streams {
		if f.targetLocked(s.source) != s.target {
			conn.Close()
		}
	}
}

func (f *Front) targetLocked(source netip.Addr) string {
	target := f.config.Hidden
	for _, d := range f.diversions {
		if d.match(source) {
			target = d.to
		}
	}
	return target
}

// Close stops listening and resets every stream.
func (f *Front) Close() error {
	err := f.listener.Close()
	f.Divert(func(netip.Addr) bool { return true }, "")
	return err
}

func (f *Front) accept() {
	for {
		conn, err := f.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of file descriptors, which passes
			time.Sleep(10 * time.Millisecond)
			continue
		}
		go f.relay(conn)
	}
}

func (f *Front) relay(client net.Conn) {
	source := sockets.AddrPort(client.RemoteAddr()).Addr()
	link, fromServer := &lane{gates: []*gate{&f.own}}, false
	if f.config.Client != nil {
		link.delay, fromServer = f.config.Client(client)
	}
	if !fromServer && turnAway(client) {
		return
	}
	f.mu.Lock()
	target := f.targetLocked(source)
	f.streams[client] = stream{source, target}
	f.mu.Unlock()
	forget := func() {
		client.Close()
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.streams, client)
	}
	var from netip.Addr
	if source.IsLoopback() {
		from = source // so the replica still tells its clients apart
	}
	server, err := sockets.OS{}.Dial(context.Background(), from, target)
	if err != nil {
		forget()
		return
	}
	way := path{roundTrip: 2 * link.delay}
	if fromServer {
		way.loss = f.config.Loss
	}
	for way.losesHandshake() {
		time.Sleep(resendDial)
	}
	time.Sleep(way.roundTrip) // the handshake of TCP
	if g := f.sources[source]; g != nil {
		link.gates = append(link.gates, g)
	}
	splice(client, server, link, link, way, 0, func(Arrival) {}, forget)
}
