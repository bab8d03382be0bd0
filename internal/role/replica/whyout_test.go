package replica_test

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

var validToken = wire.AskWhyOut{Token: trust.PublicKey{1}, Uses: 1, Expires: math.MaxUint64}

func (c *cluster) wantWhyOut(m *trusttest.Machine, ask wire.AskWhyOut, want wire.WhyOut) {
	c.t.Helper()
	p, r := &probe{}, c.leader()
	c.Add(fmt.Sprintf("asker %p", p), netip.AddrPort{}, m.Identity.Public(), func(env node.Env) error {
		p.Link = env.Dial(r.Address().String(), r.Key, p)
		return nil
	})
	c.Run(100 * time.Millisecond)
	node.Send(p, &ask)
	c.Run(100 * time.Millisecond)
	if got := received[*wire.WhyOut](p); len(got) != 1 {
		c.t.Errorf("the machine is told %+v", p.received)
	} else if *got[0] != want {
		c.t.Errorf("the machine is told %+v, not %+v", *got[0], want)
	}
}

func TestAReplicaGivesNoCauseForARevocationThatWasAskedFor(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 3})
	machines := slices.Clone(c.machines)
	admitted := c.network.Credential(machines[0]).Admitted
	c.save(time.Second, c.revocation(1))
	c.save(time.Second, c.network.Leave(machines[1]))
	for i, want := range []wire.WhyOut{{Admitted: admitted}, {Admitted: admitted, Over: true}, {}} {
		c.wantWhyOut(machines[i], validToken, want)
	}
}

func TestAReplicaGivesNoCauseForAnEndThatAPersonHadAPartIn(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 2})
	sought, held := c.machines[0], c.machines[1]
	k := c.network.Credential(sought)
	c.save(time.Second, c.network.Leave(sought))
	c.save(time.Second, c.numbered(c.network.Record(1, ledger.KeepOut([]trust.Target{k.Target()}, trust.PublicKey{}))))
	c.wantWhyOut(sought, validToken, wire.WhyOut{Admitted: k.Admitted})
	c.save(time.Second, c.network.Suspension(1, 0, held).Update(nil))
	c.save(time.Second, c.network.Leave(held))
	c.wantWhyOut(held, validToken, wire.WhyOut{Admitted: k.Admitted})
}

func TestAReplicaSaysThatATokenIsSpent(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1})
	usedUp, expired := validToken, validToken
	usedUp.Uses, expired.Expires = 0, 1
	c.wantWhyOut(c.machines[0], usedUp, wire.WhyOut{Spent: true})
	c.wantWhyOut(c.machines[0], expired, wire.WhyOut{Spent: true})
	c.save(time.Second, c.withdrawal(1, 1))
	c.wantWhyOut(c.machines[0], validToken, wire.WhyOut{Spent: true})
}
