package worker

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/roster"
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
	ahead   atomic.Int64 // the tap's clock, of the host's
}

func newTappedEnd(t *testing.T, slot uint32) *tappedEnd {
	e := &tappedEnd{t: t, address: trust.HostAddress(roster.SlotHost(slot)), carried: make(chan session, 64)}
	config := tunnel.Config{Listen: netip.MustParseAddrPort("127.0.0.1:0"), Network: sockets.OS{}}
	var err error
	e.tappedTunnel, err = newTappedTunnel(config, e.now, func(by session, _ netip.Addr, _ []byte) { e.carried <- by })
	e.must(err)
	t.Cleanup(func() { _ = e.Close() })
	e.switchKey(byte(slot))
	return e
}

func (e *tappedEnd) now() record.Time { return record.Now().Add(time.Duration(e.ahead.Load())) }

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
	e.added = e.now()
	e.must(e.AddPeer(tunnel.Peer{Key: peer.key, Address: peer.address, Endpoint: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}))
}

func (e *tappedEnd) expect(from *tappedEnd) {
	e.t.Helper()
	select {
	case by := <-e.carried:
		if by.own != e.key || by.peer != from.key || by.since < e.added {
			e.t.Fatalf("the session is %v: want that of %v and %v, from %v on", by, e.key, from.key, e.added)
		}
		if !by.via.Addr().IsLoopback() || by.via.Port() == e.Port() {
			e.t.Fatalf("the payload is said to have come from %v", by.via)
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

func (e *tappedEnd) remembered() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	count := len(e.ownKeys) + len(e.current) + len(e.sessions) + len(e.asked)
	for _, keys := range e.peerKeys {
		count += len(keys)
	}
	return count
}

func TestTheTapForgetsOldSessionsAndKeysButNotThoseInUse(t *testing.T) {
	caller, called, steady := newTappedEnd(t, 1), newTappedEnd(t, 2), newTappedEnd(t, 3)
	called.add(steady, steady.Port())
	const rounds, most = 20, 15
	for round := range byte(rounds) {
		caller.ahead.Add(int64(2 * tapKeeps))
		called.ahead.Add(int64(2 * tapKeeps))
		caller.switchKey(10 + round)
		called.add(caller, caller.Port())
		caller.add(called, called.Port())
		caller.must(caller.port.Send(called.address, []byte{round}))
		called.expect(caller)
		called.must(called.port.Send(caller.address, []byte{round}))
		caller.expect(called)
	}
	if most < max(caller.remembered(), called.remembered()) {
		t.Errorf("after %d keys the taps hold %d and %d things", rounds, caller.remembered(), called.remembered())
	}
	steady.add(called, called.Port())
	steady.must(steady.port.Send(called.address, []byte("from a peer that was added long ago")))
	called.expect(steady)
}
