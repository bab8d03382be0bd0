package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
)

// The thief skips its own program's check. An operator who thinks the signer merely lost then adopts its tokens.
func TestA2AnAdopterGrantsNoTagThatTheIssuerCouldNot(t *testing.T) {
	c := newCluster(t, 4)
	file := trusttest.Must(rules.Parse([]byte(`{"tags": {"payroll": ["` + c.head().Authority().Signers[0].Name + `"]}}`)))
	c.enact(Draft{Edit: proposal.Edit{AccessRules: file}}, 0, 1, 2)
	c.settle()

	thief := c.signers[3]
	honest := c.token(3, forAWeek)
	token := admitter{thief.Signer}.Grant(trust.Grant{Issuer: 3, Uses: 1, Expires: honest.Grant.Expires}, nil)
	batch := &trust.TokenBatch{Tags: []trust.TagID{0}, Tokens: []trust.TokenTerms{{Key: token.Grant.Key, Uses: 1, Expires: token.Grant.Expires}}}
	recorded := expect[ledger.Receipt](c)
	admitter{thief.Signer}.Submit(trust.NewRecord(batch), recorded.done)
	refusal := recorded.must().Outcomes[0].Refusal
	later := c.token(3, forAWeek)
	thief.node.Crash()
	c.check(c.adopt(0, later))
	c.joinNew(honest, "leeds").must()

	machine := c.net.NewMachine("leeds")
	c.join(token.Request(machine.Application))
	c.world.Run(time.Minute)
	if k := c.signers[0].ledger.Directory().ByIdentity(machine.Application.Identity); k != nil {
		t.Errorf("signer %d has given the thief's machine the tags %v", k.Voucher, c.head().Settings().TagNames(c.head().Entry(k.Slot).Binding.Tags))
	}
	c.want(refusal.Err(), trust.ErrTagNotGranted)
}
