package worker

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/role/agent"
)

// WireGuard decrypts nothing of a session that is older than RejectAfterTime, so the tap forgets what is older than tapKeeps.
const tapKeeps, tapForgetsEvery = device.RejectAfterTime + time.Minute, 10 * time.Second

// A session is the two node keys of one WireGuard handshake. A key that the lab did not see there is zero.
type session struct {
	own, peer trust.NodeKey
	// since is when this end sent or got the response.
	since record.Time
	// via is where one payload's datagram came from. It is zero if that did not come on WireGuard's socket.
	via netip.AddrPort
}

// A packetID is a session's number at this end, and a packet's counter in that session.
type packetID [device.MessageTransportHeaderSize - device.MessageTransportOffsetReceiver]byte

func idOf(header []byte) packetID { return packetID(header[device.MessageTransportOffsetReceiver:]) }

// A noted is what the tap saw, and when.
type noted[T any] struct {
	value T
	at    record.Time
}

// A givenKey is a key that the tunnel was given for a mesh address, and when it last had it.
type givenKey struct {
	key     trust.NodeKey
	address netip.Addr
	at      record.Time
}

// A way is where the datagrams for a stand-in go.
type way struct {
	to  netip.AddrPort
	tag lane.Tag
}

// A tappedTunnel tells which session carried each payload. It reads that off the wire, and takes neither
// the agent's word nor the tunnel's: a handshake message has a MAC under its addressee's key, and
// gives the session a number, which WireGuard leaves in front of each packet that it decrypts.
type tappedTunnel struct {
	*tunnel.Tunnel
	port *tunnel.Port
	now  func() record.Time

	mu sync.Mutex
	// The keys to try on a MAC: those that the tunnel has, which are current, or has lately had.
	ownKeys  []givenKey
	peerKeys map[netip.AddrPort][]givenKey
	current  map[netip.Addr]trust.NodeKey
	// standIns only says which keys to try first.
	standIns map[way]noted[netip.AddrPort]
	// sessions goes by this end's numbers. asked has its own key in each initiation that came, by the caller's.
	sessions map[uint32]noted[session]
	asked    map[uint32]noted[trust.NodeKey]
	// arrived has the source of each packet that has come, until WireGuard has decrypted it.
	arrived map[packetID]noted[netip.AddrPort]
	forgot  record.Time
}

// newTappedTunnel gives the tunnel a device that hands each payload to receive.
func newTappedTunnel(config tunnel.Config, now func() record.Time, receive func(by session, from netip.Addr, payload []byte)) (t *tappedTunnel, err error) {
	t = &tappedTunnel{port: tunnel.NewPort(nil), now: now, current: map[netip.Addr]trust.NodeKey{}}
	config.Device, config.Network = tappedPort{t.port, t, receive}, tappedNetwork{config.Network, t}
	t.Tunnel, err = tunnel.New(config)
	return t, err
}

func (t *tappedTunnel) SetIdentity(private [32]byte, address netip.Addr) error {
	return t.took(t.noteOwnKey(private, address), t.Tunnel.SetIdentity(private, address))
}

func (t *tappedTunnel) Announce(private [32]byte, claim trust.Claim, done func()) {
	t.noteOwnKey(private, netip.Addr{})
	t.Tunnel.Announce(private, claim, done)
}

