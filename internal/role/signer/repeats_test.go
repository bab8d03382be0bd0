package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

func (c *cluster) fetchWithKey(permit trust.PublicKey, key string, uses uint32) *result[admit.Fetched] {
	r := expect[admit.Fetched](c)
	c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: uses}, admit.Idempotency{Key: key}, r.done)
	return r
}

func TestATokenFromBeforeACrashCountsAgainstItsPermit(t *testing.T) {
	for name, next := range map[string]struct {
		key   string
		uses  uint32
		err   error
		spent uint32
	}{
		"beyond the limit": {"second", 15, admit.ErrNotPermitted, 15},
		"within the limit": {"second", 5, nil, 20},
		"a repeat":         {"first", 15, nil, 15},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			permit := c.mdmPermit()
			var answer *result[admit.Fetched]
			c.sealAfterACrash(func() { c.fetchWithKey(permit, "first", 15) }, func() { answer = c.fetchWithKey(permit, next.key, next.uses) })
			c.want(answer.wait(), next.err)
			c.rest()
			if spent := c.signers[0].Book().Permits()[0].Spent; spent != next.spent {
				t.Errorf("the permit allows 20 machines, and its tokens admit %d", spent)
			}
		})
	}
}

// sealAfterACrash restarts signer 0 between two requests, and has the first one's record sealed once it has signed the second's.
func (c *cluster) sealAfterACrash(first, second func()) {
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, submits := m.(*wire.Submit)
		return !submits || from != c.signers[0].node
	}
	signed := func(request func()) trust.Update {
		request()
		unsealed := admitter{c.signers[0].Signer}.Unsealed
		c.await("the record is signed", func() bool { return len(unsealed()) == 1 })
		return *unsealed()[0]
	}
	delayed := signed(first)
	c.signers[0].restartWith(c.signers[0].db)
	c.await("the signer is ready", func() bool { return c.signers[0].Status().Ready })
	signed(second)
	sending := c.signers[1].outbox.Submit(delayed)
	c.await("the first record is sealed", func() bool { return len(c.entries(delayed.Kind)) == 1 })
	sending.Cancel()
	c.world.Intercept = nil
}

func TestOneIdempotencyKeyGetsOneText(t *testing.T) {
	c := newCluster(t, 4)
	permit := c.mdmPermit()
	first := c.fetchWithKey(permit, "order", 1).must().Token
	c.enact(Draft{Edit: proposal.Edit{Budget: new(uint32(7))}}, 0, 1)
	c.rest()
	if again := c.fetchWithKey(permit, "order", 1).must().Token; again.Reveal() != first.Reveal() {
		t.Errorf("the token pinned %+v, and now %+v", first.Pin, again.Pin)
	}
	c.joinNew(first, "york").must()
}

func TestRemovingAReplicaAgainIsNothingToDo(t *testing.T) {
	c := newCluster(t, 4)
	c.rest()
	gone := c.head().Authority().Coordinators[2]
	c.enact(Draft{Edit: proposal.Edit{DropReplicas: []string{gone.Address}}}, 0, 1)
	c.await("the removal arrives", func() bool { return len(c.signers[0].state().Authority().Coordinators) == 2 })
	for name, want := range map[string]error{gone.Address: ErrNothingToDo, gone.Key.String(): ErrNothingToDo, "never:7410": proposal.ErrUnknown} {
		_, err := c.signers[0].Draft(Draft{Edit: proposal.Edit{DropReplicas: []string{name}}})
		c.want(err, want)
	}
}

func TestARepeatGetsThePermitWhoseAnswerWasLost(t *testing.T) {
	c := newCluster(t, 4)
	request := "first"
	create := func(perDay uint32) *result[admit.Created] {
		r := expect[admit.Created](c)
		spec := admit.PermitSpec{Label: "imaging", PerDay: perDay, TokenLifetime: time.Hour}
		c.signers[0].CreatePermit(admit.PermitRequest{PermitSpec: spec, Lifetime: 72 * time.Hour, RequestKey: request}, func(p admit.Created, _ ledger.Receipt, err error) { r.done(p, err) })
		return r
	}
	var repeat *result[admit.Created]
	c.sealAfterACrash(func() { create(5); c.world.Run(2 * time.Second) }, func() { repeat = create(5) })
	twin := create(5)
	key := repeat.must().Secret.Public()
	if permits := c.signers[0].Book().Permits(); len(permits) != 1 || permits[0].Key != key || twin.must().Key != key || !create(5).must().Repeated {
		t.Fatalf("the log has %+v", permits)
	}
	c.want(c.fetchWithKey(key, "", 1).wait(), nil)
	if create(6).wait() == nil {
		t.Error("other terms got the label too")
	}
	for range 2 { // the second is withdrawn in the second in which it was made
		c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{key}}).must()
		c.want(create(5).wait(), admit.ErrRequestSpent)
		request += " again"
		next := create(5).must()
		if next.Repeated || next.Key == key {
			t.Fatal("a withdrawn secret came back")
		}
		key = next.Key
	}
	if withdrawn := c.signers[0].Book().WithdrawnPermits(); len(withdrawn) != 2 {
		t.Errorf("the withdrawn permits are %+v", withdrawn)
	}
}

func TestASealedProposalIsFoundAfterARestart(t *testing.T) {
	c := newCluster(t, 4)
	var ids []string
	for _, d := range []Draft{{Revoke: c.enrol(1, 1)}, {Edit: proposal.Edit{Budget: new(uint32(7))}}, {Edit: proposal.Edit{Budget: new(uint32(8))}}} {
		c.rest()
		p := c.approve(c.propose(0, d).must(), 1)
		c.submit(1, p).must()
		ids = append(ids, p.ID())
	}
	c.rest()
	c.signers[1].restartWith(c.signers[1].db)
	for _, id := range ids {
		p, err := c.signers[1].FindProposal(id)
		c.check(err)
		if review, err := c.signers[1].Approve(p); err != nil || !review.Done {
			t.Errorf("%s is done: %t, %v", id, review.Done, err)
		}
	}
}

func TestAPermitIsNotChargedForRevocationsFromBeforeItsSignersStore(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 5), Motive{Permit: c.mdmPermit()}
	c.revokeFor(Motive{}, targets[:2]...).must()
	db := kvtest.NewMemory()
	for _, target := range targets[2:4] {
		c.rest()
		c.signers[0].restartWith(db)
		c.world.Run(time.Minute)
		c.revokeFor(mdm, target).must()
	}
	c.want(c.revokeFor(mdm, targets[4]).wait(), admit.ErrNotPermitted)
}

func TestARenewalOfAPermitIsNotTakenForARepeat(t *testing.T) {
	c := newCluster(t, 4)
	create := func(request string) error {
		r := expect[admit.Created](c)
		spec := admit.PermitSpec{Label: "imaging", PerDay: 5, TokenLifetime: time.Hour}
		c.signers[0].CreatePermit(admit.PermitRequest{PermitSpec: spec, Lifetime: 72 * time.Hour, RequestKey: request}, func(p admit.Created, _ ledger.Receipt, err error) { r.done(p, err) })
		return r.wait()
	}
	c.check(create("first"))
	c.want(create("second"), admit.ErrLabelTaken)
}
