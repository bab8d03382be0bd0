package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

func TestEachKindOfUpdateIsSealedOnAnyNumberOfReplicas(t *testing.T) {
	for _, replicas := range []int{1, 2, 3, 5} {
		c := newCluster(t, shape{replicas: replicas, machines: 3})
		for _, u := range []trust.Update{c.rotation(), c.revocation(1), c.admission(2), c.network.Leave(c.nextMachine())} {
			c.submit(u)
		}
		c.submit(c.network.Change(func(change *trust.Change) { change.Authority.Policy.Budget = 3 }))
		c.settle(2 * time.Second)
		if head := c.head(); head.Summary.Machines != 2 || head.Authority().Policy.Budget != 3 {
			t.Fatalf("%d replicas: %d machines, policy %+v", replicas, head.Summary.Machines, head.Authority().Policy)
		}
	}
}

func TestRetryReturnsTheFirstReceiptEvenAfterARestart(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 3})
	update := c.revocation(0)
	first := c.save(time.Second, update)
	c.save(time.Second, c.rotation())
	for _, r := range c.replicas {
		r.Restart()
	}
	if again := c.save(2*time.Second, update); again.receipt.Head != first.receipt.Head || c.head().Height() != first.receipt.Head.Height+1 {
		t.Fatalf("the receipts name %v and %v, and the head is at %d", first.receipt.Head, again.receipt.Head, c.head().Height())
	}
}

func TestNoReceiptUntilAMajorityHasTheSealOnDisk(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	leader, followers := c.leader(), c.followers()
	deaf := []*sim.Node{followers[0].Node, followers[1].Node}
	c.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return !blocks || !slices.Contains(deaf, to)
	}
	request := c.submit(c.revocation(0))
	if c.Run(3 * time.Second); leader.height() != 2 || request.answered() {
		t.Fatalf("the leader is at height %d; answered: %v", leader.height(), request.answered())
	}
	deaf = deaf[1:]
	c.await(30*time.Second, "a receipt", request.answered)
	if followers[0].height() != 2 {
		t.Fatal("the receipt came with one copy on disk")
	}
}

func TestSequenceIsSealedInOrderHoweverItArrives(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	var updates []trust.Update
	for range 20 {
		updates = append(updates, c.admission(1))
	}
	for _, u := range slices.Backward(updates) {
		c.submit(u)
		c.Run(30 * time.Millisecond)
	}
	c.settle(time.Second)
}

func TestRefusalsNameTheirReason(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 6})
	gone, twice := c.nextMachine(), c.nextMachine()
	c.save(time.Second, c.network.Revoke(0, gone))
	c.save(time.Second, c.withdrawal(0, 1))
	c.save(time.Second, c.network.Rotate(twice))
	forged := c.revocation(1)
	forged.Hold.Signature[0] ^= 1
	unapproved := c.network.Change(func(*trust.Change) {})
	unapproved.Approvals = unapproved.Approvals[:1]
	unknown := c.revocation(2)
	unknown.Hold.Signer = 77
	for _, bad := range []struct {
		update trust.Update
		want   error
	}{
		{c.network.Rotate(gone), trust.ErrNoSuchMachine},
		{c.network.Rotate(twice), trust.ErrWrongGeneration},
		{c.network.Revoke(0, c.nextMachine()), trust.ErrTicketSpent},
		{c.network.Sign(0, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{{2}}}), trust.ErrNumberUsed},
		{forged, trust.ErrBadSignature},
		{unapproved, trust.ErrTooFewApprovals},
		{unknown, trust.ErrNotSigner},
	} {
		request := c.submit(bad.update)
		if c.await(3*time.Second, "a refusal", request.answered); !errors.Is(request.err, bad.want) {
			t.Errorf("got %v, want %v", request.err, bad.want)
		}
	}
	if c.head().Height() != 4 {
		t.Fatalf("refused updates moved the head to %d", c.head().Height())
	}
}

