package meet_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/sim"
)

// A slowCallee lets everyone in, and takes a millisecond of simulated time for each.
type slowCallee struct {
	meet.Gate
	meet.Tunnel
	node *sim.Node
	own  *trust.Credential
	// admitted has the callers that were let in. Each gives its number as its tunnel's port.
	admitted map[uint16]bool
}

func (*slowCallee) Listen()                                     {}
func (*slowCallee) SendDatagram(lane.Origin, []byte)            {}
func (*slowCallee) CatchesUp(uint32, uint64) bool               { return false }
func (*slowCallee) Expects(greeting.Caller, time.Duration) bool { return true }
func (c *slowCallee) Greeting() *greeting.Greeting              { return &greeting.Greeting{Credential: *c.own} }

func (c *slowCallee) Judge(*trust.Credential, time.Duration) func(*meet.Session) error {
	c.node.Block(time.Millisecond)
	return func(s *meet.Session) error {
		c.admitted[s.Theirs.TunnelPort] = true
		return nil
	}
}

// listen has the callee take Calls at port 1, and Confirms at port 2.
func (c *slowCallee) listen(env node.Env, gate meet.Gate, network *trusttest.Network, keys *trusttest.Machine) *meet.Meetings {
	meetings := meet.New(env, meet.Config{
		Identity: keys.Identity, Verifier: new(trust.Verifier), Head: func() *trust.Sight { return &network.State.Sight }, Gate: gate, Tunnel: c,
	})
	meetings.Show(c.own)
	meetings.AcceptProbes(nil)
	c.node.OpenSocket(2, func(from netip.AddrPort, datagram []byte) {
		meetings.Take(lane.Origin{From: from}, datagram, func() {})
	})
	return meetings
}

// A lateEnv runs its timers late, as a host does that has much else to do.
type lateEnv struct {
	node.Env
	by time.Duration
}

func (e lateEnv) After(d time.Duration, f func()) node.Timer { return e.Env.After(d+e.by, f) }

func TestAtThreeTimesItsLoadACalleeKeepsServingAndHasTheRestWait(t *testing.T) {
	rushCallee(t, 0)
}

// These callers call only once, so after the rush nothing but the queue itself keeps the callee at work.
func TestACalleeWhoseTimersAreLateKeepsServing(t *testing.T) {
	rushCallee(t, 500*time.Millisecond)
}

func rushCallee(t *testing.T, timersLateBy time.Duration) {
	const calls, fit = 3000, 1000
	w, network := sim.NewWorld(1), trusttest.New(1, 4)
	defer w.Close()
	w.Network = sim.Network{Delay: 5 * time.Millisecond}
	machines := network.Enrol(0, "north", 2)
	idle := func(node.Env) error { return nil }
	callee := &slowCallee{admitted: map[uint16]bool{}, own: network.Credential(machines[0]), node: w.Add("callee", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, idle)}
	meetings := callee.listen(lateEnv{callee.node.Env(), timersLateBy}, callee, network, machines[0])

	party := &greeting.Party{Network: network.ID, Identity: machines[1].Identity, Verifier: new(trust.Verifier), Entropy: network.Entropy}
	own, outgoing, numbers := network.Credential(machines[1]), map[greeting.ID]*greeting.Outgoing{}, map[*greeting.Outgoing]uint16{}
	declines := map[*greeting.Outgoing]int{}
	var socket *sim.Socket
	socket = w.Add("callers", netip.MustParseAddrPort("127.0.0.2:1"), trust.PublicKey{2}, idle).OpenSocket(2, func(_ netip.AddrPort, datagram []byte) {
		call := outgoing[greeting.IDOf(datagram)]
		if call.ReadDecline(datagram) == greeting.Busy {
			declines[call]++
			return
		}
		_, channel := call.ReadAnswer(datagram)
		socket.Send(netip.MustParseAddrPort("127.0.0.1:2"), channel.Confirm(&greeting.Greeting{Credential: *own, TunnelPort: numbers[call]}))
	})
	var ownWait time.Duration
	for number := range uint16(calls) {
		call, posted := party.Call(greeting.Caller{Slot: own.Slot}, callee.own.Fingerprint()), w.Elapsed()
		outgoing[greeting.IDOf(call.Call)], numbers[call] = call, number
		socket.Send(callee.node.Address(), call.Call)
		meetings.Post(func() { ownWait = max(ownWait, w.Elapsed()-posted) })
		w.Run(time.Second / calls)
	}
	served := len(callee.admitted)
	w.Run(time.Second)
	for call, number := range numbers {
		if declines[call] > 1 || declines[call] == 0 && !callee.admitted[number] {
			t.Fatalf("a second after the last call, caller %d has been declined %d times, and admitted: %t", number, declines[call], callee.admitted[number])
		}
	}
	w.Run(1500 * time.Millisecond) // letting every caller in takes three seconds
	if served < fit*3/4 || ownWait > 50*time.Millisecond {
		t.Errorf("%d were served in time, and the machine's own work waited %v", served, ownWait)
	}
	if len(callee.admitted) != calls {
		t.Errorf("%d of %d callers are in, and the rest wait until they call again", len(callee.admitted), calls)
	}
	t.Logf("it served %d of the %d that fit", served, fit)
}
