package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// The machine learns of its rotation only as evidence, and then shows a credential that its peers' head lacks.
// They know it by its binding.
func TestAMachineThatIsFarBehindAndHasJustRotatedCatchesUpFromItsPeers(t *testing.T) {
	f := newFleet(t, 1, 0)
	if !f.lastCatchesUpAfterRotating(f.enrol(0, "far", 4)) {
		t.Error("the machine lacks its peers' head after a minute")
	}
}

// Machines have no bindings while agents of 0.8.0 are supported.
func TestAMachineWithNoBindingThatHasJustRotatedCatchesUpFromItsPeers(t *testing.T) {
	f := newFleetOf(t, 1, 4, 0, trusttest.FirstRules)
	depot := f.enrol(0, "far", 4)
	f.commit(f.net.Switch())
	if !f.lastCatchesUpAfterRotating(depot) {
		t.Error("the machine lacks its peers' head after a minute")
	}
}

func (f *fleet) lastCatchesUpAfterRotating(depot []*machine) bool {
	f.net.Enrol(0, "absent", 2100)
	f.publish()
	f.awaitHead(depot...)
	peers, behind := depot[:3], depot[3]
	f.holding = true
	behind.Rotate(func(agent.Rotation, error) {})
	f.await(time.Second, "the submission", func() bool { return len(f.held) == 1 })
	f.world.Isolate(behind.node)
	f.churn(300)
	f.awaitHead(peers...)
	held := f.net.State.Height()

	f.world.Heal()
	f.world.Isolate(peers[0].node, peers[1].node, peers[2].node)
	f.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Blocks, *wire.Pages, *wire.Manifest, *wire.Changed:
			return from != f.replica
		}
		return true
	}
	must(f.seal(f.held[0]))
	behind.node.ResetLinks()
	f.world.Run(10 * time.Second)
	if height, generation := behind.State().Height(), behind.Status().Credential.Generation; height >= held || generation != 1 {
		f.Fatalf("the set-up left the machine at height %d, with generation %d", height, generation)
	}

	f.world.Heal()
	f.world.Isolate(f.replica)
	return f.world.RunUntil(time.Minute, func() bool { return behind.State().Height() >= held })
}
