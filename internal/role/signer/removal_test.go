package signer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func retire(signer string) Draft { return remove(proposal.Removal{Signer: signer}) }

func remove(r proposal.Removal) Draft {
	return Draft{Edit: proposal.Edit{Remove: []proposal.Removal{r}}}
}

// The signer here has vouched for 1,500 machines.
func TestC13RetiringABusySignerLocksNobodyOut(t *testing.T) {
	net := trusttest.New(1, 5)
	machines := net.Enrol(0, "depot", 1500)
	c := startCluster(t, net, 1)
	successor := c.signers[1]

	preview := trusttest.Must(successor.Review(trusttest.Must(successor.Draft(retire("signer-0")))))
	c.world.Run(time.Second)
	if preview.Adopted != 1500 || len(preview.ShutOut) != 0 || c.signers[0].Status().Stopped {
		t.Fatalf("the preview adopts %d and shuts out %d", preview.Adopted, len(preview.ShutOut))
	}

	// The old key goes on being asked to admit, and its machines go on rotating.
	var admissions []*result[Admitted]
	var rotations []*result[client.Receipt]
	for i := range 60 {
		c.world.After(time.Duration(i)*30*time.Millisecond, func() {
			admissions = append(admissions, c.admit(0, net.NewMachine("depot")))
			rotations = append(rotations, c.send(net.Rotate(machines[i])))
		})
	}
	c.world.Run(310 * time.Millisecond)
	first := c.propose(1, retire("signer-0")).must()
	successor.node.Restart()
	c.signers[0].node.Restart()
	c.world.Run(300 * time.Millisecond)
	again := c.propose(1, retire("signer-0")).must()
	if again.ID() != first.ID() {
		t.Fatal("repeating the command after a crash made another proposal")
	}
	c.submit(2, c.approve(again, 2)).must()
	c.world.Run(2 * time.Second)
	c.want(c.propose(1, retire("signer-0")).wait(), ErrNothingToDo)

	admitted := 0
	for _, r := range admissions {
		if r.calls > 0 && r.err == nil {
			admitted++
		}
	}
	for _, r := range rotations {
		r.must()
	}
	c.settle()
	if admitted < 10 || int(c.head().Summary.Machines) != 1500+admitted || c.head().Authority().Active(0) != nil {
		t.Fatalf("%d admitted, and %d machines", admitted, c.head().Summary.Machines)
	}
	for k := range successor.ledger.Directory().Credentials() {
		c.check(c.gate(k.Target()))
	}
	c.want(c.admit(0, net.NewMachine("depot")).wait(), trust.ErrNotSigner)

	c.enact(retire("signer-1"), 2, 3) // the successor passes on what it inherited
	c.check(c.gate(net.Credential(machines[1499]).Target()))
}

func TestARetirementThatAVouchOvertookSaysSoAndWorksWhenRepeated(t *testing.T) {
	c := newCluster(t, 5)
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		return to != c.signers[0].node || m.Kind() != new(wire.Mail).Kind()
	}
	p := c.propose(1, retire("signer-0")).must()
	late := c.enrol(0, 1)[0]
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrVouchedAfterCutOff)
	c.enact(retire("signer-0"), 1, 2)
	c.check(c.gate(late))
}

