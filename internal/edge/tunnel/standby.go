package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// This is the peer's side of an overlap. A standby is a WireGuard session with a peer's next key. It has no
// mesh address, so WireGuard passes no packet in it. It gets one only when the gate adds the peer with that key.

// An offer is a ping with offerIdent, whose number is the length of the claim that follows. A Tunnel that does not know it hands it to the host, which only replies.
type offer []byte

const (
	offerIdent = 2
	offerSize  = echoSize + 128
)

func offerOf(claim trust.Claim) offer {
	encoded := codec.Encode(&claim)
	message := append(make([]byte, header.ICMPv4MinimumSize, offerSize), echoSummary...)
	header.ICMPv4(message).SetIdent(offerIdent)
	return append(binary.BigEndian.AppendUint64(message, uint64(len(encoded))), encoded...)[:offerSize]
}

func (o offer) packet(from, to netip.Addr) []byte { return echo(from, to, header.ICMPv4Echo, o) }

// claim needs an offer of offerSize.
func (o offer) claim() (claim trust.Claim, ok bool) {
	size := binary.BigEndian.Uint64(o[echoSize-8:])
	ok = size <= uint64(offerSize-echoSize) && codec.Decode(o[echoSize:][:size], &claim) == nil
	return claim, ok
}

// reportOffer bounds the handshakes that a peer can ask for. It needs mu.
func (t *Tunnel) reportOffer(r *route, o offer) {
	if claim, ok := o.claim(); ok && t.events.Offered != nil && time.Since(r.offerReported) >= roundPause/2 {
		r.offerReported = time.Now()
		go t.events.Offered(r.address, claim)
	}
}

// StandBy shakes hands with the next key of the peer at an address, and reports whether it could begin to.
// EndOldKey and AddPeer without Reset then change the peer over to that session. A peer has one standby, until it is removed or reset.
func (t *Tunnel) StandBy(address netip.Addr, key trust.NodeKey) bool {
	t.control.Lock()
	defer t.control.Unlock()
	t.mu.Lock()
	r := t.routes[address]
	ready := r != nil && r.ready
	t.mu.Unlock()
	if t.standby.byAddress[address].Key != key {
		t.dropStandby(t.standby.byAddress[address])
		for _, taken := range []*peerSet{&t.standby, &t.waiting, &t.leaving} {
			ready = ready && !taken.byKey[key].Address.IsValid()
		}
	}
	if !ready || t.peers[key] != nil {
		return false
	}
	// In its own overlap a machine cannot tell which of its keys the peer will expect.
	if at := t.engine.peers.of(r.peer.Key); at == nil || t.overlap != nil || t.engine.addStandby(key, at) != nil {
		return false
	}
	t.standby.add(Peer{Key: key, Address: address})
	t.mu.Lock()
	r.standbyAnswered = false
	t.mu.Unlock()
	t.responses.add(t.engine.dropSession(key))
	return true
}

// dropStandby ignores the zero Peer. It needs control.
func (t *Tunnel) dropStandby(next Peer) {
	if !next.Address.IsValid() {
		return
	}
	t.standby.remove(next)
	// Only its key has to wait for the teardown, so it leaves under an address that no peer can have.
	t.tearDown(&route{peer: Peer{Key: next.Key, Address: netip.AddrFrom16([16]byte(next.Key[:]))}})
}

// EndOldKey is RemovePeer for a peer that is about to be added with the key of its standby, which it keeps.
func (t *Tunnel) EndOldKey(address netip.Addr) {
	t.control.Lock()
	defer t.control.Unlock()
	t.mu.Lock()
	if r := t.routes[address]; r != nil && r.admitted {
		if r.changingOver = true; !r.standbyAnswered { // WireGuard would wait five seconds before it tried again
			t.engine.dropSession(t.standby.byAddress[address].Key)
		}
	}
	t.mu.Unlock()
	t.removeAddress(address)
}

// dropRivalStandbys drops those that clash with a peer that is being added, unless the peer changes over to one. It needs control.
func (t *Tunnel) dropRivalStandbys(peer Peer) {
	if next := t.standby.byAddress[peer.Address]; next.Key != peer.Key || peer.Reset {
		t.dropStandby(next)
		t.dropStandby(t.standby.byKey[peer.Key])
	}
}
