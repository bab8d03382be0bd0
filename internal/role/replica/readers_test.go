package replica_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/access/accesstest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// snoop has a key, which shows no credential, put questions to the leader.
func (c *cluster) snoop(key trust.PublicKey, questions ...wire.Message) *accesstest.Snoop {
	s := new(accesstest.Snoop)
	c.Add("snoop", netip.AddrPort{}, key, func(env node.Env) error {
		s.Ask(env, c.leader().Address().String(), nil, questions)
		return nil
	})
	c.Run(time.Second)
	return s
}

func (c *cluster) credentials() []*trust.Credential {
	return slices.Collect(c.leader().Ledger().Credentials())
}

func TestAReplicaServesOnlyTheKeysInItsLog(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 300})
	member, former := c.network.Credential(c.machines[299]), c.network.Credential(c.machines[0])
	c.save(time.Second, c.revocation(1))
	sealed := c.save(time.Second, c.rotation()).update
	questions := append(accesstest.Questions(member, c.head().Height()), &wire.Submit{Tag: 9, Update: sealed})
	stranger, out, in := c.snoop(trust.PublicKey{7}, questions...), c.snoop(former.Identity, questions...), c.snoop(member.Identity, questions...)
	c.save(time.Second, c.admission(1))
	c.Run(2 * time.Second)

	all := c.credentials()
	if leaks := slices.Concat(stranger.Names(all...), stranger.Places(all...)); len(leaks) > 0 {
		t.Errorf("a stranger is sent %v", leaks)
	}
	beyondItsPage := slices.DeleteFunc(slices.Clone(all), func(k *trust.Credential) bool { return k.Slot/roster.PageSlots == 0 })
	if leaks := slices.Concat(out.Names(all...), out.Places(beyondItsPage...)); len(leaks) > 0 {
		t.Errorf("a former machine is sent %v", leaks)
	}
	proofs := accesstest.Heard[*wire.Outside](out)
	if len(proofs) == 0 {
		t.Fatal("a former machine is not told")
	}
	trail := trusttest.Must(c.network.Begin().Follow(c.network.Verifier, proofs[0].Checkpoints))
	if !trusttest.Must(trail.Sighted(proofs[0].Page)).Gone(former.Target()) {
		t.Error("its page does not show it gone")
	}
	for _, kind := range []string{"*wire.Blocks", "*wire.Pages", "*wire.Front", "*wire.Found", "*wire.Sources", "*wire.Proof", "*wire.JoinReply"} {
		if !slices.Contains(slices.Concat(in.Names(all...), in.Places(all...)), kind) {
			t.Errorf("the same questions bring a member no %s", kind)
		}
	}
}

func TestAMachineThatHasLeftStillGetsItsReceipt(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2})
	m := c.nextMachine()
	left := c.save(time.Second, c.network.Leave(m)).update
	if s := c.snoop(m.Identity.Public(), &wire.Submit{Tag: 1, Update: left}); len(accesstest.Heard[*wire.Proof](s)) == 0 {
		t.Errorf("it gets only %v", s.Heard)
	}
}

func TestAnApplicantIsServedFromItsAdmissionOn(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2})
	applicant := c.network.NewMachine("depot")
	s := c.snoop(applicant.Identity.Public(), &wire.Have{Follow: 1}, &wire.Pull{Mode: wire.PullBlocks})
	if c.load(100 * time.Millisecond); len(s.Heard) > 0 {
		t.Fatalf("before its admission it gets %v", s.Heard)
	}
	c.save(time.Second, c.numbered(c.network.Admit(1, applicant)))
	if c.Run(100 * time.Millisecond); len(s.Names(c.credentials()[0])) == 0 || s.Ended > 0 {
		t.Errorf("its open links bring %v, and %d have ended", s.Heard, s.Ended)
	}
}
