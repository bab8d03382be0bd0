package tunnel_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/curve25519"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A rotating is a server that has announced its next key. Its callers have taken the offer, but for the last, which ignores it.
type rotating struct {
	server  *machine
	callers []*machine
	private [32]byte
	next    tunnel.Peer
}

func newRotating(t *testing.T, callers int) *rotating {
	r := &rotating{server: newMachine(t, 1, tunnel.Config{})}
	for i := range callers {
		caller := newMachine(t, byte(2+i), tunnel.Config{})
		if i < callers-1 {
			caller.SetEvents(tunnel.Events{
				Need:    func(a netip.Addr) { offer(caller.need, a) },
				Offered: func(from netip.Addr, next trust.Claim) { caller.StandBy(from, next.NodeKey) },
			})
		}
		tunneltest.Contact(caller.End, r.server.End)
		exchange(caller, r.server)
		r.callers = append(r.callers, caller)
	}
	r.announce(callers - 1)
	return r
}

func (r *rotating) announce(takers int) {
	t := r.server.t
	rand.Read(r.private[:])
	public, _ := curve25519.X25519(r.private[:], curve25519.Basepoint)
	r.next = r.server.Peer
	r.next.Key, r.next.Reset = trust.NodeKey(public), false
	done := make(chan struct{}, 1)
	r.server.Announce(r.private, trust.Claim{Generation: 1, NodeKey: r.next.Key, Address: r.next.Endpoint}, func() { done <- struct{}{} })
	edgetest.Next(t, done)
	for _, caller := range r.callers[:takers] {
		edgetest.Eventually(t, "the standby has shaken hands", func() bool { return hasSession(caller, r.next.Key) })
	}
}

func hasSession(m *machine, key trust.NodeKey) bool {
	status, _ := m.Status()
	_, record, found := strings.Cut(status, fmt.Sprintf("public_key=%s\n", key))
	record, _, _ = strings.Cut(record, "public_key=")
	return found && !strings.Contains(record, "last_handshake_time_sec=0\n")
}

func (r *rotating) switchKey() {
	if !r.server.SwitchKey(r.next.Key) {
		r.server.t.Fatal("the server has not switched")
	}
	r.server.Become(r.private)
}

// changeOver requires that the server hears of it with no traffic of the caller's.
func (r *rotating) changeOver(caller *machine) {
	caller.EndOldKey(r.next.Address)
	if err := caller.AddPeer(r.next); err != nil {
		caller.t.Fatal(err)
	}
	edgetest.Eventually(caller.t, "the server has followed", func() bool { return r.server.OwnKeyWith(caller.Peer) == r.next.Key })
	r.server.send(caller, "unasked")
	caller.expect("unasked")
}

func (r *rotating) exchangeWithAll() {
	for _, caller := range r.callers {
		exchange(caller, r.server)
	}
}

func TestPeersChangeOverBeforeAndAfterTheMachineItself(t *testing.T) {
	r := newRotating(t, 3)
	ahead, behind, unprepared := r.callers[0], r.callers[1], r.callers[2]
	old := r.server.Peer.Key
	r.exchangeWithAll()
	_, before := ahead.wire.counts()

	r.changeOver(ahead)
	r.exchangeWithAll()
	r.switchKey()
	r.exchangeWithAll()
	if r.server.OwnKeyWith(behind.Peer) != old || r.server.OwnKeyWith(unprepared.Peer) != old {
		t.Error("a peer gets packets under a key that it has not been given")
	}
	r.changeOver(behind)
	r.exchangeWithAll()
	if _, after := ahead.wire.counts(); after != before || hasSession(ahead, old) {
		t.Errorf("changing over took %d handshakes, or has left the old session", after-before)
	}

	tunneltest.Contact(unprepared.End, r.server.End)
	edgetest.Eventually(t, "the old key is gone", func() bool { return !r.server.Overlaps() })
	r.exchangeWithAll()

	r.announce(2) // the engine that was the guest now has one
	r.switchKey()
	r.changeOver(behind)
	r.exchangeWithAll()
}

func TestAnAnnouncementWaitsForTheResponsesToStandbys(t *testing.T) {
	server, caller := newMachine(t, 1, tunnel.Config{}), newMachine(t, 2, tunnel.Config{})
	caller.SetEvents(tunnel.Events{Offered: func(from netip.Addr, next trust.Claim) { caller.StandBy(from, next.NodeKey) }})
	tunneltest.Contact(caller.End, server.End)
	exchange(caller, server)
	defer server.HoldResponses()()
	began := time.Now()
	(&rotating{server: server}).announce(0)
	if took := time.Since(began); took < tunnel.RoundPause {
		t.Errorf("it was done after %v, with no response sent", took)
	}
}

