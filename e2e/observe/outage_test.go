package observe_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func (p tab) text(selector string) string {
	p.t.Helper()
	return must(chromedp.Run(p.browser, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector))))(p.t)
}

func (p tab) lacks(selector string, texts ...string) {
	p.t.Helper()
	for _, text := range texts {
		if shown := p.text(selector); strings.Contains(shown, text) {
			p.t.Errorf("the page says %q:\n%s", text, shown)
		}
	}
}

func (p tab) showsWithin(limit time.Duration, text string) {
	p.t.Helper()
	began := time.Now()
	if p.shows(text); time.Since(began) > limit {
		p.t.Errorf("%q took %v to show", text, time.Since(began))
	}
}

func TestTheDashboardWhileReplicasAreDown(t *testing.T) {
	n := start(t, "till", "server", "earlier", "later")
	must(n.signer.Run(n.ctx, "", "revoke", "earlier", "--yes"))(t)
	page := n.open(n.dashboard())
	page.shows("3 of 3 machines enforce it")

	n.Replicas[1].Kill()
	n.Replicas[2].Kill()
	page.showsWithin(15*time.Second, "a majority of the replicas")
	page.lacks("#summary", "signers")
	if _, err := n.signer.Run(n.ctx, "", "revoke", "later", "--yes", "--timeout", "1s"); exitCode(err) != 5 {
		t.Fatalf("a revocation without a leader: %v", err)
	}
	page.shows("later: denied, and not sealed yet")
	page.lacks("#revocation", "earlier")
	page.shows("2 of 2 machines enforce it")

	n.Replicas[0].Kill()
	page.shows("Which signers are up is not known")
	page.shows("The machines cannot be asked")
	page.lacks("main", "not heard", "silent\n\n0", "\tsilent")
	if fleet := must(localnet.Ask[control.Fleet](n.ctx, n.signer, "fleet", "--local"))(t); fleet.Confirmed != 2 || fleet.ShutOut != 1 { // by direct calls
		t.Errorf("with no replica, fleet counts %+v", fleet.Tally)
	}

	must(0, localnet.Each(n.Replicas, func(r *localnet.Node) error { return r.Start() }))(t)
	page.shows("later, by signer1")
	page.shows("2 of 2 machines enforce it")
}

func TestTheDashboardKeepsAnUnconfirmedRevocationBehindManyUpdates(t *testing.T) {
	n := start(t, "till", "off", "laptop", "a", "b", "c", "d", "e")
	n.machines[1].Kill()
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	for range 42 {
		must(0, localnet.Each(n.machines[3:], func(m *localnet.Node) error {
			_, err := control.RotateRoute.Call(n.ctx, m.Client(), control.None{})
			return err
		}))(t)
	}
	page := n.open(n.dashboard())
	page.shows("laptop, by signer1")
	page.shows("6 of 7 machines enforce it")
}

func TestTheDashboardSaysThatItIsOutOfDateWhenEitherProcessHangs(t *testing.T) {
	n := start(t, "till")
	url, server := n.dashboardOf(n.signer)
	page := n.open(url)
	for _, signal := range []func(syscall.Signal) error{
		func(s syscall.Signal) error { return server.Signal(s) },
		func(s syscall.Signal) error { return n.signer.Signal(s) },
	} {
		page.shows("1/1 current")
		must(0, signal(syscall.SIGSTOP))(t)
		page.showsWithin(9*time.Second, "What follows is out of date")
		must(0, signal(syscall.SIGCONT))(t)
		page.holds(`document.getElementById("lost").hidden`)
	}
}

func TestTheDashboardAsksAgainAfterItsSignerRestarts(t *testing.T) {
	n := start(t, "till")
	page := n.open(n.dashboard())
	page.shows("1/1 current")
	n.signer.Kill()
	page.shows("no meshlock process is running")
	must(0, n.signer.Start())(t)
	must(0, n.signer.AwaitReady(n.ctx))(t)
	page.showsWithin(10*time.Second, "1/1 current")
}

func TestTheDashboardCountsNoCutOffMachineAsCurrent(t *testing.T) {
	n := start(t, "till")
	must(harness.Join(n.ctx, n.Network, n.Signers[3], "thief", "leeds"))(t)
	page := n.open(n.dashboard())
	proposed, _ := localnet.Ask[control.Review](n.ctx, n.signer, "signer", "remove", "signer4", "--stolen", "--cut-off", "0", "--yes")
	must(n.Signers[1].Run(n.ctx, "", "approve", proposed.ID, "--yes"))(t)
	page.shows("(cut-off)")
	page.shows("0/1 current")
	if fleet := must(localnet.Ask[control.Fleet](n.ctx, n.signer, "fleet"))(t); fleet.Confirmed > 1 {
		t.Errorf("fleet counts %+v", fleet.Tally)
	}
}

func TestEachLinkOfTheDashboardLeadsToWhatItNames(t *testing.T) {
	n := start(t, "till", "oslo", "Signer1") // the machine oslo is in rome
	url := n.dashboard()
	page := n.open(url)
	for _, link := range []string{"#depots li:first-child a", "#signers td a"} {
		target := must(chromedp.Run(page.browser, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).href", link))))(t)
		if page.do(chromedp.Navigate(target)); !strings.Contains(page.text("main"), "till") {
			t.Errorf("%s leads to:\n%s", link, page.text("main"))
		}
		page.do(chromedp.Navigate(url))
	}
}
