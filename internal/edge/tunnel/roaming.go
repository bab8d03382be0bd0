package tunnel

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
)

// The library keeps the endpoint that a peer was given, and only reports whose datagram it has authenticated.
// So each peer is given a location, which follows the peer's authentic packets and initiations.

// A location is the conn.Endpoint of one peer.
type location struct {
	key trust.NodeKey
	at  atomic.Pointer[endpoint]
	// claimant sent the last initiation that named the peer. Anybody can do that, so it counts only once WireGuard has responded to it.
	claimant atomic.Pointer[sender]
	// gone is set once the peer has been removed.
	gone atomic.Bool
}

func (l *location) ClearSrc()           { l.at.Load().ClearSrc() }
func (l *location) SrcIP() netip.Addr   { return l.at.Load().SrcIP() }
func (l *location) SrcToString() string { return l.at.Load().SrcToString() }
func (l *location) DstIP() netip.Addr   { return l.at.Load().DstIP() }
func (l *location) DstToString() string { return l.at.Load().DstToString() }
func (l *location) DstToBytes() []byte  { return l.at.Load().DstToBytes() }

// resolve returns where to send a datagram that WireGuard has made, or nil for nowhere.
func resolve(to conn.Endpoint, datagram []byte) *endpoint {
	l, isPeer := to.(*location)
	if !isPeer { // it is a demand for a cookie
		return to.(*sender).endpoint
	}
	if datagram[0] == device.MessageResponseType {
		if claimant := l.claimant.Swap(nil); claimant != nil && claimant.index == [4]byte(datagram[8:]) {
			l.at.Store(claimant.endpoint)
		}
	}
	if l.gone.Load() {
		return nil
	}
	return l.at.Load()
}

// locations are those of one WireGuard device's peers.
type locations struct {
	mu    sync.RWMutex
	byKey map[trust.NodeKey]*location
}

func (s *locations) add(key trust.NodeKey, at netip.AddrPort) { s.place(key, &endpoint{to: at}) }

// addBeside adds a key at the place to which another record of the same machine has followed it.
func (s *locations) addBeside(key trust.NodeKey, other *location) { s.place(key, other.at.Load()) }

// place leaves a key where it is, if it has a location.
func (s *locations) place(key trust.NodeKey, at *endpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byKey == nil {
		s.byKey = map[trust.NodeKey]*location{}
	}
	if s.byKey[key] == nil {
		s.byKey[key] = &location{key: key}
		s.byKey[key].at.Store(at)
	}
}

func (s *locations) remove(key trust.NodeKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.byKey[key]; l != nil {
		l.gone.Store(true)
		delete(s.byKey, key)
	}
}

func (s *locations) of(key trust.NodeKey) *location {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byKey[key]
}

// A sender is the conn.Endpoint of a handshake's message, or of a run of packets from one place.
type sender struct {
	*endpoint
	peers *locations
	// index is the number that an initiator gave its handshake.
	index [4]byte
	// credited is the peer that was last moved here.
	credited atomic.Pointer[location]
}

func (s *locations) senderOf(datagram []byte, from conn.Endpoint) *sender {
	return &sender{endpoint: from.(*endpoint), peers: s, index: [4]byte(index(datagram))}
}

// FromPeer implements conn.PeerAwareEndpoint. It is called for each packet.
func (s *sender) FromPeer(key [32]byte) {
	if last := s.credited.Load(); last != nil && last.key == key {
		return
	}
	if l := s.peers.of(key); l != nil {
		l.at.Store(s.endpoint)
		s.credited.Store(l)
	}
}

// InitiationMessagePublicKey implements conn.InitiationAwareEndpoint.
func (s *sender) InitiationMessagePublicKey(key [32]byte) {
	if l := s.peers.of(key); l != nil {
		l.claimant.Store(s)
	}
}

// parseInitiation takes a datagram of the right size.
func parseInitiation(datagram []byte) *device.MessageInitiation {
	m := &device.MessageInitiation{Type: binary.LittleEndian.Uint32(datagram), Sender: binary.LittleEndian.Uint32(index(datagram))}
	rest := datagram[8:]
	for _, field := range [][]byte{m.Ephemeral[:], m.Static[:], m.Timestamp[:]} {
		rest = rest[copy(field, rest):]
	}
	return m
}
