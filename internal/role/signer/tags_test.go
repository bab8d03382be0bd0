package signer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

const firmRules = `{
	"tags": {"till": ["signer-0", "signer-1"], "wms": ["signer-1"], "payroll": []},
	"rules": [{"from": ["till"], "to": ["wms"], "allow": ["tcp:443"]}]
}`

func (c *cluster) setRules(text string) {
	c.t.Helper()
	settings := c.head().Settings()
	current := trusttest.Must(rules.Decode(settings.Tags, settings.Access()))
	set := trusttest.Must(trusttest.Must(rules.Parse([]byte(text))).Compile(current, c.head().Authority()))
	c.enact(Draft{Edit: proposal.Edit{Access: &proposal.Access{Tags: set.Tags, Rules: set.Encode()}}}, 0, 2)
}

func newFirm(t *testing.T) *cluster {
	c := newCluster(t, 4)
	c.setRules(firmRules)
	return c
}

func (c *cluster) amend(signer int, wishes ...Wish) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Amend(wishes, Motive{}, r.done)
	return r
}

func (c *cluster) wantTags(machine trust.Target, want ...string) {
	c.t.Helper()
	c.settle()
	for _, s := range c.signers {
		head := s.state()
		if got := head.Settings().TagNames(head.Roster.Entry(machine.Slot).Binding.Tags); !slices.Equal(got, want) {
			c.t.Fatalf("the tags are %q, not %q", got, want)
		}
	}
}

func tagSpec(depot string, tags ...string) TokenSpec {
	return TokenSpec{Uses: 5, Lifetime: time.Hour, Depot: depot, Tags: tags}
}

func TestATokenGivesItsTagsWhileItsSignerMayGrantThem(t *testing.T) {
	c := newFirm(t)
	c.want(c.issue(0, tagSpec("oslo", "wms")).wait(), trust.ErrTagNotGranted)
	c.want(c.issue(0, tagSpec("oslo", "tills")).wait(), trust.ErrUnknownTag)
	c.want(c.issue(0, tagSpec("", "till")).wait(), trust.ErrTokenNeedsDepot)
	tokens := c.issue(1, tagSpec("oslo", "till"), tagSpec("oslo", "wms", "Till"), tagSpec("")).must()
	for i, want := range [][]string{{"till"}, {"till", "wms"}, nil} {
		c.wantTags(c.joinNew(tokens[i], "oslo").must().Credential.Target(), want...)
	}

	c.setRules(strings.NewReplacer(`"wms": ["signer-1"]`, `"wms": []`, `"to": ["wms"]`, `"to": ["*"], "same_depot": true`).Replace(firmRules))
	for i, want := range []trust.Refusal{0, trust.ErrTagNotGranted, trust.ErrTokenNeedsDepot} {
		if info := c.judge(2, tokens[i]); info.Refusal != want || !info.Live() {
			t.Errorf("token %d is listed as %+v", i, info)
		}
		c.want(c.joinNew(tokens[i], "oslo").wait(), want.Err())
	}
}

func TestAPermitsTokensHaveItsTags(t *testing.T) {
	c := newFirm(t)
	spec := admit.PermitSpec{Key: trust.GenerateKey(c.net.Entropy).Public(), Label: "mdm", PerDay: 5, TokenLifetime: time.Hour, Depots: []string{"oslo"}, Tags: []string{"till"}}
	for signer, want := range []error{nil, nil, trust.ErrTagNotGranted} {
		if r := expect[admit.PermitInfo](c); signer != 1 {
			c.signers[signer].Book().IssuePermit(spec, time.Hour, func(p admit.PermitInfo, _ ledger.Receipt, err error) { r.done(p, err) })
			c.want(r.wait(), want)
		}
	}
	c.wantTags(c.joinNew(c.fetch(0, spec.Key).must().Token, "oslo").must().Credential.Target(), "till")
}

func TestASignerAmendsAloneOnlyWithinItsTagsAndTickets(t *testing.T) {
	c := newFirm(t)
	budget := c.head().Budget(0)
	machines := c.enrol(2, budget)
	c.settle()
	wish := Wish{Machine: machines[0], Add: []string{"till"}, Name: "till-1", Depot: "rome"}
	for range 2 {
		c.amend(0, wish).must()
	}
	c.wantTags(machines[0], "till")
	if k := c.newest().ledger.Directory().ByName("till-1"); k == nil || k.Depot != "rome" || c.head().Budget(0) != budget-1 {
		t.Fatalf("it has become %+v, and the budget is %d", k, c.head().Budget(0))
	}
	c.check(c.gate(machines[0]))
	c.want(c.amend(0, Wish{Machine: machines[0], Add: []string{"wms"}}).wait(), trust.ErrTooFewApprovals)
	c.want(c.amend(2, Wish{Machine: machines[0], Clear: true}).wait(), trust.ErrTooFewApprovals)
	c.want(c.amend(0, Wish{Machine: machines[1], Name: "Till-1"}).wait(), trust.ErrNameTaken)
	c.want(c.amend(0, Wish{Machine: machines[1], Name: "100.64.0.9"}).wait(), trust.ErrBadName)

	var all []Wish
	for _, m := range machines[4:] {
		all = append(all, Wish{Machine: m, Add: []string{"till"}})
	}
	c.want(c.amend(0, all...).wait(), trust.ErrBudgetSpent)
	open := c.propose(3, setBudget(7)).must()
	c.enact(Draft{Amend: all}, 0, 1)
	c.wantTags(machines[budget-1], "till")
	c.want(c.propose(2, Draft{Amend: all}).wait(), ErrNothingToDo)
	c.submit(2, c.approve(open, 2)).must() // no epoch has ended
}