func TestRivalAuthorityChangesFollowTheForkChoice(t *testing.T) {
	for _, strongFirst := range []bool{false, true} {
		c := newCluster(t, shape{replicas: 1, machines: 1})
		weak := c.network.Change(func(change *trust.Change) { change.Authority.Policy.Budget = 1 })
		strong := c.network.Change(func(change *trust.Change) { change.Authority.Policy.Budget = 2 })
		strong.Approvals = append([]trust.Vote{{Signature: c.network.Signers[0].Signing.Sign(strong.Warrant.Statement(c.network.ID))}}, strong.Approvals...)
		rivals := []trust.Update{c.revocation(0), weak, strong} // the first keeps the leader busy
		if strongFirst {
			rivals[1], rivals[2] = strong, weak
		}
		for _, u := range rivals {
			c.submit(u)
		}
		if c.Run(2 * time.Second); c.head().Authority().Policy.Budget != 2 {
			t.Fatalf("the change with less weight won")
		}
	}
}

func TestRoutineUpdatesShareBlocksAndARevocationWaitsForNothing(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 102})
	for range 100 {
		c.submit(c.rotation())
		c.Run(2500 * time.Microsecond) // a tenth of the pace
	}
	c.settle(time.Second)
	if blocks := c.head().Height() - 1; blocks > 12 {
		t.Fatalf("100 rotations in 250 ms took %d blocks", blocks)
	}
	c.save(time.Second, c.rotation())
	c.save(20*time.Millisecond, c.revocation(0)) // directly after a block
}

func TestRevocationOvertakesABurst(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1501})
	for range 1500 {
		c.submit(c.rotation())
	}
	leader := c.leader()
	c.await(time.Second, "the burst is waiting", func() bool { return leader.Status().Pending > 1000 })
	before := leader.height()
	revocation := c.save(time.Second, c.revocation(0))
	c.settle(5 * time.Second)
	if at := revocation.receipt.Head.Height; at > before+3 || at >= c.head().Height() {
		t.Fatalf("submitted at height %d, the revocation went into block %d of %d", before, at, c.head().Height())
	}
}

func TestOneMachineCannotFloodTheLogAndIsNeverLockedOut(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2, limits: replica.Limits{Rotations: replica.Rate{PerSecond: 0.1, Burst: 3}}})
	m := c.nextMachine()
	k := c.network.Credential(m)
	start := c.Elapsed()
	for generation := range uint32(8) {
		c.save(time.Minute, trust.NewRotation(c.network.ID, m.Identity, k.Target(), generation+1, trust.NodeKey{9, byte(generation)}, k.Address))
	}
	if took := c.Elapsed() - start; took < 49*time.Second {
		t.Fatalf("8 rotations were let through in %v", took)
	}
	c.save(time.Second, c.rotation())
}

func TestForgeriesCostTheirVictimNothing(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1, limits: replica.Limits{Rotations: replica.Rate{PerSecond: 0.001, Burst: 1}}})
	update, p := c.rotation(), c.probe("forger", c.leader())
	for i := range 50 {
		forged := update
		forged.Claim.NodeKey = trust.NodeKey{byte(i)}
		node.Send(p, &wire.Submit{Update: forged})
	}
	if c.Run(time.Second); len(received[*wire.Refusal](p)) != 50 || c.leader().Status().Pending != 0 {
		t.Fatalf("%d refusals, status %+v", len(received[*wire.Refusal](p)), c.leader().Status())
	}
	c.save(time.Second, update)
}

func TestPoolIsBoundedAndEmptiesItself(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1})
	p := c.probe("flooder", c.leader())
	early := trust.Update{Kind: trust.KindWithdraw, Tokens: make([]trust.PublicKey, trust.MaxItems)}
	for i := range uint64(300) { // 32 KB each, behind a number that never comes
		early.Sign(c.network.ID, 1, trust.Position{Number: i + 5}, c.network.Signers[1].Signing)
		node.Send(p, &wire.Submit{Tag: i, Update: early})
		c.Run(time.Millisecond)
	}
	c.Run(time.Second)
	if pending, pushed := c.leader().Status().Pending, len(received[*wire.Pushback](p)); pending > 260 || pending+pushed != 300 {
		t.Fatalf("%d are pending and %d were pushed back", pending, pushed)
	}
	c.save(20*time.Millisecond, c.revocation(0))
	c.await(30*time.Second, "the pool is empty", func() bool { return c.leader().Status().Pending == 0 })
}

