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

var farEnd = netip.MustParseAddrPort("127.0.0.2:1")

// A pair is one machine's Meetings, with the test as its gate, its tunnel and the other machine.
type pair struct {
	slowCallee
	host     *stallingHost
	world    *sim.World
	meetings *meet.Meetings
	other    *greeting.Party
	theirs   *trust.Credential

	sent [][]byte
	// stall is how long each Call that the machine opens stalls it.
	stall time.Duration
}

// A stallingHost has a clock that can run on within a callback.
type stallingHost struct {
	node.Env
	onProbe  func(netip.AddrPort, []byte)
	response []byte
	stalled  time.Duration
	knocks   int
}

func newPair(t *testing.T) *pair {
	network := trusttest.New(1, 4)
	machines := network.Enrol(0, "north", 2)
	p := &pair{world: sim.NewWorld(1), slowCallee: slowCallee{own: network.Credential(machines[0])}, theirs: network.Credential(machines[1])}
	t.Cleanup(p.world.Close)
	p.host = new(stallingHost)
	p.host.Env = p.world.Add("machine", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, func(node.Env) error { return nil }).Env()
	p.other = &greeting.Party{Network: network.ID, Identity: machines[1].Identity, Verifier: new(trust.Verifier), Entropy: network.Entropy}
	p.meetings = meet.New(p.host, meet.Config{
		Identity: machines[0].Identity, Verifier: new(trust.Verifier), Head: func() *trust.Sight { return &network.State.Sight }, Gate: p, Tunnel: p,
		Toward: func(uint32) []trust.Relay { return nil },
	})
	p.meetings.Show(p.own)
	p.meetings.AcceptProbes(nil)
	return p
}

func (p *pair) SendDatagram(_ lane.Origin, datagram []byte)         { p.sent = append(p.sent, datagram) }
func (h *stallingHost) AcceptProbes(f func(netip.AddrPort, []byte)) { h.onProbe = f }
func (h *stallingHost) SendProbe(_ netip.AddrPort, probe []byte)    { h.response = probe }
func (h *stallingHost) Uptime() time.Duration                       { return h.Env.Uptime() + h.stalled }

func (h *stallingHost) Knock(string, func(bool)) { h.knocks++ }

func (p *pair) Expects(greeting.Caller, time.Duration) bool {
	p.host.stalled += p.stall
	return true
}

func (p *pair) call() *meet.Call {
	return p.meetings.Call(meet.Callee{Slot: p.theirs.Slot, Addresses: func() []netip.AddrPort { return []netip.AddrPort{farEnd} }, Done: func(*meet.Session) {}})
}

// isBusy has the other machine call.
func (p *pair) isBusy() bool {
	call := p.other.Call(greeting.Caller{Slot: p.theirs.Slot}, p.own.Fingerprint())
	p.host.onProbe(farEnd, call.Call)
	return call.ReadDecline(p.host.response) == greeting.Busy
}

func TestACallThatIsOnlySlowGetsFewCopiesAndNoLink(t *testing.T) {
	p := newPair(t)
	call := p.call()
	p.world.Run(390 * time.Millisecond)
	if len(p.sent) != 1 {
		t.Errorf("%d Calls were sent in one round trip of a free WAN", len(p.sent))
	}
	p.world.Run(time.Second)
	if call.Lead() == 0 {
		t.Error("a link is due within one round trip of a full line")
	}
	p.world.Run(110 * time.Millisecond)
	if call.Lead() != 0 || len(p.sent) != 3 {
		t.Errorf("after 1.5 s of silence, %d Calls have been sent and the link has %v to wait", len(p.sent), call.Lead())
	}
}

func (*slowCallee) Stranded(uint32) bool { return false }

func obstacleOf(call *meet.Call) meet.Obstacle {
	obstacle, _ := call.Obstacle()
	return obstacle
}

// decline has the other machine decline the last Call.
func (p *pair) decline(reason greeting.Reason) {
	p.meetings.Take(lane.Origin{From: farEnd}, p.other.Decline(p.theirs.Fingerprint(), greeting.IDOf(p.sent[len(p.sent)-1]), reason), func() {})
}

