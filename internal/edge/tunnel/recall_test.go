package tunnel_test

import (
	"net/netip"
	"sync"
	"testing"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
	"meshlock/internal/protocol/circuit/lane"
)

// restart returns the machine's next Tunnel, which recalls its peers as soon as one sends.
func restart(t *testing.T, m *machine) *machine {
	m.Close()
	takeOver(t, m.Peer.Endpoint).Close()
	next := newMachine(t, m.Peer.Address.As4()[3], tunnel.Config{Listen: m.Peer.Endpoint})
	next.Become(m.Private)
	next.SetEvents(tunnel.Events{Forgotten: func() { go next.Recall() }})
	return next
}

func TestARestartedTunnelRecallsItsFormerPeersAndServesNewOnes(t *testing.T) {
	caller, server := connected(t)
	server = restart(t, server)
	edgetest.Eventually(t, "the caller is recalled", func() bool {
		caller.PutOffSilence(server.Peer.Address)
		caller.send(server, "lost")
		return len(caller.silent) > 0
	})

	newcomer := newMachine(t, 3, tunnel.Config{})
	tunneltest.Contact(newcomer.End, server.End)
	exchange(newcomer, server)
}

func TestRecallsLeaveRoomForContacts(t *testing.T) {
	stranger, caller := pair(t)
	j := &jam{to: stranger.Peer.Endpoint}
	j.changed = sync.NewCond(&j.mu)
	server := newMachine(t, 3, tunnel.Config{Network: j})
	t.Cleanup(j.end)
	server.Recall()
	for range tunnel.MaxContactsOut {
		if !server.TakeLost(stranger.Peer.Endpoint) {
			t.Fatal("the packet was due no recall")
		}
	}
	caller.Close()
	socket := takeOver(t, caller.Peer.Endpoint)
	defer socket.Close()
	server.SendDatagram(lane.Origin{From: caller.Peer.Endpoint}, []byte("answer"))
	j.end()
	arrived := make(chan error, 1)
	go func() {
		_, _, err := socket.ReadFromUDPAddrPort(make([]byte, 16))
		arrived <- err
	}()
	if err := edgetest.Next(t, arrived); err != nil {
		t.Fatal(err)
	}
}

func TestARecallMustNameTheSession(t *testing.T) {
	caller, server := connected(t)
	server.Close()
	impostor := takeOver(t, server.Peer.Endpoint)
	defer impostor.Close()
	caller.send(server, "lost")
	packet := make([]byte, 2048)
	for packet[0] != device.MessageTransportType {
		if _, _, err := impostor.ReadFromUDPAddrPort(packet); err != nil {
			t.Fatal(err)
		}
	}
	recall := make([]byte, device.MessageCookieReplySize)
	copy(recall[4:8], packet[4:])
	heeded := func(from netip.AddrPort) bool {
		caller.PutOffSilence(server.Peer.Address)
		for len(caller.silent) > 0 {
			<-caller.silent
		}
		caller.TakeRecall(from, recall)
		return len(caller.silent) > 0
	}
	if recall[4]++; heeded(server.Peer.Endpoint) {
		t.Error("a recall of another session was heeded")
	}
	if recall[4]--; heeded(caller.Peer.Endpoint) {
		t.Error("a recall from elsewhere was heeded")
	}
	if !heeded(server.Peer.Endpoint) {
		t.Error("the true recall was not heeded")
	}
}
