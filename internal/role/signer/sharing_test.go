package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

func (c *cluster) accept(signer int, permit trust.PublicKey) {
	c.t.Helper()
	r := expect[ledger.Receipt](c)
	c.signers[signer].AcceptPermit(permit, r.done)
	r.must()
	c.settle()
}

func (c *cluster) revokeAt(signer int, permit trust.PublicKey, target trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].RevokeFor([]trust.Target{target}, Motive{Permit: permit}, r.done)
	return r
}

func (c *cluster) fetchAt(signer int, permit trust.PublicKey, uses uint32, request admit.Idempotency) *result[admit.Fetched] {
	r := expect[admit.Fetched](c)
	c.signers[signer].Book().Fetch(permit, wire.TokenWanted{Uses: uses}, request, r.done)
	return r
}

func (c *cluster) authenticate(signer int, permit trust.PublicKey) error {
	r := expect[admit.PermitInfo](c)
	c.signers[signer].Book().Authenticate(permit, r.done)
	return r.wait()
}

// successes waits for some operations, each of which may only fail in one way.
func successes[T any](results []*result[T], refusal error) (count int) {
	for _, r := range results {
		if err := r.wait(); err == nil {
			count++
		} else {
			r.c.want(err, refusal)
		}
	}
	return count
}

func TestA7ATokenAdmitsExactlyItsUsesWhileItsIssuerComesAndGoes(t *testing.T) {
	c := newCluster(t, 5)
	token := c.token(0, TokenSpec{Uses: 12, Lifetime: time.Hour})
	var joins []*result[*wire.JoinReply]
	for round := range 4 {
		if round%2 == 0 {
			c.signers[0].node.Crash()
		} else {
			c.signers[0].node.Restart()
		}
		for range 5 {
			joins = append(joins, c.joinNew(token, "depot"))
			c.world.Run(2 * time.Second)
		}
		if round == 0 && joins[0].must().Credential.Voucher == 0 {
			t.Error("the issuer has vouched while it was down")
		}
	}
	if admitted := successes(joins, trust.ErrTokenUsedUp); admitted != 12 || c.head().Summary.Machines != 12 {
		t.Errorf("%d joins succeeded, and %d machines are in", admitted, c.head().Summary.Machines)
	}
}

func TestA7ARetiringSignersTokensAndPermitsGoOnWorking(t *testing.T) {
	c := newCluster(t, 5)
	token, permit := c.token(0, TokenSpec{Uses: 5, Lifetime: time.Hour}), c.mdmPermit()
	retire := Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[0].Name}}}}
	c.propose(1, retire).must()
	c.await("the signer stops vouching", func() bool { return c.signers[0].Status().Stopped })
	meanwhile := c.joinNew(token, "depot").must().Credential
	c.enact(retire, 1, 2)
	later := c.joinNew(c.fetchAt(3, permit, 1, admit.Idempotency{}).must().Token, "depot").must().Credential
	c.check(errors.Join(c.gate(meanwhile.Target()), c.gate(later.Target()), c.gate(c.joinNew(token, "depot").must().Credential.Target())))
}

func TestA7AThiefsMachinesAreCutOffThoughHonestSignersAdmittedThem(t *testing.T) {
	c := newCluster(t, 5)
	cutOff := c.head().Height()
	token, permit := c.token(0, TokenSpec{Uses: 5, Lifetime: time.Hour}), c.mdmPermit()
	c.signers[0].node.Crash()
	fetched := c.fetchAt(2, permit, 5, admit.Idempotency{}).must().Token
	thiefs := []trust.Target{c.joinNew(token, "depot").must().Credential.Target(), c.joinNew(fetched, "depot").must().Credential.Target()}
	kept := c.joinNew(token, "depot").must().Credential.Target()
	c.settle()

	c.stopReplicas()
	removal := proposal.Removal{Signer: c.head().Authority().Signers[0].Name, Stolen: true, CutOff: &cutOff, Keep: []trust.Target{kept}}
	p := c.approve(c.propose(1, Draft{Edit: proposal.Edit{Remove: []proposal.Removal{removal}}}).must(), 2)
	if review := trusttest.Must(c.signers[2].Review(p)); len(review.ShutOut) != len(thiefs) {
		t.Errorf("the plan shuts out %d machines", len(review.ShutOut))
	}
	sealed := c.submit(2, p)
	c.world.Run(time.Second)
	for _, target := range thiefs {
		c.want(c.signers[2].Denials().Refuses(c.signers[2].ledger.Directory().Target(target)), trust.ErrSignerSuspended)
	}
	c.startReplicas()
	sealed.must()
	c.settle()
	for _, target := range thiefs {
		c.want(c.gate(target), trust.ErrVouchCutOff)
	}
	c.check(c.gate(kept))
	c.want(c.joinNew(token, "depot").wait(), trust.ErrNotSigner)
	c.want(c.joinNew(fetched, "depot").wait(), trust.ErrNotSigner)
	c.want(c.authenticate(3, permit), admit.ErrNoPermit)
}