func TestABusyCalleeIsCalledAgainAndNeverDialled(t *testing.T) {
	p := newPair(t)
	call := p.call()
	for declined := 0; p.world.Elapsed() < time.Minute; p.world.Run(50 * time.Millisecond) {
		if declined < len(p.sent) {
			declined = len(p.sent)
			p.decline(greeting.Busy)
		}
		if obstacleOf(call) != meet.Slowness {
			t.Fatalf("after %v the obstacle is %d", p.world.Elapsed(), obstacleOf(call))
		}
	}
	if len(p.sent) < 30 || len(p.sent) > 60 {
		t.Errorf("it sent %d copies in a minute", len(p.sent))
	}
}

func TestNoWordOfTheCalleesIsFinal(t *testing.T) {
	p := newPair(t)
	call := p.call()
	p.decline(greeting.UseLink)
	if p.world.Run(time.Second); obstacleOf(call) != meet.Declined || len(p.sent) < 2 {
		t.Fatalf("the obstacle is %d, after %d copies", obstacleOf(call), len(p.sent))
	}
	if p.decline(greeting.Busy); obstacleOf(call) != meet.Slowness {
		t.Error("a callee that has become busy is still to be dialled")
	}
	if p.world.Run(5 * time.Second); obstacleOf(call) != meet.Silence {
		t.Error("a callee that has gone still seems to be there")
	}
}

func TestACalleeThatLostTheProcessorForAMomentIsNotBusy(t *testing.T) {
	p := newPair(t)
	p.stall = 300 * time.Millisecond
	for range 2 {
		if p.isBusy() {
			t.Error("it declined one of two callers")
		}
	}
}

func TestACalleeTakesNoMoreCallsWhileConfirmsQueueBehindItsOtherWork(t *testing.T) {
	p, waiting := newPair(t), 500
	for range waiting {
		p.meetings.Hand(lane.Origin{From: farEnd}, append([]byte{byte(lane.Confirm)}, make([]byte, 99)...), func() {
			if waiting--; p.host.response != nil {
				t.Fatal("it answered another Call")
			}
		})
	}
	if p.isBusy() || waiting > 0 {
		t.Errorf("%d Confirms still wait, or it stays busy", waiting)
	}
}

// A machine may call thousands that are off, and only dials are limited in number.
func TestAnUnansweredCallOpensNoConnectionAndHoldsLinksForTwoSecondsAtMost(t *testing.T) {
	p := newPair(t)
	call := p.call()
	p.world.Run(2 * time.Second)
	if call.Lead() > 0 || p.host.knocks > 0 {
		t.Errorf("the link has %v to wait, after %d connections", call.Lead(), p.host.knocks)
	}
}

func TestACallForAForgottenFingerprintTurnsToALinkInOneRoundTrip(t *testing.T) {
	p := newPair(t)
	call := p.call()
	p.host.onProbe(farEnd, p.sent[0]) // the machine stands in for a callee with another fingerprint
	p.meetings.Take(lane.Origin{From: netip.MustParseAddrPort("127.0.0.3:1")}, p.host.response, func() {})
	if obstacleOf(call) != meet.Silence {
		t.Error("a Decline from another address ended the Call")
	}
	p.meetings.Take(lane.Origin{From: farEnd}, p.host.response, func() {})
	if obstacle, route := call.Obstacle(); obstacle != meet.Unjudged || route != farEnd.String() {
		t.Errorf("the obstacle is %d, at %q", obstacle, route)
	}
}

func TestACalleesWishForALinkDoesNotWaitBehindTheCallersOtherWork(t *testing.T) {
	p, told := newPair(t), false
	call := p.meetings.Call(meet.Callee{Slot: p.theirs.Slot, Addresses: func() []netip.AddrPort { return []netip.AddrPort{farEnd} }, Hurry: func() { told = true }})
	p.meetings.Take(lane.Origin{From: farEnd}, p.other.ReadCall(p.sent[0], p.theirs.Fingerprint()).Decline(greeting.UseLink), func() {})
	if !told || obstacleOf(call) != meet.Declined || p.call().Lead() == 0 {
		t.Error("the owner was not told at once, or the next Call has no lead")
	}
}

func TestABusyCalleeChecksNoRingsSignature(t *testing.T) {
	p := newPair(t)
	idle := p.meetings.Spares()
	p.stall = 10 * time.Millisecond
	p.isBusy() // which uses up the callers' turn
	p.isBusy()
	p.host.stalled += 100 * time.Millisecond
	busy := p.meetings.Spares()
	if p.world.Run(time.Second); !idle || busy || !p.meetings.Spares() {
		t.Errorf("it had time when idle: %t, when busy: %t, and afterwards: %t", idle, busy, p.meetings.Spares())
	}
}