func TestAHoldNeverUsesTheTicketOfAnUnsealedAmendment(t *testing.T) {
	c := newFirm(t)
	budget := c.head().Budget(0)
	machines := c.enrol(2, budget+1)
	c.dropSubmissions()
	amended := c.amend(0, Wish{Machine: machines[0], Add: []string{"till"}})
	c.await("the amendment", func() bool { return len(c.signers[0].outbox.Unsealed(trust.SequenceControl)) == 1 })
	c.want(c.amend(0, Wish{Machine: machines[0], Clear: true}).wait(), ErrBusy)
	c.want(c.revoke(0, machines[1:]...).wait(), trust.ErrBudgetSpent)
	revoked := c.revoke(0, machines[2:]...)
	c.world.Intercept = nil
	revoked.must()
	amended.must()
	c.wantTags(machines[0], "till")
}

func TestAServerWhoseTagTakesApprovalsIsRebuiltUnderItsName(t *testing.T) {
	c := newFirm(t)
	machines := c.enrol(2, 2)
	c.enact(Draft{Amend: []Wish{{Machine: machines[0], Name: "pay", Add: []string{"payroll"}}}}, 0, 1)
	c.revoke(3, machines[0]).must()
	c.settle()
	c.enact(Draft{Reinstate: machines[:1]}, 0, 1)
	back := c.newest().ledger.Directory().ByName("pay").Target()
	c.wantTags(back, "payroll")
	c.revoke(3, back).must()
	c.settle()

	rename := Wish{Machine: machines[1], Name: "pay"}
	c.want(c.amend(1, rename).wait(), trust.ErrTooFewApprovals)
	c.stopAndStart(1)
	c.rest()
	c.want(c.amend(1, rename).wait(), trust.ErrTooFewApprovals)
	rename.Add = []string{"payroll"}
	p := c.propose(0, Draft{Amend: []Wish{rename}}).must()
	if told := strings.Join(p.Describe(), "\n"); !strings.Contains(told, `the name "pay" and exactly the tags ["payroll"]`) {
		t.Errorf("approvers read: %s", told)
	}
	p = c.approve(p, 1)
	c.submit(1, p).must()
	c.wantTags(machines[1], "payroll")
	c.submit(3, p).must()
}

func TestAnHonestSignerGuardsANameThroughARecovery(t *testing.T) {
	c := newFirm(t)
	first, second := c.net.NewMachine("oslo"), c.net.NewMachine("oslo")
	second.Application = trust.NewApplication(c.net.ID, second.Identity, first.Application.Name, "oslo", second.Application.NodeKey, second.Application.Address)
	admitted := expect[Admitted](c)
	c.signers[1].AdmitTagged(first.Application, []string{"wms"}, admitted.done)
	machine := admitted.must().Credential.Target()
	c.wantTags(machine, "wms")
	c.revoke(0, machine).must()
	c.settle()
	c.recoverLog()
	c.want(c.admit(0, second).wait(), trust.ErrNameHadTags)
	c.admit(1, second).must()
}

func TestAThiefsTagsEndAsSoonAsItsRemovalIsApproved(t *testing.T) {
	c := newFirm(t)
	machine := c.enrol(2, 1)[0]
	c.amend(1, Wish{Machine: machine, Add: []string{"till"}}).must()
	c.settle()
	cutOff := c.head().Height()
	c.amend(1, Wish{Machine: machine, Add: []string{"wms"}}).must()
	c.wantTags(machine, "till", "wms")
	p := c.propose(0, Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-1", Stolen: true, CutOff: &cutOff}}}}).must()
	if told := strings.Join(p.Describe(), "\n"); !strings.Contains(told, `NO SIGNER is left to grant the tag "wms"`) || strings.Contains(told, `"till"`) {
		t.Errorf("approvers read: %s", told)
	}
	c.stopReplicas()
	p = c.approve(p, 2)
	sealed := c.submit(2, p)
	s := c.signers[2]
	if got := s.state().Settings().TagNames(s.Denials().HonouredTags(s.state().Roster.Entry(machine.Slot).Binding)); !slices.Equal(got, []string{"till"}) {
		t.Errorf("before the seal, the tags that count are %q", got)
	}
	c.startReplicas()
	sealed.must()
	c.stopAndStart(2) // its store must have the page
	c.rest()
	c.signers = slices.Delete(slices.Clone(c.signers), 1, 2)
	c.wantTags(machine, "till")
}