func TestA7SignersThatAreAskedAtOnceKeepToOneLimit(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 9), c.mdmPermit()
	c.settle()
	c.want(c.revokeAt(1, permit, targets[0]).wait(), admit.ErrNotPermitted)
	c.revokeAt(0, permit, targets[8]).must() // it counts, although no charge has it
	c.accept(1, permit)
	c.accept(2, permit)
	var revocations []*result[ledger.Receipt]
	var fetches []*result[admit.Fetched]
	for i, target := range targets[:8] {
		revocations, fetches = append(revocations, c.revokeAt(i%4, permit, target)), append(fetches, c.fetchAt(i%4, permit, 5, admit.Idempotency{}))
	}
	if revoked, fetched := successes(revocations, admit.ErrNotPermitted), successes(fetches, admit.ErrNotPermitted); revoked != 1 || fetched != 4 || c.head().Summary.Machines != 7 {
		t.Errorf("%d revocations and %d fetches succeeded, and %d machines are left", revoked, fetched, c.head().Summary.Machines)
	}
}

func TestA7ARetryAtAnotherSignerGetsTheSameToken(t *testing.T) {
	c := newCluster(t, 4)
	permit, request := c.mdmPermit(), admit.Idempotency{Key: "order-1", Seed: [32]byte{1}}
	c.settle()
	first, twin := c.fetchAt(0, permit, 20, request), c.fetchAt(1, permit, 20, request)
	tokens := []*trust.Token{first.must().Token, twin.must().Token, c.fetchAt(2, permit, 20, request).must().Token}
	for _, token := range tokens {
		if c.joinNew(token, "depot").must(); token.Grant.Key != tokens[0].Grant.Key {
			t.Error("a retry got another token")
		}
	}
}

func TestA7WithNoQuorumEachSignerRevokesItsShareAtOnce(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 4), c.mdmPermit()
	c.settle()
	c.accept(1, permit)
	c.stopReplicas()
	var waiting []*result[ledger.Receipt]
	for id := range 2 {
		s := c.signers[id]
		waiting = append(waiting, c.revokeAt(id, permit, targets[id]))
		c.want(s.Denials().Refuses(s.ledger.Directory().Target(targets[id])), trust.ErrDenied)
		c.want(c.revokeAt(id, permit, targets[2+id]).wait(), ErrUncharged)
	}
	c.signers[1].restartWith(c.signers[1].db) // which loses its charge
	c.startReplicas()
	waiting[0].must()
	c.await("both revocations are sealed", func() bool { return c.head().Summary.Machines == 2 })
	c.settle()
	c.want(c.revokeAt(0, permit, targets[2]).wait(), admit.ErrNotPermitted)
	c.check(errors.Join(c.gate(targets[2]), c.gate(targets[3])))
}

func TestA7ASignerThatIsBehindServesNoWithdrawnPermitOrToken(t *testing.T) {
	c := newCluster(t, 5)
	target, permit, token := c.enrol(1, 1)[0], c.mdmPermit(), c.token(0, TokenSpec{Uses: 5, Lifetime: time.Hour})
	c.settle()
	c.accept(1, permit)
	c.accept(2, permit) // so that no signer has a share of its two revocations
	behind := c.signers[1]
	c.world.Isolate(behind.node)
	withdrawn := expect[ledger.Receipt](c)
	c.signers[0].Book().Withdraw(admit.Withdrawal{Keys: []trust.PublicKey{permit, token.Grant.Key}}, withdrawn.done)
	withdrawn.must()
	joined, request := expect[Admitted](c), token.Request(c.net.NewMachine("depot").Application)
	behind.desk.Join(&request, joined.done)
	c.want(c.authenticate(1, permit), ErrBehind)
	c.want(c.revokeAt(1, permit, target).wait(), ErrUncharged)
	c.world.Heal()
	c.want(joined.wait(), trust.ErrTokenWithdrawn)
	c.settle()
	c.want(c.authenticate(1, permit), admit.ErrNoPermit)
	c.check(c.gate(target))
}