func TestAStolenSignersLaterVouchesAreCutOffAndListed(t *testing.T) {
	c := newCluster(t, 5)
	before := c.enrol(0, 3)
	c.world.Run(time.Minute)
	theft := sim.Epoch.Add(c.world.Elapsed())
	good := c.enrol(0, 2)
	c.send(c.admissionBy(0)).must()
	c.settle()

	removal := proposal.Removal{Signer: "signer-0", Stolen: true, Keep: []trust.Target{good[0], before[0]}}
	if err := c.propose(1, remove(removal)).wait(); err == nil {
		t.Fatal("a stolen signer was removed with no cut-off")
	}
	removal.Before = theft
	preview := trusttest.Must(c.signers[2].Review(trusttest.Must(c.signers[1].Draft(remove(removal)))))
	c.enact(remove(removal), 1, 2)
	listed := slices.DeleteFunc(slices.Collect(c.signers[3].ledger.Directory().Credentials()),
		func(k *trust.Credential) bool { return c.head().Authority().Honours(k) == nil })
	same := slices.EqualFunc(listed, preview.ShutOut, func(a, b *trust.Credential) bool { return *a == *b })
	if preview.Adopted != 3 || len(listed) != 2 || !same {
		t.Fatalf("the preview adopts %d and shuts out %d; %d are listed", preview.Adopted, len(preview.ShutOut), len(listed))
	}
	for _, k := range listed {
		c.want(c.gate(k.Target()), trust.ErrVouchCutOff)
	}
	c.check(errors.Join(c.gate(before[0]), c.gate(before[2]), c.gate(good[0])))
	c.want(c.send(c.admissionBy(0)).wait(), trust.ErrNotSigner)
	c.want(c.propose(1, remove(removal)).wait(), ErrNothingToDo)

	for range 2 {
		r := expect[ledger.Receipt](c)
		c.signers[3].Revouch(good, r.done)
		r.must()
		c.check(c.gate(good[1]))
	}

	// The theft turns out to be older.
	c.settle()
	c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(uint64(0))}), 2, 3)
	c.want(c.gate(before[0]), trust.ErrVouchCutOff)
	c.check(c.gate(good[0]))
}

func TestARemovalThatIsNotSealedSuspendsTheKeyByDenial(t *testing.T) {
	c := newCluster(t, 5)
	peer := c.hermit(c.enrol(0, 1)[0])
	cutOff := c.head().Height()
	intruder := c.newest().ledger.Directory().Target(c.enrol(0, 1)[0])
	c.stopReplicas()
	p := c.approve(c.propose(1, remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: &cutOff})).must(), 2)
	sealed := c.submit(2, p)
	c.await("the denial", func() bool { return peer.Feed.Blocklist().Refuses(intruder) != nil })
	c.startReplicas()
	sealed.must()
}

func TestNobodyIsAskedToApproveAHandOverThatTheHeirDidNotSign(t *testing.T) {
	c := newCluster(t, 5)
	p := trusttest.Must(c.signers[1].Draft(retire("signer-0")))
	p.Change().Authority.Signers[0].HandOver.Successor = 2
	_, err := c.signers[3].Approve(p)
	c.want(err, trust.ErrBadSignature)
}

func TestOneSignerCannotStopAllTheOthersAdmitting(t *testing.T) {
	c := newCluster(t, 5)
	p := c.propose(4, retire("signer-0")).must()
	c.want(c.admit(0, c.net.NewMachine("depot")).wait(), ErrStopped)
	c.check(c.signers[0].Discard(p))
	c.enrol(0, 1)

	for _, name := range []string{"signer-1", "signer-2", "signer-3"} {
		c.propose(4, retire(name)).must()
	}
	for signer := range 4 {
		c.enrol(signer, 1)
	}
}

func TestARemovalListsTheMachinesThatItRevokesOrReleases(t *testing.T) {
	c := newCluster(t, 4, budgetOf(1))
	targets := c.enrol(1, 3)
	c.settle()
	c.stopReplicas()
	c.check(c.signers[1].feed.Deny(c.denialOfZero(targets[0])))
	c.want(c.signers[1].feed.Deny(c.denialOfZero(targets[1])), blocklist.ErrNoRoom)
	for _, removal := range []proposal.Removal{{}, {Release: true}, {Stolen: true, CutOff: new(uint64)}, {Stolen: true, CutOff: new(uint64), Release: true}} {
		removal.Signer = "signer-0"
		p := trusttest.Must(c.signers[1].Draft(remove(removal)))
		review := trusttest.Must(c.signers[1].Review(p))
		revoked, released := len(p.Machines(proposal.Revoke)), len(review.Released)
		if revoked+released != 1 || (released == 1) != removal.Release || len(review.LeftOver) > 0 {
			t.Errorf("%+v revokes %d, releases %d and leaves %d", removal, revoked, released, len(review.LeftOver))
		}
	}
}
