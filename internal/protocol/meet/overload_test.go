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

// A slowerCallee takes ten milliseconds for each caller: half to answer, and half to let it in.
type slowerCallee struct{ slowCallee }

func (c *slowerCallee) Judge(k *trust.Credential, waited time.Duration) func(*meet.Session) error {
	c.node.Block(4 * time.Millisecond)
	return c.slowCallee.Judge(k, waited)
}

func (c *slowerCallee) Expects(greeting.Caller, time.Duration) bool {
	c.node.Block(5 * time.Millisecond)
	return true
}

func TestUnderLastingOverloadACalleeServesCallersThatStillWait(t *testing.T) {
	overload(t, func(n *sim.Node) node.Env { return n.Env() })
}

// A slowSender takes its loop's time for each probe, as a real host does, unless that is sent aside.
type slowSender struct {
	node.Env
	node *sim.Node
}

func (e slowSender) SendProbe(to netip.AddrPort, probe []byte) {
	e.node.Block(300 * time.Microsecond)
	e.Env.SendProbe(to, probe)
}

func (e slowSender) SendAside(to netip.AddrPort, probe func() []byte) { e.Env.SendProbe(to, probe()) }

func TestSayingBusyLeavesACalleeTimeToServe(t *testing.T) {
	overload(t, func(n *sim.Node) node.Env { return slowSender{n.Env(), n} })
}

// The callers repeat their calls, and confirm even when it is too late to be of use, as one with further traffic does.
func overload(t *testing.T, envOf func(*sim.Node) node.Env) {
	const fit, lasting, patience = 100, 20 * time.Second, 5 * time.Second
	w, network := sim.NewWorld(1), trusttest.New(1, 4)
	defer w.Close()
	w.Network = sim.Network{Delay: 5 * time.Millisecond}
	machines, idle := network.Enrol(0, "north", 2), func(node.Env) error { return nil }
	callee := &slowerCallee{slowCallee{admitted: map[uint16]bool{}, own: network.Credential(machines[0]), node: w.Add("callee", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, idle)}}
	callee.listen(envOf(callee.node), callee, network, machines[0])

	party := &greeting.Party{Network: network.ID, Identity: machines[1].Identity, Verifier: new(trust.Verifier), Entropy: network.Entropy}
	own, waiting, began := network.Credential(machines[1]), map[greeting.ID]*greeting.Outgoing{}, map[greeting.ID]time.Duration{}
	inTime := 0
	var socket *sim.Socket
	socket = w.Add("callers", netip.MustParseAddrPort("127.0.0.2:1"), trust.PublicKey{2}, idle).OpenSocket(2, func(_ netip.AddrPort, datagram []byte) {
		id := greeting.IDOf(datagram)
		call, age := waiting[id], w.Elapsed()-began[id]
		if call == nil {
			return
		}
		if _, channel := call.ReadAnswer(datagram); channel != nil {
			delete(waiting, id)
			socket.Send(netip.MustParseAddrPort("127.0.0.1:2"), channel.Confirm(&greeting.Greeting{Credential: *own}))
			if age < patience-time.Second && w.Elapsed() >= lasting/2 {
				inTime++
			}
		} else if age < patience {
			w.After(time.Duration(w.Rand().Int64N(int64(time.Second))), func() {
				if waiting[id] != nil {
					socket.Send(callee.node.Address(), call.Call)
				}
			})
		}
	})
	for w.Elapsed() < lasting {
		call := party.Call(greeting.Caller{Slot: own.Slot}, callee.own.Fingerprint())
		waiting[greeting.IDOf(call.Call)], began[greeting.IDOf(call.Call)] = call, w.Elapsed()
		socket.Send(callee.node.Address(), call.Call)
		w.Run(time.Second / (3 * fit))
	}
	if rate := inTime / int(lasting.Seconds()/2); rate < fit*9/10 {
		t.Errorf("it served %d callers a second in time, and %d fit", rate, fit)
	}
}

func TestACallerThatIsToldBusyAsksLessAndLessOften(t *testing.T) {
	w, network := sim.NewWorld(1), trusttest.New(1, 4)
	defer w.Close()
	machines, idle := network.Enrol(0, "north", 2), func(node.Env) error { return nil }
	caller := &slowCallee{own: network.Credential(machines[0]), node: w.Add("caller", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, idle)}
	meetings := meet.New(caller.node.Env(), meet.Config{
		Identity: machines[0].Identity, Head: func() *trust.Sight { return &network.State.Sight }, Gate: caller, Tunnel: sendingTunnel{env: caller.node.Env()},
		Toward: func(uint32) []trust.Relay { return nil },
	})
	meetings.Show(caller.own)

	callee, address, copies := network.Credential(machines[1]), netip.MustParseAddrPort("127.0.0.2:2"), 0
	w.Add("callee", netip.MustParseAddrPort("127.0.0.2:1"), trust.PublicKey{2}, idle).OpenSocket(2, func(_ netip.AddrPort, call []byte) {
		copies++
		party := greeting.Party{Network: network.ID}
		meetings.Take(lane.Origin{From: address}, party.Decline(callee.Fingerprint(), greeting.IDOf(call), greeting.Busy), func() {})
	})
	call := meetings.Call(meet.Callee{Slot: callee.Slot, Addresses: func() []netip.AddrPort { return []netip.AddrPort{address} }})
	w.Run(3 * time.Second)
	copies = 0
	if w.Run(6 * time.Second); copies < 3 || copies > 6 || obstacleOf(call) != meet.Slowness {
		t.Errorf("in 6 s it sent %d copies, and its obstacle is %d", copies, obstacleOf(call))
	}
}

type sendingTunnel struct {
	meet.Tunnel
	env node.Env
}

func (s sendingTunnel) SendDatagram(to lane.Origin, datagram []byte) {
	s.env.SendProbe(to.From, datagram)
}