func TestStrangersArePushedBackUnderOverload(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1, limits: replica.Limits{Strangers: replica.Rate{PerSecond: 1, Burst: 10}}})
	p := c.probe("crowd", c.leader())
	for range 100 {
		node.Send(p, &wire.Lookup{})
	}
	if c.Run(500 * time.Millisecond); len(received[*wire.Found](p)) != 10 || len(received[*wire.Pushback](p)) != 90 {
		t.Fatalf("%d answers and %d pushbacks", len(received[*wire.Found](p)), len(received[*wire.Pushback](p)))
	}
}

func TestLookupsAndGenesis(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2})
	want := c.network.Credential(c.machines[1])
	var answers []string
	note := func(k *trust.Credential) bool {
		answers = append(answers, fmt.Sprint(k != nil && *k == *want))
		return true
	}
	for _, ask := range []func(){
		func() { c.client.Lookup(want.Slot, "", note) },
		func() { c.client.Lookup(0, want.Name, note) },
		func() { c.client.Lookup(1<<31, "", note) },
		func() {
			c.client.Genesis(c.network.ID, nil, func(trust.Checkpoint) { answers = append(answers, "genesis") })
		},
	} {
		ask()
		c.Run(time.Second)
	}
	if got := fmt.Sprint(answers); got != "[true true false genesis]" {
		t.Fatal(got)
	}
}

func TestJoinReachesTheIssuerAndItsReplyComesBack(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	var token *trust.Token
	c.await(5*time.Second, "the issuer", func() bool { return c.voters[2].Status().Ready })
	c.voters[2].Book().IssueTokens([]admit.TokenSpec{{Uses: 1, Lifetime: time.Hour}}, func(issued []*trust.Token, _ ledger.Receipt, err error) {
		token = trusttest.Must(issued, err)[0]
	})
	c.await(2*time.Second, "a token", func() bool { return token != nil })
	m := c.network.NewMachine("depot")
	p := c.probe("machine", c.followers()[0])
	node.Send(p, &wire.Join{Tag: 42, Request: token.Request(m.Application)})
	c.await(2*time.Second, "a reply", func() bool { return len(received[*wire.JoinReply](p)) > 0 })
	if reply := received[*wire.JoinReply](p)[0]; reply.Tag != 42 || reply.Credential == nil || reply.Credential.Identity != m.Identity.Public() {
		t.Fatalf("%+v", reply)
	}
}

func TestQuietLogGetsBeacons(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	p := c.probe("machine", c.followers()[0])
	node.Send(p, &wire.Have{SyncSummary: c.leader().Feed().SyncSummary(), Follow: 5})
	c.Run(65 * time.Second)
	beacons := received[*wire.Fresh](p)
	if len(beacons) != 6 || c.leader().Status().Elections != 1 {
		t.Fatalf("%d beacons in 65 s; %+v", len(beacons), c.leader().Status())
	}
	last := beacons[5].Beacon
	trusttest.Must(0, c.head().Authority().CheckQuorum(c.network.Verifier, last.Statement(c.network.ID), last.Votes))
}

func TestC17AdmittedMachineGetsItsCredentialWithoutItsIssuer(t *testing.T) {
	for _, removed := range []bool{false, true} {
		c := newCluster(t, shape{replicas: 3, machines: 1})
		token := c.network.State.NewToken(c.network.Signers[0].Signing, [32]byte{7}, trust.Grant{Uses: 9})
		if removed {
			c.save(time.Second, c.network.Remove(0, 1, 1, false))
		}
		c.signers[0].Crash()
		c.Run(time.Second)
		p := c.probe("machine", c.followers()[0])
		node.Send(p, &wire.Join{Request: token.Request(c.machines[0].Application)})
		node.Send(p, &wire.Join{Request: token.Request(c.network.NewMachine("depot").Application)})
		c.Run(time.Second)
		replies := received[*wire.JoinReply](p)
		if old := replies[0]; old.Credential == nil || *old.Credential != *c.network.Credential(c.machines[0]) || old.Head != c.network.HeadAt(1) {
			t.Errorf("removed %v: the admitted machine got %+v", removed, old)
		}
		if unknown := replies[1]; unknown.Credential != nil || unknown.Retry() == removed {
			t.Errorf("removed %v: a new machine got %+v", removed, unknown)
		}
	}
}
