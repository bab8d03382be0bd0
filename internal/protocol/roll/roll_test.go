package roll_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A link counts the frames that it is sent.
type link struct {
	node.Link
	peer trust.PublicKey
	sent int
}

func (l *link) Peer() trust.PublicKey { return l.peer }
func (l *link) Send(wire.Frame)       { l.sent++ }
func (*link) Backlog() int            { return 0 }

func TestAMachineAnswersOnlyAGenuineSummonsAndOnlyOnce(t *testing.T) {
	n, w := trusttest.New(1, 4), sim.NewWorld(1)
	defer w.Close()
	member := n.Enrol(0, "leeds", 1)[0]
	m := &roll.Machine{
		Links:    roll.Links{Head: func() *trust.Sight { return &n.State.Sight }, Members: func(func(node.Link, uint32) bool) {}},
		Verifier: n.Verifier, Identity: member.Identity, Peers: func(func(uint32, time.Duration) bool) {},
		Self: func() (uint32, wire.Site, bool) { return 0, wire.Site{}, true },
	}
	w.Add("machine", netip.AddrPort{}, member.Identity.Public(), func(env node.Env) error {
		m.Env = env
		return nil
	})
	w.Run(time.Second)
	summons := func(key int, height, serial uint64) *wire.Summons {
		s := &wire.Summons{Signer: 1, Height: height, Serial: serial, Nonce: [16]byte{byte(height), byte(serial)}, Depots: []roster.Depot{trust.DepotOf("leeds")}}
		s.Signature = n.Signers[key].Sealing.Sign(s.Statement(n.ID))
		return s
	}
	for _, step := range []struct {
		what     string
		summons  *wire.Summons
		from     trust.PublicKey
		answered bool
	}{
		{what: "another signer's signature", summons: summons(2, 5, 9)},
		{what: "by way of a replica", summons: summons(1, 5, 9), from: n.State.Authority().Coordinators[0].Key},
		{what: "the same by way of a machine", summons: summons(1, 5, 9), answered: true},
		{what: "a replay", summons: summons(1, 5, 9)},
		{what: "an older one", summons: summons(1, 4, 10)},
		{what: "from a signer whose clock has gone back", summons: summons(1, 6, 1), answered: true},
	} {
		from := &link{peer: step.from}
		m.Handle(from, step.summons)
		if w.Run(2 * roll.Patience); (from.sent > 0) != step.answered {
			t.Errorf("%s: %d answers", step.what, from.sent)
		}
	}
}

func TestAMachineMissesEightRollCallsBeforeItsLimit(t *testing.T) {
	for limit := 16 * time.Second; limit < 400*24*time.Hour; limit += limit / 7 {
		if pace := roll.Pace(limit); pace > limit/8 || pace < min(limit/17, roll.Slowest) {
			t.Errorf("a limit of %v has a pace of %v", limit, pace)
		}
	}
}
