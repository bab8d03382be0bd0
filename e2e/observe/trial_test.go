package observe_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
)

func (p tab) showsIn(selector, text string) {
	p.t.Helper()
	p.holds(fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, text))
}

func TestTheTopOfTheDashboardNamesWhatIsAboutToFail(t *testing.T) {
	n := start(t, "till", "off", "laptop")
	onReplica, _ := n.dashboardOf(n.Replicas[0])
	page := n.open(onReplica)
	n.Replicas[2].Kill()
	n.Signers[3].Kill()
	for _, address := range []string{onReplica, n.dashboard()} {
		page.do(chromedp.Navigate(address))
		page.showsIn("#summary", "The replica at "+n.Replicas[2].At(7410))
		page.showsIn("#summary", "One more failed signer")
		page.lacks("#summary", n.Replicas[1].At(7410))
	}

	n.Signers[2].Kill()
	n.machines[1].Kill()
	page.shows("1 too few")
	if _, err := n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes", "--timeout", "1s"); exitCode(err) != 5 {
		t.Fatalf("a revocation without a quorum: %v", err)
	}
	page.showsIn("#revocation", "Signed by signer1.")
	page.showsIn("#revocation", "Not confirmed by off.")
}

func TestTheDashboardFindsAndExplainsRevokedMachines(t *testing.T) {
	n := start(t, "till", "till-2", "münchen-1", "manchen-1")
	must(n.signer.Run(n.ctx, "", "revoke", "till", "--yes", "--reason", "sold"))(t)
	root := n.dashboard()
	page := n.open(root)
	find := func(text string) { page.do(chromedp.Navigate(root + "search?q=" + url.QueryEscape(text))) }
	page.shows("3 of 3 machines enforce it")
	must(harness.Join(n.ctx, n.Network, n.signer, "newcomer", "oslo"))(t)
	page.showsIn("#log", "newcomer")
	page.lacks("#revocation", "3 of 4", "Not confirmed")

	find("till")
	page.holds(`/Revoked\s+by signer1, 20\d\d-.* UTC.*\s+Vouched for\s+by signer1[^]*Other matches[^]*till-2/.test(document.body.innerText)`)
	page.lacks("main", "Chain of trust")
	spare := n.NewNode(home.Agent, "spare")
	spare.Name = "till"
	must(spare.Join(n.ctx, must(n.Token(n.ctx, "--depot", "oslo"))(t)))(t)
	find("till")
	page.holds(`/trusted[^]*Last seen\s+20\d\d-[^]*Other matches[^]*revoked/.test(document.body.innerText)`)
	find("IL")
	page.shows("revoked")
	find("MÜNCHEN")
	page.shows("münchen-1")
	page.lacks("main", "manchen")
	find(strings.Repeat("ü", 101))
	page.showsIn("main", "at most 200 bytes")
}
