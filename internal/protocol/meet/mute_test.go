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

// A recordingCaller keeps the last datagram that it has sent.
type recordingCaller struct {
	slowCallee
	sent []byte
}

func (c *recordingCaller) SendDatagram(_ lane.Origin, datagram []byte) { c.sent = datagram }

func TestOneSlowCalleeDoesNotSendEveryOtherCallToALink(t *testing.T) {
	w, network := sim.NewWorld(1), trusttest.New(1, 4)
	defer w.Close()
	machines := network.Enrol(0, "north", 2)
	host := w.Add("caller", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, func(node.Env) error { return nil })
	caller, theirs := &recordingCaller{slowCallee: slowCallee{own: network.Credential(machines[0])}}, network.Credential(machines[1])
	meetings := meet.New(host.Env(), meet.Config{
		Identity: machines[0].Identity, Verifier: new(trust.Verifier), Head: func() *trust.Sight { return &network.State.Sight }, Gate: caller, Tunnel: caller,
		Toward: func(uint32) []trust.Relay { return nil },
	})
	meetings.Show(caller.own)
	address, linkDue := netip.MustParseAddrPort("127.0.0.2:1"), false
	callee := meet.Callee{Slot: theirs.Slot, Addresses: []netip.AddrPort{address}, Done: func(*meet.Session) { linkDue = true }}

	meetings.Call(callee)
	party := &greeting.Party{Network: network.ID, Identity: machines[1].Identity, Verifier: new(trust.Verifier), Entropy: network.Entropy}
	meetings.Take(lane.Origin{From: address}, party.ReadCall(caller.sent, theirs.Fingerprint()).Decline(greeting.UseLink), func() {})
	if !linkDue {
		t.Error("the link that the callee has asked for waits behind the caller's other work")
	}
	meetings.Call(callee).Overtaken()
	if meetings.Call(callee).Lead() == 0 {
		t.Error("a machine that has just heard a callee takes itself to have no UDP")
	}
	w.Run(2 * time.Minute)
	meetings.Call(callee).Overtaken()
	if meetings.Call(callee).Lead() != 0 {
		t.Error("a machine that hears no callee goes on holding its links back")
	}
}
