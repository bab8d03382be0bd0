package signer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

var forAWeek = TokenSpec{Uses: 5, Lifetime: 7 * 24 * time.Hour}

// adopt has a signer adopt a token, and the earlier ones of its issuer.
func (c *cluster) adopt(signer int, token *trust.Token) error {
	c.settle()
	r, record := expect[ledger.Receipt](c), c.signers[signer].ledger.Directory().Registry.Find(token.Grant.Key)
	c.signers[signer].Book().Adopt(trust.Adoption{Issuer: token.Grant.Issuer, Through: record.Height}, r.done)
	return r.wait()
}

func (c *cluster) wantUnanswered(calls *int) {
	c.t.Helper()
	c.world.Run(15 * time.Second)
	if *calls > 0 {
		c.t.Fatal("a signer answered a join that it must leave to the issuer")
	}
}

func TestAdoptedTokensOutliveTheirIssuerAndNoOthersDo(t *testing.T) {
	c := newCluster(t, 7)
	adopted, later := c.token(5, forAWeek), c.token(5, forAWeek)
	c.signers[5].node.Pause()
	waiting, unadopted := c.joinNew(adopted, "leeds"), c.joinNew(later, "leeds")
	c.wantUnanswered(&waiting.calls)
	c.signers[5].node.Crash()
	c.check(c.adopt(4, adopted))
	if voucher := waiting.must().Credential.Voucher; voucher != 4 {
		t.Errorf("signer %d vouched", voucher)
	}
	c.wantUnanswered(&unadopted.calls)

	prolonged := adopted.Request(c.net.NewMachine("leeds").Application)
	prolonged.Grant.Expires++
	c.want(c.join(prolonged).wait(), trust.ErrTokenForged)

	retire := func(id int) {
		c.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[id].Name}}}}, 0, 1, 2)
	}
	retire(5)
	c.joinNew(adopted, "leeds").must()
	c.want(unadopted.wait(), trust.ErrNotSigner)
	c.want(c.adopt(3, later), admit.ErrNotAdoptable)
	c.check(c.adopt(3, adopted))
	retire(4)
	for range 3 {
		c.joinNew(adopted, "leeds").must()
	}
	c.want(c.joinNew(adopted, "leeds").wait(), trust.ErrTokenUsedUp)
}

func TestAStandbyAdmitsWhileTheIssuerHangs(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(3, forAWeek)
	c.check(c.adopt(0, token))
	first := c.joinNew(token, "leeds").must().Credential
	c.signers[3].node.Pause()
	if second := c.joinNew(token, "leeds").must().Credential; first.Voucher != 3 || second.Voucher != 0 {
		t.Errorf("signers %d and %d vouched", first.Voucher, second.Voucher)
	}
}

func TestAStolenSignersTokensGainNoHonestVouch(t *testing.T) {
	c := newCluster(t, 6)
	before := c.token(4, forAWeek)
	cutOff := c.head().Height()
	after := c.token(4, forAWeek)
	c.signers[4].node.Crash()
	c.check(c.adopt(3, after)) // by an operator who has yet to learn of the theft
	target := func(token *trust.Token) trust.Target { return c.joinNew(token, "leeds").must().Credential.Target() }
	honest, thiefs, known := target(before), target(after), target(after)
	c.settle()

	removal := Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[4].Name, Stolen: true, CutOff: &cutOff, Keep: []trust.Target{known}}}}}
	c.propose(0, removal).must()
	c.world.Run(time.Second)
	meanwhile := c.joinNew(after, "leeds")
	c.wantUnanswered(&meanwhile.calls)
	c.want(c.adopt(2, after), admit.ErrNotAdoptable)

	c.enact(removal, 0, 1)
	c.check(c.gate(honest))
	c.check(c.gate(known))
	c.want(c.gate(thiefs), trust.ErrNoSuchMachine)
	c.want(meanwhile.wait(), trust.ErrNotSigner)
	c.want(c.joinNew(before, "leeds").wait(), trust.ErrNotSigner)
	c.want(c.adopt(2, before), admit.ErrNotAdoptable)
}

func TestAMachineThatAnAdopterAdmitsAfterTheRemovalIsWrittenIsProposedForRevocation(t *testing.T) {
	c := newCluster(t, 6)
	cutOff := c.head().Height()
	token := c.token(4, forAWeek)
	c.signers[4].node.Crash()
	c.check(c.adopt(3, token))
	known := c.joinNew(token, "leeds").must().Credential.Target()
	c.settle()

	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		mail, is := m.(*wire.Mail)
		if !is || to != c.signers[3].node {
			return true
		}
		body, _ := wire.Read(bytes.NewReader(mail.Body))
		_, proposes := body.(*wire.Proposed)
		return !proposes
	}
	removal := Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[4].Name, Stolen: true, CutOff: &cutOff, Keep: []trust.Target{known}}}}}
	written := c.propose(0, removal).must()
	late := c.joinNew(token, "leeds").must().Credential.Target()
	c.settle()
	_, err := c.signers[1].Approve(written)
	c.check(err)
	c.world.Run(5 * time.Second)

	open := slices.DeleteFunc(c.signers[1].Proposals(), func(r Review) bool { return r.Proposal.Kind != proposal.KindRevoke })
	if len(open) != 1 {
		t.Fatalf("%d revocations are proposed", len(open))
	}
	_, err = c.signers[1].Approve(open[0].Proposal)
	c.check(err)
	c.world.Run(5 * time.Second)
	c.check(c.gate(known))
	c.want(c.gate(late), trust.ErrNoSuchMachine)
}
