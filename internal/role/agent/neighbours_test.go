package agent_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

// The parent still holds its link to a machine that lost power, so it does not call.
func TestAMachineThatLostItsHeadsAsksItsNeighbours(t *testing.T) {
	for seed := range uint64(12) {
		f := newFleet(t, seed, 6)
		m, peer := f.machines[4], f.machines[3]
		f.world.Run(5 * time.Second)
		f.replica.Crash()
		f.machines[0].node.Pause()
		f.machines[1].node.Pause()
		m.node.PowerOff()
		must(m.disk.Remove(store.HeadsFile))
		m.reported = 0
		m.node.Restart()
		f.await(time.Second, "traffic from the emptied machine", func() bool {
			m.tunnel.events.Need(peer.Status().Address)
			return f.send(m, peer)
		})
	}
}

func TestForgedCallsCannotCrowdOutTheNeighbours(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, 4)
		m := f.machines[3]
		f.world.Run(5 * time.Second)
		f.replica.PowerOff()
		m.node.Crash()
		must(m.disk.Remove(store.HeadsFile))
		m.reported = 0
		call := codec.Encode(&wire.Probe{Network: [4]byte(f.net.ID[:]), Slot: 99, SyncSummary: wire.SyncSummary{Height: 99}, Answer: true})
		for i := range 40 {
			f.world.Add(fmt.Sprint("forger-", i), f.spareAddress(), trust.PublicKey{}, func(env node.Env) error {
				env.Accept(deaf{})
				node.Every(env, 5*time.Millisecond, 15*time.Millisecond, func() { env.SendProbe(m.node.Address(), call) })
				return nil
			})
		}
		f.world.Run(time.Second)
		m.node.Restart()
		f.talk(m, f.machines[0])
	}
}

// deaf takes links and says nothing.
type deaf struct{}

func (deaf) Opened(node.Link)                 {}
func (deaf) Received(node.Link, wire.Message) {}
func (deaf) Closed(node.Link, error)          {}
