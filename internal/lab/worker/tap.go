package worker

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"

	"golang.zx2c4.com/wireguard/device"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/role/agent"
)

// A session is the two node keys of one WireGuard handshake. A key that the lab did not see there is zero.
type session struct {
	own, peer trust.NodeKey
	// since is when this end sent or got the response.
	since record.Time
}

// A tappedTunnel tells which session carried each payload. It reads that off the wire, and takes neither
// the agent's word nor the tunnel's: a handshake message has a MAC under its addressee's key, and
// gives the session a number, which WireGuard leaves in front of each packet that it decrypts.
type tappedTunnel struct {
	*tunnel.Tunnel
	port *tunnel.Port
	now  func() record.Time

	mu sync.Mutex
	// The keys to try on a MAC: all that the tunnel was ever given.
	ownKeys  []trust.NodeKey
	peerKeys map[netip.AddrPort][]trust.NodeKey
	// sessions goes by this end's numbers. asked has its own key in each initiation that came, by the caller's.
	sessions map[uint32]session
	asked    map[uint32]trust.NodeKey
}

// newTappedTunnel gives the tunnel a device that hands each payload to receive.
func newTappedTunnel(config tunnel.Config, now func() record.Time, receive func(by session, from netip.Addr, payload []byte)) (t *tappedTunnel, err error) {
	t = &tappedTunnel{port: tunnel.NewPort(nil), now: now}
	config.Device, config.Network = tappedPort{t.port, t, receive}, tappedNetwork{config.Network, t}
	t.Tunnel, err = tunnel.New(config)
	return t, err
}

func (t *tappedTunnel) SetIdentity(private [32]byte, address netip.Addr) error {
	t.mu.Lock()
	t.ownKeys = withKey(t.ownKeys, agent.PublicNodeKey(private))
	t.mu.Unlock()
	return t.Tunnel.SetIdentity(private, address)
}

func (t *tappedTunnel) AddPeer(peer tunnel.Peer) error {
	t.mu.Lock()
	if t.peerKeys == nil { // most machines of a large fleet never have a peer
		t.peerKeys, t.sessions = map[netip.AddrPort][]trust.NodeKey{}, map[uint32]session{}
	}
	t.peerKeys[peer.Endpoint] = withKey(t.peerKeys[peer.Endpoint], peer.Key)
	t.mu.Unlock()
	return t.Tunnel.AddPeer(peer)
}

func withKey(keys []trust.NodeKey, key trust.NodeKey) []trust.NodeKey {
	if slices.Contains(keys, key) {
		return keys
	}
	return append(keys, key)
}

func isHandshake(datagram []byte) bool {
	return len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType ||
		len(datagram) == device.MessageResponseSize && datagram[0] == device.MessageResponseType
}

// numbersIn returns a handshake message's numbers for the session. Only a response has the addressee's.
func numbersIn(message []byte) (senders, addressees uint32) {
	return binary.LittleEndian.Uint32(message[4:]), binary.LittleEndian.Uint32(message[8:])
}

func addresseeOf(message []byte, candidates []trust.NodeKey) (trust.NodeKey, bool) {
	for _, key := range slices.Backward(candidates) {
		var checker device.CookieChecker
		if checker.Init(device.NoisePublicKey(key)); checker.CheckMAC1(message) {
			return key, true
		}
	}
	return trust.NodeKey{}, false
}

func (t *tappedTunnel) sent(message []byte, to netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	peer, found := addresseeOf(message, t.peerKeys[to])
	for _, elsewhere := range t.peerKeys { // a peer may call from another address, as a clone does
		if found {
			break
		}
		peer, found = addresseeOf(message, elsewhere)
	}
	if !found {
		return
	}
	ours, theirs := numbersIn(message)
	switch {
	case t.sessions[ours].peer == peer: // it is a repeat
	case message[0] == device.MessageResponseType:
		t.sessions[ours] = session{t.asked[theirs], peer, t.now()}
	default:
		t.sessions[ours] = session{peer: peer}
	}
}

func (t *tappedTunnel) received(message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own, found := addresseeOf(message, t.ownKeys)
	if !found {
		return
	}
	theirs, ours := numbersIn(message)
	if message[0] == device.MessageInitiationType {
		if t.asked == nil {
			t.asked = map[uint32]trust.NodeKey{}
		}
		t.asked[theirs] = own
	} else if s, begun := t.sessions[ours]; begun && s.since == 0 {
		t.sessions[ours] = session{own, s.peer, t.now()}
	}
}

// sessionOf takes what lies in front of a decrypted packet.
func (t *tappedTunnel) sessionOf(header []byte) session {
	if len(header) != device.MessageTransportHeaderSize || header[0] != device.MessageTransportType {
		return session{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sessions[binary.LittleEndian.Uint32(header[device.MessageTransportOffsetReceiver:])]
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
	if err == nil && isHandshake(datagram[:n]) {
		s.tap.received(datagram[:n])
	}
	return n, from, err
}

func (s tappedSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	if isHandshake(datagram) {
		s.tap.sent(datagram, to)
	}
	return s.PacketConn.WriteToUDPAddrPort(datagram, to)
}
