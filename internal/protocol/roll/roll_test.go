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

// newMachine returns one of a network with four signers, and a maker of summonses that names the signer and the key that signs.
func newMachine(t *testing.T) (*roll.Machine, *trusttest.Network, *sim.World, func(signer trust.SignerID, key int, height, serial uint64) *wire.Summons) {
	n, w := trusttest.New(1, 4), sim.NewWorld(1)
	t.Cleanup(w.Close)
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
	return m, n, w, func(signer trust.SignerID, key int, height, serial uint64) *wire.Summons {
		s := &wire.Summons{Signer: signer, Height: height, Serial: serial, Nonce: [16]byte{byte(height), byte(serial), byte(signer)}, Depots: []roster.Depot{trust.DepotOf("leeds")}}
		s.Signature = n.Signers[key].Sealing.Sign(s.Statement(n.ID))
		return s
	}
}

func TestAMachineIsSummonedOnlyOnceNoQuorumHasMissedIt(t *testing.T) {
	m, _, w, summons := newMachine(t)
	for serial := range uint64(3) {
		m.Handle(&link{}, summons(1, 1, 5, serial))
		w.Run(time.Second)
	}
	if m.Summoned() != 0 {
		t.Errorf("one signer of four has summoned it at %v", m.Summoned())
	}
	second := m.Env.Uptime()
	m.Handle(&link{}, summons(2, 2, 5, 1))
	w.Run(time.Second)
	if m.Handle(&link{}, summons(1, 1, 5, 9)); m.Summoned() != second {
		t.Errorf("it was summoned at %v, and by a second signer at %v", m.Summoned(), second)
	}
}

func TestAMachineAnswersOnlyAGenuineSummonsAndOnlyOnce(t *testing.T) {
	m, n, w, by := newMachine(t)
	summons := func(key int, height, serial uint64) *wire.Summons { return by(1, key, height, serial) }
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
