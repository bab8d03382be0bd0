package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/sim"
)

// An oldCaller seals each copy of one Call afresh, as an agent of 0.10.0 does.
type oldCaller struct {
	socket *sim.Socket
	got    *[][]byte
	relay  netip.AddrPort
	seal   func(key [32]byte) []byte
}

func (w *wan) oldCaller(callee *site) *oldCaller {
	keys, relay := w.net.Enrol(0, "hull", 1)[0], w.relays[0].m.node
	w.publish()
	w.world.Run(3 * time.Second)
	own := w.net.Credential(keys)
	party := &greeting.Party{Network: w.net.ID, Identity: keys.Identity, Verifier: new(trust.Verifier), Entropy: w.net.Entropy}
	call := party.Call(greeting.Caller{Slot: own.Slot, Fingerprint: own.Fingerprint(), Since: w.net.State.Height()}, callee.credential().Fingerprint())
	c := &oldCaller{relay: netip.AddrPortFrom(relay.Address().Addr(), relayPort)}
	c.socket, c.got = w.outsider()
	c.seal = func(key [32]byte) []byte {
		return party.SealRequest(&greeting.Request{Credential: *own, Callee: callee.credential().Slot, ReplyKey: key, Datagram: call.Call}, relay.Key)
	}
	return c
}

// answers counts the replies under a key that bring an Answer.
func (c *oldCaller) answers(key [32]byte) (count int) {
	for _, datagram := range *c.got {
		if reply := greeting.OpenReply(datagram, &key); reply != nil && reply.Tag != 0 {
			count++
		}
	}
	return count
}

// countSeals returns the different requests that a machine sends from now on.
func (w *wan) countSeals(s *site) map[greeting.ID]bool {
	seals := map[greeting.ID]bool{}
	w.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from == s && lane.TypeOf(datagram) == lane.Request {
			seals[greeting.IDOf(datagram)] = true
		}
		return true
	}
	return seals
}

func TestCopiesThatAreSealedAfreshMakeOneBridgeAndOneSealAtTheCallee(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 91, 1)
	callee := w.inner("york", "random")
	w.stream(callee, w.leaf("leeds", "random"), time.Second) // so the relay knows that the depot has UDP
	caller := w.oldCaller(callee)
	line, seals, circuits := w.countRings(), w.countSeals(callee), w.relays[0].m.Relaying().Circuits
	callee.m.node.Pause()
	w.world.After(time.Second, callee.m.node.Resume)
	for i := range byte(12) {
		caller.socket.Send(caller.relay, caller.seal([32]byte{i}))
		w.world.Run(120 * time.Millisecond)
	}
	circuits = w.relays[0].m.Relaying().Circuits - circuits
	// The pause may have been a sleep, so the callee seals one word to wait before its one Answer.
	if line.frames > 9 || len(seals) != 2 || circuits != 1 || caller.answers([32]byte{11}) != 1 {
		t.Errorf("%d rings, %d seals and %d bridges; the last copy got %d answers", line.frames, len(seals), circuits, caller.answers([32]byte{11}))
	}
}

func TestARepeatedRequestGetsItsReplyAgainWithoutBeingOpened(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 92, 1)
	caller, relay := w.oldCaller(w.inner("york", "random")), w.relays[0].m
	request := caller.seal([32]byte{})
	caller.socket.Send(caller.relay, request)
	w.world.Run(time.Second)
	opened := relay.Relaying().Opened
	stranger, got := w.outsider()
	stranger.Send(caller.relay, request)
	caller.socket.Send(caller.relay, request)
	w.world.Run(time.Second)
	if opened = relay.Relaying().Opened - opened; opened > 0 || caller.answers([32]byte{}) != 2 || len(*got) > 0 {
		t.Errorf("%d more were opened, the caller has %d answers, and another address %d datagrams", opened, caller.answers([32]byte{}), len(*got))
	}
}

func TestACallWhoseCalleeIsLateAsksThreeRelaysOnce(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 93, 6)
	a, b := w.inner("leeds", "random"), w.inner("york", "random")
	seals := w.countSeals(a)
	b.m.node.Pause()
	w.stream(a, b, 1900*time.Millisecond)
	b.m.node.Resume()
	if w.flows(a, b, 6*roundTrip, "relayed"); len(seals) > 4 || w.linksToRelays(a) > 0 { // the third copy leaves through two
		t.Errorf("it sealed %d requests, and has %d links to relays", len(seals), w.linksToRelays(a))
	}
}
