package meet_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A backloggedEnv has so many blocks to replay that nothing posted gets its turn.
type backloggedEnv struct{ node.Env }

func (backloggedEnv) Post(func()) {}

func TestACalleeWithABacklogOfBlocksStillAnswersNowAndThen(t *testing.T) {
	p := newPair(t)
	p.host.Env, p.stall = backloggedEnv{p.host.Env}, 10*time.Millisecond
	answers := func() bool {
		call := p.other.Call(greeting.Caller{Slot: p.theirs.Slot}, p.own.Fingerprint())
		p.host.onProbe(farEnd, call.Call)
		_, channel := call.ReadAnswer(p.host.response)
		return channel != nil
	}
	for i := range 5 {
		if !answers() {
			t.Fatalf("caller %d waits for the backlog", i)
		}
		p.world.Run(100 * time.Millisecond)
	}
	if !answers() || answers() {
		t.Error("a second caller, right after a whole turn, must leave the backlog its time")
	}
}

// A slow callee, or one without UDP, is rung again and again before its first Answer has got through.
func TestAConfirmCountsThroughTheFirstRelayThatRangHoweverManyRingsFollowed(t *testing.T) {
	p := newPair(t)
	p.node, p.admitted = p.world.AddStopped("processor", netip.AddrPort{}, trust.PublicKey{2}, nil), map[uint16]bool{}
	relays := make([]trust.Relay, 8)
	for i := range relays {
		relays[i].Machine = trust.Target{Slot: uint32(10 + i), Identity: p.theirs.Identity}
		relays[i].Addresses = []netip.AddrPort{netip.AddrPortFrom(farEnd.Addr(), uint16(100+i))}
	}
	call := p.other.Call(greeting.Caller{Slot: p.theirs.Slot}, p.own.Fingerprint())
	for i, relay := range slices.Concat(relays, relays[1:]) {
		p.meetings.Rung(&wire.DatagramRing{Ring: wire.Ring{Ticket: uint64(1 + i)}, From: farEnd, Call: call.Call}, relay)
	}
	_, channel := call.ReadAnswer(p.sent[len(p.sent)-1])
	confirm := channel.Confirm(&greeting.Greeting{Credential: *p.theirs, Relayed: true, TunnelPort: 7})
	lane.Tag(1).Mark(confirm)
	p.meetings.Take(lane.Origin{From: relays[0].Addresses[0]}, confirm, func() {})
	if !p.admitted[7] {
		t.Error("the caller was not let in")
	}
}

func (*pair) SetPaths(netip.AddrPort, []lane.Path) {}

func TestACalleeThatIsBehindIsCalledAgainAfterTheDeadline(t *testing.T) {
	p := newPair(t)
	call := p.call()
	p.meetings.Take(lane.Origin{From: farEnd}, p.other.ReadCall(p.sent[0], p.theirs.Fingerprint()).Decline(greeting.Behind), func() {})
	p.world.Run(call.Lead())
	before := len(p.sent)
	p.world.Run(3500 * time.Millisecond)
	if copies := len(p.sent) - before; copies < 1 || copies > 5 {
		t.Errorf("%d copies left in the rest of five seconds", copies)
	}
}

// A pagelessGate had the caller's newest page at the Call, and lacks that of a later checkpoint.
type pagelessGate struct{ *pair }

func (g pagelessGate) Judge(theirs *trust.Credential, waited time.Duration) func(*meet.Session) error {
	if waited < time.Second {
		return nil
	}
	return g.pair.Judge(theirs, waited)
}

func TestACheckpointBetweenAnAnswerAndItsConfirmRefusesNobody(t *testing.T) {
	p := newPair(t)
	network := trusttest.New(1, 4)
	keys := network.Enrol(0, "north", 2)[0]
	p.node, p.admitted = p.world.AddStopped("processor", netip.AddrPort{}, trust.PublicKey{2}, nil), map[uint16]bool{}
	meetings := meet.New(p.host, meet.Config{
		Identity: keys.Identity, Verifier: new(trust.Verifier), Head: func() *trust.Sight { return &network.State.Sight }, Gate: pagelessGate{p}, Tunnel: p,
	})
	meetings.Show(p.own)
	meetings.AcceptProbes(nil)
	call := p.other.Call(greeting.Caller{Slot: p.theirs.Slot}, p.own.Fingerprint())
	p.host.onProbe(farEnd, call.Call)
	_, channel := call.ReadAnswer(p.host.response)
	meetings.Take(lane.Origin{From: farEnd}, channel.Confirm(&greeting.Greeting{Credential: *p.theirs, TunnelPort: 7}), func() {})
	if !p.admitted[7] {
		t.Error("the caller was not let in")
	}
}
