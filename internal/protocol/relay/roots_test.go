package relay_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

func TestAFrozenReplicaHoldsUpNoDepotWhoseRootsHaveJustChanged(t *testing.T) {
	t.Parallel()
	revoke := func(f *fleet, i int) {
		f.seal(f.replicas, f.keys[i])
		f.Run(50 * time.Millisecond)
		f.machines[i].Crash()
	}
	for name, change := range map[string]func(*fleet){
		"the first root goes":  func(f *fleet) { revoke(f, 150) },
		"the second root goes": func(f *fleet) { revoke(f, 151) },
		"a newcomer takes a lower slot": func(f *fleet) {
			revoke(f, 100)
			k := f.network.Credential(f.network.Enrol(0, "1", 1)[0])
			f.seal(f.replicas)
			f.relays = append(f.relays, nil)
			f.machines = append(f.machines, feedtest.Add(f.World, k.Address, k.Identity, f.network.State, func(n *feedtest.Node, env node.Env) {
				f.relays[len(f.keys)] = relay.Start(env, n.Feed, relay.Config{Slot: k.Slot, Depot: k.Depot})
			}))
		},
	} {
		for frozen := range 3 {
			t.Run(fmt.Sprint(name, " ", frozen), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 0, false, func(a *trust.Authority) { a.Policy.Rest = 0 })
				f.Run(6 * time.Second)
				change(f)
				f.Run(time.Second)
				f.replicas[frozen].Pause()
				f.seal(f.replicas)
				f.expectHead("with a frozen replica", f.machines, 20*time.Millisecond)
			})
		}
	}
}
