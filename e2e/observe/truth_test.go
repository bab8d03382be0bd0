package observe_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func TestAMachinesPageFollowsItsRevocation(t *testing.T) {
	n := start(t, "till", "laptop")
	url := n.dashboard()
	page := n.open(url + "search?q=laptop")
	page.shows("Chain of trust")
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--reason", "INC-42", "--actor", "service desk", "--yes"))(t)
	page.shows("INC-42")
	page.shows("service desk")
	page.shows("by the coordinator's clock")
	page.lacks("main", "trusted", "Chain of trust")

	page.do(chromedp.Navigate(url + "search?q=lap"))
	page.shows("laptop\trome\tsigner1\trevoked")
	must(harness.Join(n.ctx, n.Network, n.signer, "lap", "leeds"))(t)
	page.shows("Chain of trust")
	page.shows("laptop\trome\tsigner1\trevoked")
}

func TestARemovedSignerCallsNoMachineSilent(t *testing.T) {
	n := start(t, "till", "server", "laptop")
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	proposed, _ := localnet.Ask[control.Review](n.ctx, n.signer, "signer", "remove", "signer4", "--stolen", "--cut-off", "0", "--yes")
	must(n.Signers[1].Run(n.ctx, "", "approve", proposed.ID, "--yes"))(t)
	url, _ := n.dashboardOf(n.Signers[3])
	page := n.open(url)
	page.shows("has been removed")
	page.shows("The machines cannot be asked")
	page.lacks("main", "0 of 2 machines enforce it", "\tsilent", "a margin of", "not heard")
	if fleet := must(localnet.Ask[control.Fleet](n.ctx, n.Signers[3], "fleet", "--local"))(t); fleet.Silent > 0 {
		t.Errorf("fleet counts %+v", fleet.Tally)
	}
}

func TestAMachineThatWasNotAskedDoesNotLackARevocation(t *testing.T) {
	n := start(t, "till", "server", "laptop")
	page := n.open(n.dashboard())
	page.shows("2/2 current")
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	page.shows("laptop, by signer1")
	page.lacks("#revocation", "0 of 2")
	page.shows("2 of 2 machines enforce it")
	must(harness.Join(n.ctx, n.Network, n.signer, "newcomer", "leeds"))(t)
	page.holds(`document.getElementById("depots").innerText.includes("leeds")`)
	page.lacks("#revocation", "2 of 3")
}

func TestAnAnswerIsOutdatedByTheNextPoll(t *testing.T) {
	n := start(t, "till", "server")
	page := n.open(n.dashboard())
	page.holds(`document.querySelectorAll("#depots .good").length == 2`)
	page.shows("These are the answers since 2")
	n.machines[1].Kill()
	asked := must(localnet.Ask[control.Fleet](n.ctx, n.signer, "fleet"))(t)
	if cached := must(localnet.Ask[control.Fleet](n.ctx, n.signer, "fleet", "--cached"))(t); asked.Confirmed != 1 || cached.Confirmed != 1 {
		t.Errorf("fleet counts %+v, and then from the same answers %+v", asked.Tally, cached.Tally)
	}
	page.showsWithin(10*time.Second, "0/1 current")
}

func TestTheDashboardSaysOfAProposalWhatTheCommandDoes(t *testing.T) {
	n := start(t, "till")
	must(harness.Join(n.ctx, n.Network, n.Signers[3], "thief", "leeds"))(t)
	page := n.open(n.dashboard())
	for _, command := range [][]string{
		{"signer", "remove", "signer4", "--stolen", "--cut-off", "0", "--yes"},
		{"enable", "--secrets-dir", t.TempDir() + "/secrets", "--yes"},
	} {
		if _, err := n.signer.Run(n.ctx, "", command...); exitCode(err) != 7 {
			t.Fatalf("%v: %v", command, err)
		}
	}
	page.shows("and shuts out 1")
	page.shows("thief in leeds (")
	page.shows("SWITCH THE LOCK ON")
}

func TestTheDashboardNamesAReplicaThatIsDown(t *testing.T) {
	n := start(t)
	n.Replicas[2].Kill()
	address := must(n.signer.Client().Status(n.ctx))(t).Authority.Replicas[2].Address
	for _, node := range []*localnet.Node{n.signer, n.Replicas[0]} {
		url, _ := n.dashboardOf(node)
		n.open(url).shows("Replicas that cannot be reached from here: " + address)
	}
}

