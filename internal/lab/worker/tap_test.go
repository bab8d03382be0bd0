package worker

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/record"
	"meshlock/internal/role/agent"
)

type tappedEnd struct {
	*tappedTunnel
	t       *testing.T
	address netip.Addr
	key     trust.NodeKey
	added   record.Time
	carried chan session
}

func newTappedEnd(t *testing.T, slot uint32) *tappedEnd {
	e := &tappedEnd{t: t, address: trust.MeshAddress(slot), carried: make(chan session, 64)}
	config := tunnel.Config{Listen: netip.MustParseAddrPort("127.0.0.1:0"), Network: sockets.OS{}}
	var err error
	e.tappedTunnel, err = newTappedTunnel(config, record.Now, func(by session, _ netip.Addr, _ []byte) { e.carried <- by })
	e.must(err)
	t.Cleanup(func() { _ = e.Close() })
	e.switchKey(byte(slot))
	return e
}

func (e *tappedEnd) must(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func (e *tappedEnd) switchKey(seed byte) {
	private := [32]byte{1: seed, 2: 1}
	e.key = agent.PublicNodeKey(private)
	e.must(e.SetIdentity(private, e.address))
}

func (e *tappedEnd) add(peer *tappedEnd, port uint16) {
	e.added = record.Now()
	e.must(e.AddPeer(tunnel.Peer{Key: peer.key, Address: peer.address, Endpoint: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}))
}

func (e *tappedEnd) expect(from *tappedEnd) {
	e.t.Helper()
	select {
	case by := <-e.carried:
		if by.own != e.key || by.peer != from.key || by.since < e.added {
			e.t.Fatalf("the session is %v: want that of %v and %v, from %v on", by, e.key, from.key, e.added)
		}
	case <-time.After(20 * time.Second):
		e.t.Fatal("no payload came")
	}
}

func TestAPayloadHasTheKeysOfItsSessionAndNotThoseOfItsQueueing(t *testing.T) {
	caller, called := newTappedEnd(t, 1), newTappedEnd(t, 2)
	caller.must(caller.port.Send(called.address, []byte("held under the old keys")))
	caller.switchKey(3)
	called.switchKey(4)
	called.add(caller, caller.Port())
	caller.add(called, called.Port())
	called.expect(caller)
	called.must(called.port.Send(caller.address, []byte("reply")))
	caller.expect(called)
}

func TestASessionIsKnownWhenItsPeerCallsFromElsewhere(t *testing.T) {
	caller, called, former := newTappedEnd(t, 1), newTappedEnd(t, 2), newTappedEnd(t, 3)
	called.add(caller, former.Port())
	caller.add(called, called.Port())
	caller.must(caller.port.Send(called.address, []byte("payload")))
	called.expect(caller)
}
