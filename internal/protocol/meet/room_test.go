package meet_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/sim"
)

// A reception is a callee whose tunnel has a given room, and callers that never confirm.
type reception struct {
	slowCallee
	room    int
	world   *sim.World
	party   *greeting.Party
	answers map[greeting.ID]bool
}

func (r *reception) Room() int { return r.room }

func newReception(t *testing.T) *reception {
	network := trusttest.New(1, 4)
	keys := network.Enrol(0, "north", 1)[0]
	r := &reception{world: sim.NewWorld(1), party: &greeting.Party{Network: network.ID, Entropy: network.Entropy}, answers: map[greeting.ID]bool{}}
	t.Cleanup(r.world.Close)
	r.own, r.node = network.Credential(keys), r.world.Add("callee", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, func(node.Env) error { return nil })
	meetings := meet.New(r.node.Env(), meet.Config{Identity: keys.Identity, Head: func() *trust.Sight { return &network.State.Sight }, Gate: r, Tunnel: r})
	meetings.Show(r.own)
	meetings.AcceptProbes(nil)
	return r
}

// caller returns what sends one new Call from an address.
func (r *reception) caller(address string) (call func() greeting.ID) {
	host := r.world.Add(address, netip.MustParseAddrPort(address+":1"), trust.PublicKey{2}, func(node.Env) error { return nil })
	socket := host.OpenSocket(2, func(_ netip.AddrPort, reply []byte) {
		if greeting.ReasonIn(reply) == 0 {
			r.answers[greeting.IDOf(reply)] = true
		}
	})
	return func() greeting.ID {
		datagram := r.party.Call(greeting.Caller{Slot: 1}, r.own.Fingerprint()).Call
		socket.Send(r.node.Address(), datagram)
		return greeting.IDOf(datagram)
	}
}

func TestACalleeAnswersOnlyAsManyAsItsTunnelHasRoomForAndTheRestUnasked(t *testing.T) {
	r := newReception(t)
	call := r.caller("127.0.0.2")
	for range 20 {
		call()
	}
	for _, room := range []int{0, 5, 20} {
		r.room = room
		if r.world.Run(50 * time.Millisecond); len(r.answers) != room {
			t.Errorf("with room for %d it has answered %d", room, len(r.answers))
		}
	}
}

// A revoked machine still has a roster, and so can make Calls in any member's name.
func TestAFloodOfCallsFromOneAddressKeepsNoOtherCallerOut(t *testing.T) {
	r := newReception(t)
	r.room = 100
	thief, honest := r.caller("127.0.0.2"), r.caller("127.0.0.3")
	var calls []greeting.ID
	for i := range 12000 { // ten times what the callee answers
		if thief(); i%1000 == 0 && i < 10000 {
			calls = append(calls, honest())
		}
		r.world.Run(200 * time.Microsecond)
	}
	if i := slices.IndexFunc(calls, func(id greeting.ID) bool { return !r.answers[id] }); i >= 0 {
		t.Errorf("honest Call %d has no Answer", i)
	}
}
