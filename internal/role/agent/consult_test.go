package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// spoilCallsUntilALink has callees decline what relays bring them, until the caller opens a circuit.
func (w *wan) spoilCallsUntilALink() {
	count := w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if ring, is := m.(*wire.DatagramRing); is && w.hellos == 0 {
			ring.Call[4]++ // the ID, so the caller cannot read the Decline either
		}
		return count(from, to, m)
	}
}

// keepInTheDark has a machine hear of no block from its depot, and rotates another.
func (w *wan) keepInTheDark(behind, ahead *site) {
	w.keepFresh(10 * time.Second)
	count := w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Blocks, *wire.Checkpoints, *wire.Manifest, *wire.Front:
			if to == behind.m.node && from != ahead.m.node {
				return false
			}
		}
		return count(from, to, m)
	}
	w.rotate(ahead.m)
	w.world.Run(2 * time.Second)
	if behind.m.atHead() {
		w.Fatal("the machine is not behind")
	}
}

func TestALinkBringsAMissingEntryAndTheCallMakesThePeers(t *testing.T) {
	t.Parallel()
	for kind, path := range map[string]string{"public": "direct", "easy": "direct", "random": "relayed"} {
		for _, late := range []string{"caller", "callee"} {
			t.Run(kind+" "+late, func(t *testing.T) {
				w := newWAN(t, 20, 2)
				a, b := w.leaf("leeds", kind), w.leaf("york", kind)
				if late == "caller" {
					w.keepInTheDark(a, b)
				} else {
					w.keepInTheDark(b, a)
				}
				w.flows(a, b, 3*time.Second, path)
				if w.hellos == 0 || a.resets+b.resets != 2 {
					t.Errorf("%d greetings on links, and %d sessions", w.hellos, a.resets+b.resets)
				}
			})
		}
	}
}

func TestALinkLetsNobodyInWhileRelaysAnswer(t *testing.T) {
	w := newWAN(t, 8, 1)
	a, b := w.inner("leeds", "easy"), w.inner("york", "easy")
	w.spoilCallsUntilALink()
	w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool { return !isConfirm(datagram) }
	w.dropConfirmsOnLinks()
	if w.stream(a, b, 10*time.Second); w.hellos == 0 || b.resets > 0 {
		t.Errorf("after %d greetings on links, the callee has begun %d sessions", w.hellos, b.resets)
	}
}

func TestConfirmsThatGetNoReplyOpenNoCircuitAndThinOut(t *testing.T) {
	w := newWAN(t, 9, 2)
	a, b := w.inner("leeds", "random"), w.inner("york", "random")
	handshakes := map[greeting.ID]bool{}
	w.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from == a && isConfirm(datagram) {
			handshakes[greeting.IDOf(datagram)] = true
		}
		return !isConfirm(datagram)
	}
	w.dropConfirmsOnLinks()
	if w.stream(a, b, 20*time.Second); len(handshakes) < 3 || len(handshakes) > 8 {
		t.Errorf("%d handshakes in 20 s", len(handshakes))
	}
	w.wantNoContactOnLinks()
}

func isConfirm(datagram []byte) bool { return lane.TypeOf(datagram) == lane.Confirm }

func (w *wan) dropConfirmsOnLinks() {
	others := w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		carried, is := m.(*wire.Carried)
		return others(from, to, m) && (!is || !slices.ContainsFunc(carried.Datagrams, isConfirm))
	}
}

func TestCallsToADepotThatIsOffDialNoRelayAndThinOut(t *testing.T) {
	w := newWAN(t, 10, 3)
	a, york := w.inner("leeds", "easy"), w.hidden("york", 6)
	for _, s := range york {
		s.m.node.Crash()
	}
	w.keepFresh(10 * time.Second)
	dials := map[string]int{}
	w.world.Dialled = func(from *sim.Node, to string) {
		callee := slices.ContainsFunc(york, func(s *site) bool { return s.credential().Address.String() == to })
		if from != a.m.node || to == w.replica.Address().String() {
			return
		}
		if dials[to]++; !callee || dials[to] > 3 {
			t.Errorf("the caller dialled %s %d times", to, dials[to])
		}
	}
	for range 20 {
		for _, s := range york {
			a.sendPacket(s)
		}
		w.commit()
		w.world.Run(time.Second)
	}
}

// An agent of 0.10.0 makes peers on a circuit, and then calls for a better path.
func TestAnOldCallerMovesItsPeerOffACircuitWithoutANewSession(t *testing.T) {
	w := newWAN(t, 11, 1)
	relay, callee := w.relays[0], w.leaf("york", "random")
	circuits := &relayedFleet{fleet: w.fleet, tunnels: map[*machine]*pathTunnel{}}
	old := circuits.hidden("leeds", 1)[0]
	if err := w.reach(old, callee.address); err != nil {
		t.Fatal(err)
	}
	own := w.net.Credential(old.keys)
	if via, relayed := callee.m.Via(own.MeshAddress()); !relayed || via.UDP {
		t.Fatal("the two are not on a circuit")
	}

	party := &greeting.Party{Network: w.net.ID, Identity: old.keys.Identity, Verifier: new(trust.Verifier), Entropy: w.net.Entropy}
	call, key := party.Call(greeting.Caller{Slot: own.Slot, Fingerprint: own.Fingerprint(), Since: 1}, callee.credential().Fingerprint()), [32]byte{1}
	socket, got := w.outsider()
	to := netip.AddrPortFrom(relay.m.node.Address().Addr(), relayPort)
	socket.Send(to, party.SealRequest(&greeting.Request{Credential: *own, Callee: callee.credential().Slot, ReplyKey: key, Datagram: call.Call}, relay.m.node.Key))
	w.world.Run(time.Second)
	i := slices.IndexFunc(*got, func(d []byte) bool { r := greeting.OpenReply(d, &key); return r != nil && r.Tag != 0 })
	if i < 0 {
		t.Fatal("no Answer came")
	}
	reply := greeting.OpenReply((*got)[i], &key)
	_, channel := call.ReadAnswer(reply.Datagram)
	confirm := channel.Confirm(&greeting.Greeting{Credential: *own, Relayed: true, Keep: true})
	reply.Tag.Mark(confirm)
	socket.Send(to, confirm)
	w.world.Run(10 * time.Second)
	if via, relayed := callee.m.Via(own.MeshAddress()); !relayed || !via.UDP || callee.resets != 1 {
		t.Errorf("the path is %+v, after %d sessions", via, callee.resets)
	}
}

func TestAnEndThatIsBehindOpensNoLinkWhileItsDepotGrantsNoPermit(t *testing.T) {
	eachWayLate(t, func(t *testing.T, c *lateCall, from, to *site) {
		const fetching = 3 * time.Second
		late, until, greetings := c.world.Intercept, c.world.Elapsed()+fetching, 0
		c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Permit:
				m.Granted = false
			case *wire.Hello:
				greetings++
			}
			return c.world.Elapsed() >= until || late(from, to, m)
		}
		c.world.After(fetching, func() { c.commit() })
		if gap := c.stream(from, to, 8*time.Second); gap < fetching || gap > 5*time.Second || greetings > 0 {
			t.Errorf("the first reply took %v, and %d greetings went on links", gap, greetings)
		}
	})
}
