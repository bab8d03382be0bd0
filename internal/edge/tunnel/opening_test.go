package tunnel_test

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// WireGuard demands cookies only while its queue of handshakes is long, which no
// test can hold. So a bare socket stands in for the peer. It wants more
// initiations than WireGuard's timer alone could make before the deadline.
func answerInitiations(t *testing.T, a, b *machine, answer func(initiation []byte, reply func([]byte))) {
	socket := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0"))))
	defer socket.Close()
	b.Peer.Endpoint = socket.LocalAddr().(*net.UDPAddr).AddrPort()
	a.send(b, "first")
	tunneltest.Contact(a.End, b.End)
	_ = socket.SetReadDeadline(time.Now().Add(edgetest.Patience))
	for seen := map[string]bool{}; len(seen) < int(edgetest.Patience/device.RekeyTimeout)+3; {
		initiation := make([]byte, device.MessageInitiationSize)
		_, from, err := socket.ReadFromUDPAddrPort(initiation)
		if err != nil {
			t.Fatalf("after %d initiations: %v", len(seen), err)
		}
		seen[string(initiation)] = true
		answer(initiation, func(datagram []byte) { must(socket.WriteToUDPAddrPort(datagram, from)) })
	}
}

func TestDemandForACookieIsMetAtOnce(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	var checker device.CookieChecker
	checker.Init(device.NoisePublicKey(b.Peer.Key))
	met, source := false, []byte("source")
	answerInitiations(t, a, b, func(initiation []byte, reply func([]byte)) {
		met = met || checker.CheckMAC2(initiation, source)
		demand := must(checker.CreateReply(initiation, binary.LittleEndian.Uint32(initiation[4:]), source))
		reply(must(binary.Append(nil, binary.LittleEndian, demand)))
	})
	if !met {
		t.Fatal("no initiation had the cookie")
	}
}

func TestResponseDroppedForWantOfACookieIsAskedForAgain(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	answered := map[string]bool{}
	answerInitiations(t, a, b, func(initiation []byte, reply func([]byte)) {
		if answered[string(initiation)] {
			return
		}
		answered[string(initiation)] = true
		response := make([]byte, device.MessageResponseSize)
		response[0] = device.MessageResponseType
		copy(response[8:], initiation[4:8]) // the index of the initiation that it answers
		reply(response)
		_, before := a.wire.counts()
		edgetest.Eventually(t, "a has started again", func() bool {
			a.SawSent(b.Peer.Endpoint, []byte{device.MessageCookieReplyType})
			_, initiations := a.wire.counts()
			return initiations > before
		})
	})
}

func TestALostResponseCostsNoNewHandshake(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	b.wire.hold(true)
	a.send(b, "first")
	tunneltest.Contact(a.End, b.End)
	edgetest.Eventually(t, "b has responded", b.wire.hasSent)
	b.wire.mu.Lock()
	b.wire.holding, b.wire.held = false, nil
	b.wire.mu.Unlock()
	b.expect("first")
	if _, initiations := a.wire.counts(); initiations != 1 {
		t.Errorf("it took %d handshakes", initiations)
	}
}

func TestWireGuardGetsNoCopyOfAResponse(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	response := make([]byte, device.MessageResponseSize)
	response[0] = device.MessageResponseType
	if !a.TakesResponse(b.Peer.Endpoint, response) || a.TakesResponse(b.Peer.Endpoint, response) {
		t.Error("it did not get exactly one")
	}
}

func TestAResponseToAnEarlierInitiationEndsNoResending(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	a.wire.hold(true)
	a.send(b, "first")
	tunneltest.Contact(a.End, b.End)
	edgetest.Eventually(t, "a has initiated", a.wire.hasSent)
	stale := make([]byte, device.MessageResponseSize)
	stale[0] = device.MessageResponseType
	a.TakesResponse(b.Peer.Endpoint, stale)
	a.wire.mu.Lock()
	a.wire.holding, a.wire.held = false, nil
	a.wire.mu.Unlock()
	b.expect("first")
	if _, initiations := a.wire.counts(); initiations != 1 {
		t.Errorf("it took %d handshakes", initiations)
	}
}
