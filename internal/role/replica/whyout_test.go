package replica_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func TestAReplicaGivesNoCauseForARevocationThatWasAskedFor(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 3})
	machines := slices.Clone(c.machines)
	admitted := c.network.Credential(machines[0]).Admitted
	c.save(time.Second, c.revocation(1))
	c.save(time.Second, c.network.Leave(machines[1]))
	for i, want := range []wire.WhyOut{{Admitted: admitted}, {Admitted: admitted, Over: true}, {}} {
		p, r, key := &probe{}, c.leader(), machines[i].Identity
		c.Add(key.Public().String(), netip.AddrPort{}, key.Public(), func(env node.Env) error {
			p.Link = env.Dial(r.Address().String(), r.Key, p)
			return nil
		})
		c.Run(100 * time.Millisecond)
		node.Send(p, &wire.AskWhyOut{})
		c.Run(100 * time.Millisecond)
		if got := received[*wire.WhyOut](p); len(got) != 1 || *got[0] != want {
			t.Errorf("machine %d is told %+v", i, p.received)
		}
	}
}
