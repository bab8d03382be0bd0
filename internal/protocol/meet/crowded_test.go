package meet_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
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