func TestTheLatestRevocationNamesOnlyWhatItRevoked(t *testing.T) {
	n := start(t, "till", "first", "second")
	change, _ := localnet.Ask[control.Review](n.ctx, n.signer, "policy", "set", "--budget", "1", "--yes")
	must(n.Signers[1].Run(n.ctx, "", "approve", change.ID, "--yes"))(t)
	both, _ := localnet.Ask[control.Revocation](n.ctx, n.Signers[1], "revoke", "first", "second", "--yes")
	must(n.signer.Run(n.ctx, "", "revoke", "first", "--yes"))(t)
	must(n.signer.Run(n.ctx, "", "approve", both.Proposals[0].ID, "--yes"))(t)
	page := n.open(n.dashboard())
	page.shows("second, by ")
	page.lacks("#revocation", "refused")
}

func TestTheDashboardFollowsASuspension(t *testing.T) {
	n := start(t, "till", "laptop")
	url := n.dashboard()
	must(n.signer.Run(n.ctx, "", "suspend", "laptop", "--reason", "INC-43", "--yes"))(t)
	page := n.open(url)
	page.do(chromedp.Click(`a[href="search?state=suspended"]`))
	page.shows("laptop\trome\tsigner1\tsuspended")
	page.lacks("main", "till")
	page.do(chromedp.Navigate(url + "search?q=laptop"))
	page.shows("INC-43")
	page.shows("on signer1 alone")
	must(n.signer.Run(n.ctx, "", "resume", "laptop", "--yes"))(t)
	page.shows("Chain of trust")
}

// approvedAfter has signer1 propose something, and signer2 approve it once meanwhile has run.
func (n *network) approvedAfter(meanwhile func(), args ...string) {
	_, _ = n.signer.Run(n.ctx, "", append(args, "--yes")...) // it exits with 7
	open := must(localnet.Ask[[]control.Review](n.ctx, n.signer, "proposal", "list"))(n.t)
	meanwhile()
	n.eventually("the approval", func() bool {
		_, err := n.Signers[1].Run(n.ctx, "", "approve", open[0].ID, "--yes")
		return err == nil
	})
}

func TestTheOverviewSaysWhatHasBeenUndone(t *testing.T) {
	n := start(t, "till", "laptop", "server")
	page := n.open(n.dashboard())
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	page.shows("2 of 2 machines enforce it")
	n.approvedAfter(func() {}, "reinstate", "laptop")
	page.shows("Reinstated since: laptop in rome")
	page.lacks("#revocation", "enforce it")

	n.Signers[2].Kill()
	n.Signers[3].Kill()
	_, _ = n.signer.Run(n.ctx, "", "suspend", "till", "--yes", "--timeout", "1s") // no quorum seals it
	page.shows("till (only suspended): denied")
}

func TestTheDashboardSaysWhatRulesAndTagsDo(t *testing.T) {
	n := start(t, "till", "laptop")
	url, file := n.dashboard(), filepath.Join(t.TempDir(), "rules.json")
	page := n.open(url)
	const rules = `{"tags": {"warehouse-server": ["signer1"], "live": ["signer1"]}, "rules": [], "tests": [{"from": "live", "to": "live", "deny": ["tcp:22"]}]}`
	must(0, os.WriteFile(file, []byte(rules), 0o600))(t)
	n.approvedAfter(func() { page.shows("lists who gains and loses access") }, "rules", "set", file)
	page.shows("all traffic is refused")
	page.shows("forbids tcp:22")

	must(n.signer.Run(n.ctx, "", "tag", "till", "--add", "warehouse-server,live", "--yes"))(t)
	must(n.Signers[1].Run(n.ctx, "", "suspend", "till", "--yes"))(t)
	page.do(chromedp.Navigate(url + "search?q=till"))
	page.shows("on signer2 alone if it may give the tags")
	page.do(chromedp.EmulateViewport(360, 700), chromedp.Navigate(url+"search?q=live%2Bwarehouse-server"))
	page.shows("till")
	page.holds(`document.documentElement.scrollWidth <= 360 && [...document.querySelectorAll("td a")].every(a => a.getClientRects().length == 1)`)
}