func (t *tappedTunnel) noteOwnKey(private [32]byte, address netip.Addr) givenKey {
	given := givenKey{agent.PublicNodeKey(private), address, t.now()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetOld()
	t.ownKeys = withKey(t.ownKeys, given)
	return given
}

func (t *tappedTunnel) AddPeer(peer tunnel.Peer) error {
	return t.took(t.notePeerKey(peer), t.Tunnel.AddPeer(peer))
}

// StandBy does not know the peer's endpoint, so its key is found among those that are elsewhere.
func (t *tappedTunnel) StandBy(address netip.Addr, key trust.NodeKey) bool {
	t.notePeerKey(tunnel.Peer{Key: key, Address: address})
	return t.Tunnel.StandBy(address, key)
}

func (t *tappedTunnel) notePeerKey(peer tunnel.Peer) givenKey {
	given := givenKey{peer.Key, peer.Address, t.now()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetOld()
	if t.peerKeys == nil { // most machines of a large fleet never have a peer
		t.peerKeys, t.sessions = map[netip.AddrPort][]givenKey{}, map[uint32]noted[session]{}
	}
	t.peerKeys[peer.Endpoint] = withKey(t.peerKeys[peer.Endpoint], given)
	return given
}

// took makes a key current, unless the tunnel has refused it.
func (t *tappedTunnel) took(given givenKey, refusal error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if refusal == nil {
		t.current[given.address] = given.key
	}
	return refusal
}

func (t *tappedTunnel) RemovePeer(address netip.Addr) {
	t.Tunnel.RemovePeer(address)
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.current, address)
}

// SetPaths taps the handshakes that leave on a link to a relay, and so never pass the socket.
func (t *tappedTunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) {
	paths = slices.Clone(paths)
	for i, path := range paths {
		t.noteWay(way{path.To, path.Tag}, standIn)
		paths[i].Carry = func(datagrams [][]byte) {
			for _, datagram := range datagrams {
				if isHandshake(datagram) {
					t.sent(datagram, standIn)
				}
			}
			path.Carry(datagrams)
		}
	}
	t.Tunnel.SetPaths(standIn, paths)
}

func (t *tappedTunnel) noteWay(by way, standIn netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.standIns == nil {
		t.standIns = map[way]noted[netip.AddrPort]{}
	}
	t.standIns[by] = noted[netip.AddrPort]{standIn, t.now()}
}

// Deliver taps the handshakes that come on such a link.
func (t *tappedTunnel) Deliver(standIn netip.AddrPort, datagrams [][]byte) {
	for _, datagram := range datagrams {
		if isHandshake(datagram) {
			t.received(datagram)
		}
	}
	t.Tunnel.Deliver(standIn, datagrams)
}

func withKey(keys []givenKey, given givenKey) []givenKey {
	return append(slices.DeleteFunc(keys, func(k givenKey) bool { return k.key == given.key }), given)
}

// forgetOld can hide no fault: a payload of a forgotten session or key has a zero key, which breaks P1.
func (t *tappedTunnel) forgetOld() {
	now := t.now()
	if now < t.forgot.Add(tapForgetsEvery) {
		return
	}
	t.forgot = now
	oldest := now.Add(-tapKeeps)
	recent := func(keys []givenKey) []givenKey {
		for i, k := range keys {
			if t.current[k.address] == k.key {
				keys[i].at = now
			}
		}
		return slices.DeleteFunc(keys, func(k givenKey) bool { return k.at < oldest })
	}
	t.ownKeys = recent(t.ownKeys)
	for endpoint, keys := range t.peerKeys {
		if t.peerKeys[endpoint] = recent(keys); len(t.peerKeys[endpoint]) == 0 {
			delete(t.peerKeys, endpoint)
		}
	}
	maps.DeleteFunc(t.standIns, func(_ way, s noted[netip.AddrPort]) bool { return s.at < oldest && t.peerKeys[s.value] == nil })
	maps.DeleteFunc(t.sessions, func(_ uint32, s noted[session]) bool { return s.at < oldest })
	maps.DeleteFunc(t.arrived, func(_ packetID, from noted[netip.AddrPort]) bool { return from.at < oldest })
	maps.DeleteFunc(t.asked, func(_ uint32, key noted[trust.NodeKey]) bool { return key.at < oldest })
}

func isHandshake(datagram []byte) bool {
	return len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType ||
		len(datagram) == device.MessageResponseSize && datagram[0] == device.MessageResponseType
}

// numbersIn returns a handshake message's numbers for the session. Only a response has the addressee's.
func numbersIn(message []byte) (senders, addressees uint32) {
	return binary.LittleEndian.Uint32(message[4:]), binary.LittleEndian.Uint32(message[8:])
}

func addresseeOf(message []byte, candidates []givenKey) (trust.NodeKey, bool) {
	if lane.TagOf(message) != 0 { // it passes a relay, and the MAC was made without the tag
		message = slices.Clone(message)
		lane.Tag(0).Mark(message)
	}
	for _, k := range slices.Backward(candidates) {
		var checker device.CookieChecker
		if checker.Init(device.NoisePublicKey(k.key)); checker.CheckMAC1(message) {
			return k.key, true
		}
	}
	return trust.NodeKey{}, false
}

// peerFor tries the likely keys first. Trying all those of a busy server would stop its tunnel for many milliseconds.
func (t *tappedTunnel) peerFor(message []byte, to netip.AddrPort) (trust.NodeKey, bool) {
	var standby netip.AddrPort
	for _, likely := range []netip.AddrPort{to, t.standIns[way{to, lane.TagOf(message)}].value, standby} {
		if peer, found := addresseeOf(message, t.peerKeys[likely]); found {
			return peer, true
		}
	}
	// A peer behind NAT calls from another port than its endpoint's, and a clone from another address.
	for _, sameHost := range []bool{true, false} {
		for endpoint, keys := range t.peerKeys {
			if (endpoint.Addr() == to.Addr()) != sameHost {
				continue
			}
			if peer, found := addresseeOf(message, keys); found {
				return peer, true
			}
		}
	}
	return trust.NodeKey{}, false
}

func (t *tappedTunnel) sent(message []byte, to netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetOld()
	peer, found := t.peerFor(message, to)
	if !found {
		return
	}
	ours, theirs := numbersIn(message)
	switch now := t.now(); {
	case t.sessions[ours].value.peer == peer: // it is a repeat
	case message[0] == device.MessageResponseType:
		t.sessions[ours] = noted[session]{session{own: t.asked[theirs].value, peer: peer, since: now}, now}
	default:
		t.sessions[ours] = noted[session]{session{peer: peer}, now}
	}
}

func (t *tappedTunnel) received(message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetOld()
	own, found := addresseeOf(message, t.ownKeys)
	if !found {
		return
	}
	theirs, ours := numbersIn(message)
	if now := t.now(); message[0] == device.MessageInitiationType {
		if t.asked == nil {
			t.asked = map[uint32]noted[trust.NodeKey]{}
		}
		t.asked[theirs] = noted[trust.NodeKey]{own, now}
	} else if s, begun := t.sessions[ours]; begun && s.value.since == 0 {
		t.sessions[ours] = noted[session]{session{own: own, peer: s.value.peer, since: now}, now}
	}
}

// noteSource keeps the source of a packet's first copy, which is the one that WireGuard accepts.
func (t *tappedTunnel) noteSource(packet []byte, from netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetOld()
	if t.arrived == nil {
		t.arrived = map[packetID]noted[netip.AddrPort]{}
	}
	if _, repeated := t.arrived[idOf(packet)]; !repeated {
		t.arrived[idOf(packet)] = noted[netip.AddrPort]{sockets.Unmap(from), t.now()}
	}
}

// sessionOf takes what lies in front of a decrypted packet.
func (t *tappedTunnel) sessionOf(header []byte) session {
	if len(header) != device.MessageTransportHeaderSize || header[0] != device.MessageTransportType {
		return session{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	by := t.sessions[binary.LittleEndian.Uint32(header[device.MessageTransportOffsetReceiver:])].value
	by.via = t.arrived[idOf(header)].value
	delete(t.arrived, idOf(header))
	return by
}

type tappedPort struct {
	*tunnel.Port
	tap     *tappedTunnel
	receive func(by session, from netip.Addr, payload []byte)
}

func (p tappedPort) Write(buffers [][]byte, offset int) (int, error) {
	for i, buffer := range buffers {
		by := p.tap.sessionOf(buffer[:offset])
		unwrapper := tunnel.NewPort(func(from netip.Addr, payload []byte) { p.receive(by, from, payload) })
		if _, err := unwrapper.Write(buffers[i:i+1], offset); err != nil {
			return i, err
		}
	}
	return len(buffers), nil
}

type tappedNetwork struct {
	sockets.Network
	tap *tappedTunnel
}

func (n tappedNetwork) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := n.Network.ListenPacket(address)
	if err != nil {
		return nil, err
	}
	return tappedSocket{socket, n.tap}, nil
}

type tappedSocket struct {
	sockets.PacketConn
	tap *tappedTunnel
}

func (s tappedSocket) SetReadBuffer(bytes int) error { return netem.SetReadBuffer(s.PacketConn, bytes) }

func (s tappedSocket) ReadFromUDPAddrPort(datagram []byte) (int, netip.AddrPort, error) {
	n, from, err := s.PacketConn.ReadFromUDPAddrPort(datagram)
	switch {
	case err != nil:
	case isHandshake(datagram[:n]):
		s.tap.received(datagram[:n])
	case n > device.MessageKeepaliveSize && datagram[0] == device.MessageTransportType:
		s.tap.noteSource(datagram, from)
	}
	return n, from, err
}

func (s tappedSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	if isHandshake(datagram) {
		s.tap.sent(datagram, to)
	}
	return s.PacketConn.WriteToUDPAddrPort(datagram, to)
}
