package observe_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func (p tab) showsIn(selector, text string) {
	p.t.Helper()
	p.holds(fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.innerText.includes(%q))", selector, text))
}

// stays fails if a script is ever false during some time.
func (p tab) stays(d time.Duration, script string) {
	p.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !must(chromedp.Run(p.browser, chromedp.Evaluate[bool](script)))(p.t) {
			p.t.Fatalf("not always %s:\n%s", script, p.text("main"))
		}
	}
}

func (n *network) join(count int, depot func(i int) string) {
	for i := range count {
		n.machines = append(n.machines, must(harness.Join(n.ctx, n.Network, n.signer, fmt.Sprintf("m%02d", i), depot(i)))(n.t))
	}
}

func TestAStoppedDepotShowsWithoutAQuorumOfReplicas(t *testing.T) {
	n := start(t, "till", "stopped", "laptop")
	page := n.open(n.dashboard())
	page.holds(`document.querySelectorAll("#depots .good").length == 2`)
	n.Replicas[1].Kill()
	n.Replicas[2].Kill()
	page.shows("a majority of the replicas")
	page.showsIn("#signers", "\tup")
	page.lacks("#signers", "not known")
	n.machines[1].Kill()
	if _, err := n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes", "--timeout", "1s"); exitCode(err) != 5 {
		t.Fatalf("a revocation without a leader: %v", err)
	}
	page.showsIn("#depots .bad", "rome\n0/1 current")
	page.showsIn("#depots tr:nth-child(2)", "stopped\trome\tsilent")
}

func TestRunningDepotsAreNotBlamedForAnOutage(t *testing.T) {
	n := start(t, "till")
	url := n.dashboard()
	n.Replicas[1].Kill()
	n.Replicas[2].Kill()
	n.eventually("the machine is stale", func() bool { return must(n.machines[0].Client().Status(n.ctx))(t).Stale })
	page := n.open(url)
	page.showsIn("#depots .good", "1/1 current")
}

func TestASilentFleetRaisesAnAlarm(t *testing.T) {
	n := start(t, "till", "server")
	page := n.open(n.dashboard())
	page.holds(`document.querySelectorAll("#depots .good").length == 2 && !document.querySelector("#summary .alarm")`)
	n.machines[0].Kill()
	must(0, n.machines[1].Freeze())(t)
	page.showsIn("#summary .alarm", "No machine answers in 2 of 2 depots: oslo, rome")
	n.machines[1].Kill()
}

func TestTheSummaryWarnsOfAThinQuorum(t *testing.T) {
	n := start(t)
	page := n.open(n.dashboard())
	page.showsIn("#summary", "Votes up\n4 of 4\nReplicas up\n3 of 3")
	n.Signers[3].Kill()
	page.showsIn("#summary .alarm", "3 of 4 votes are up, and a seal needs 3")
}

// More machines are shut out than the list has rows.
func TestALargeFleetsPageShowsWhatMattersAndStaysInPlace(t *testing.T) {
	n := start(t)
	n.join(28, func(i int) string { return fmt.Sprint("depot-", i) })
	url := n.dashboard()
	page := n.open(url)
	page.do(chromedp.EmulateViewport(360, 700))
	page.holds(`document.querySelectorAll("#depots .good").length == 28`)
	page.holds(`(document.querySelector(".depots").scrollTop = 150) == document.querySelector(".depots").scrollTop`)

	n.machines[27].Kill()
	n.approved("signer", "remove", "signer1", "--stolen", "--cut-off", "0")
	page.showsIn(".depots", "shut out")
	page.stays(2*time.Second, `document.querySelector(".depots").scrollTop >= 150`)

	url, _ = n.dashboardOf(n.Signers[1])
	page.do(chromedp.Navigate(url))
	page.showsIn("#depots", "And 3 more")
	page.showsIn("#depots tr:nth-child(2)", "m27\t")
	page.do(chromedp.Navigate(url + "search?q=m27"))
	page.showsIn("#answer", "silent")
}

func TestNewBlocksMakeNoMachineLookBehind(t *testing.T) {
	n := start(t, "till", "server", "a", "b", "c", "d", "e")
	n.approved("policy", "set", "--budget", "1") // so that the revocation is one update
	page := n.open(n.dashboard())
	page.holds(`document.querySelectorAll("#depots .good").length == 2`)
	must(0, n.machines[0].Freeze())(t) // as a leaf that waits for its wave
	proposed, _ := localnet.Ask[control.Revocation](n.ctx, n.signer, "revoke", "a", "b", "c", "d", "e", "--yes")
	must(n.Signers[1].Run(n.ctx, "", "approve", proposed.Proposals[0].ID, "--yes"))(t)
	page.showsIn("#revocation", ", and 2 more")
	page.shows("1 of 2 machines enforce it")
	page.lacks("#depots", "behind")
	n.machines[0].Kill()
}

func TestTheDemosDashboardOpensWellAndOutlivesARestart(t *testing.T) {
	n := &network{t: t, ctx: harness.Context(t)}
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "kept")
	t.Cleanup(func() { harness.StopAll(dir) })
	said := must(exec.CommandContext(n.ctx, harness.Binary, "demo", "--keep", "--dir", dir).Output())(t)
	url := string(regexp.MustCompile(`http://\S+`).Find(said))
	page := n.open(url)
	page.holds(`document.querySelectorAll("#depots .good").length == 2`)
	page.holds(`!document.querySelector("main .alarm")`)
	page.do(chromedp.EmulateViewport(320, 700))
	page.holds(`new Set([...document.querySelectorAll("#signers td a")].map(a => a.getBoundingClientRect().height)).size == 1`)

	signer := filepath.Join(dir, "signer1")
	must(0, exec.CommandContext(n.ctx, harness.Binary, "stop", "--dir", signer).Run())(t)
	page.shows("no meshlock process is running")
	time.Sleep(time.Second)
	again := exec.CommandContext(n.ctx, harness.Binary, string(home.Signer), "run", "--dir", signer)
	must(0, again.Start())(t)
	page.holds(`document.getElementById("lost").hidden && document.querySelectorAll("#depots .good").length == 2`)

	must(0, exec.CommandContext(n.ctx, harness.Binary, "demo", "--stop", "--dir", dir).Run())(t)
	must(0, again.Wait())(t)
	page.holds(`!document.getElementById("lost").hidden`)
}
