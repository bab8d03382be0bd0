package relay_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestForgedProbesCannotSilenceGossip(t *testing.T) {
	t.Parallel()
	// In all but the first, visits to machines drawn at random find one that is away, or the victim's own source.
	for _, seed := range []uint64{1, 14, 249, 3132} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { forgeProbes(newFleet(t, seed, false), 8, beforeStale) })
	}
	t.Run("with no answers to its own probes", func(t *testing.T) {
		forgeProbes(deafToProbes(newFleet(t, 762, false)), 8, beforeStale)
	})
	t.Run("and half of the fleet away", func(t *testing.T) {
		forgeProbes(deafToProbes(newFleet(t, 1848, false)), 88, 45*time.Second)
	})
}

// The victim would be stale, and look elsewhere for that reason, 30 s after its start.
const beforeStale = 20 * time.Second

func deafToProbes(f *fleet) *fleet {
	for _, n := range f.machines[:159] {
		n.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
	}
	return f
}

// forgeProbes floods a machine whose parent and spare withhold a block, and expects it to get that anyway.
func forgeProbes(f *fleet, away int, limit time.Duration) {
	f.Run(6 * time.Second)
	victim := f.machines[159]
	f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return !blocks || to != victim.Node || from != f.machines[150].Node && from != f.machines[151].Node
	}
	// The probes name machines that are away, so the visits that they prompt bring nothing.
	firstAway := 108 - away
	for _, n := range f.machines[firstAway:][:away] {
		f.Isolate(n.Node)
	}
	forger, sent := feedtest.Add(f.World, netip.MustParseAddrPort("127.0.2.1:1"), trust.PublicKey{1}, f.network.State, nil), 0
	var forge func()
	forge = func() {
		slot := f.network.Credential(f.keys[firstAway+sent%away]).Slot
		forger.Env().SendProbe(victim.Address(), codec.Encode(&wire.Probe{Network: [4]byte(f.network.ID[:]), Slot: slot, SyncSummary: wire.SyncSummary{Height: 1 << 50}}))
		sent++
		f.After(time.Millisecond, forge)
	}
	forge()
	f.Run(time.Second)
	f.seal(f.replicas)
	f.expectHead("under forged probes", []*feedtest.Node{victim}, limit)
}

func TestAReplicaThatAnswersOnlyDatagramsCannotKeepAMachineEmpty(t *testing.T) {
	for bad := range 3 {
		f := newFleet(t, 1, true)
		f.blackOut()
		for _, n := range f.machines[1:] {
			n.Crash()
		}
		for _, replica := range f.replicas {
			replica.Restart()
		}
		f.Intercept = func(from, _ *sim.Node, _ wire.Message) bool { return from != f.replicas[bad].Node }
		f.expectHead(fmt.Sprint("with replica ", bad, " silent on links"), f.machines[:1], 60*time.Second)
	}
}