func TestAStandbyPassesNoPacket(t *testing.T) {
	r := newRotating(t, 2)
	caller := r.callers[0]
	r.server.ForceNextKey(caller.Peer)
	r.server.send(caller, "under the next key")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := r.server.Ping(ctx, caller.Peer.Address); err == nil {
		t.Error("a ping has passed under the next key")
	}
	for len(caller.received) > 0 {
		if payload := <-caller.received; payload == "under the next key" {
			t.Error("a payload has passed under the next key")
		}
	}
	caller.EndOldKey(r.next.Address)
	if err := caller.AddPeer(r.next); err != nil {
		t.Fatal(err)
	}
	exchange(caller, r.server)
}

func TestARemovalCoversBothKeysAtEitherEnd(t *testing.T) {
	r := newRotating(t, 4)
	ahead, behind, leaving := r.callers[0], r.callers[1], r.callers[2]
	r.changeOver(ahead)
	r.switchKey()
	for _, caller := range []*machine{ahead, behind} {
		r.server.RemovePeer(caller.Peer.Address)
		caller.send(r.server, "removed")
	}
	behind.EndOldKey(r.next.Address)
	if err := behind.AddPeer(r.next); err != nil {
		t.Fatal(err)
	}
	behind.send(r.server, "removed")
	edgetest.Eventually(t, "no engine knows the removed peers", func() bool { return r.server.Records(ahead.Peer)+r.server.Records(behind.Peer) == 0 })
	leaving.send(r.server, "last")
	for payload := ""; payload != "last"; {
		if payload = edgetest.Next(t, r.server.received); payload == "removed" {
			t.Error("a removed peer's payload has passed")
		}
	}

	leaving.RemovePeer(r.server.Peer.Address)
	edgetest.Eventually(t, "the standby has gone with its peer", func() bool { return leaving.Records(r.next) == 0 })
}

func TestAnotherKeyEndsAnOverlap(t *testing.T) {
	r := newRotating(t, 2)
	refused := r.next.Key
	r.announce(1)
	if r.server.SwitchKey(refused) {
		t.Fatal("the server has switched to a key that it gave up")
	}
	r.exchangeWithAll()

	r.server.Rotate()
	if r.server.SwitchKey(r.next.Key) {
		t.Fatal("the server has switched to a key that it gave up")
	}
	edgetest.Eventually(t, "the overlap has ended", func() bool { return !r.server.Overlaps() })
	for _, caller := range r.callers {
		tunneltest.Contact(caller.End, r.server.End)
	}
	r.exchangeWithAll()
}

func TestAPeerThatTakesNoOfferIsCalledBeforeTheOldKeyEnds(t *testing.T) {
	r := newRotating(t, 1)
	old := r.callers[0]
	old.EchoOffer(r.server.Peer, trust.Claim{})
	edgetest.Eventually(t, "only the older engine knows the peer", func() bool { return r.server.Records(old.Peer) == 1 })
	r.switchKey()
	exchange(old, r.server)
	for len(r.server.silent) > 0 {
		<-r.server.silent
	}

	r.announce(0) // it waits for the first overlap, and shortens that
	if len(r.server.silent) == 0 {
		t.Error("the agent was not asked to contact the peer")
	}
	tunneltest.Contact(old.End, r.server.End)
	exchange(old, r.server)
}

// A member may name any key as its next, even another machine's.
func TestAStandbyCannotTakeAnotherPeersKey(t *testing.T) {
	a, liar := connected(t)
	present, later := newMachine(t, 3, tunnel.Config{}), newMachine(t, 4, tunnel.Config{})
	tunneltest.Contact(a.End, present.End)
	if a.StandBy(liar.Peer.Address, present.Peer.Key) || !a.StandBy(liar.Peer.Address, later.Peer.Key) {
		t.Fatal("only a key that no peer has may stand by")
	}
	tunneltest.Contact(a.End, later.End)
	a.RemovePeer(liar.Peer.Address)
	exchange(a, present)
	exchange(a, later)
}

func FuzzOffer(f *testing.F) {
	f.Add(tunnel.OfferOf(trust.Claim{Generation: 1<<32 - 1, Address: netip.MustParseAddrPort("[2001:db8::1]:7411")}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if claim, ok := tunnel.ClaimIn(message); ok {
			if again, ok := tunnel.ClaimIn(tunnel.OfferOf(claim)); !ok || again != claim {
				t.Fatalf("%v came back as %v", claim, again)
			}
		}
	})
}

func TestTheLongestClaimFitsAnOffer(t *testing.T) {
	claim := trust.Claim{Generation: 1<<32 - 1, Address: netip.MustParseAddrPort("[2001:db8::1]:7411")}
	if got, ok := tunnel.ClaimIn(tunnel.OfferOf(claim)); !ok || got != claim {
		t.Fatalf("it came back as %v", got)
	}
}
