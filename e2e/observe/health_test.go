package observe_test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/operator/doctor"
	"meshlock/internal/operator/localnet"
)

// monitors returns those that call a server healthy.
func (n *network) monitors(node *localnet.Node, dashboard string) (healthy []string) {
	get := func(url string) (int, string) { return n.fetch(http.MethodGet, url, "") }
	code, _ := get("http://" + node.At(9100) + "/readyz")
	_, metrics := get("http://" + node.At(9100) + "/metrics")
	_, page := get(dashboard)
	_, err := node.Run(n.ctx, "", "doctor", "--timeout", "6s")
	for monitor, passes := range map[string]bool{
		"doctor": err == nil, "/readyz": code == http.StatusOK, "/metrics": strings.Contains(metrics, `meshlock_ready{role="`+string(node.Role)+`"} 1`),
		"the dashboard": !strings.Contains(page, "No change can be sealed") && !strings.Contains(page, `id="failure"`),
	} {
		if passes {
			healthy = append(healthy, monitor)
		}
	}
	return healthy
}

// A fault strikes a node, and says whether that still answers.
type fault func(*network, *localnet.Node) (mend func(), answers bool)

// The log is quiet, so that no waiting change gives a fault away.
func TestNoMonitorReportsHealthOnceNothingCanBeSealed(t *testing.T) {
	t.Parallel()
	faults := map[string]fault{
		"hung": func(n *network, node *localnet.Node) (func(), bool) { return n.disk(node).Hang(), true },
		"full": func(n *network, node *localnet.Node) (func(), bool) { return n.disk(node).Fail(syscall.ENOSPC), true },
		"frozen": func(n *network, node *localnet.Node) (func(), bool) {
			must(0, node.Freeze())(n.t)
			return func() { must(0, node.Signal(syscall.SIGCONT))(n.t) }, false
		},
		"killed": func(n *network, node *localnet.Node) (func(), bool) {
			node.Kill()
			return func() { must(0, node.Start())(n.t) }, false
		},
	}
	for name, strike := range faults {
		for _, role := range []string{"signers", "replicas"} {
			t.Run(name+" "+role, func(t *testing.T) { checkMonitors(t, role, strike) })
		}
	}
}

func checkMonitors(t *testing.T, role string, strike fault) {
	n := start(t, "till")
	servers, dashboards := slices.Concat(n.Replicas, n.Signers), map[*localnet.Node]string{}
	for _, node := range servers {
		dashboards[node], _ = n.dashboardOf(node)
	}
	awaitHealth := func() {
		for _, node := range servers {
			n.eventually(node.Name+" is healthy", func() bool { return len(n.monitors(node, dashboards[node])) == 4 })
		}
	}
	awaitHealth()
	asked, mends := slices.Clone(servers), []func(){}
	for _, node := range map[string][]*localnet.Node{"signers": n.Signers[2:], "replicas": n.Replicas[1:]}[role] {
		mend, answers := strike(n, node)
		mends, asked = append(mends, mend), slices.DeleteFunc(asked, func(o *localnet.Node) bool { return o == node && !answers })
	}
	time.Sleep(15 * time.Second)
	for _, node := range slices.Backward(asked) {
		if healthy := n.monitors(node, dashboards[node]); len(healthy) > 0 {
			t.Errorf("%s is healthy by %v", node.Name, healthy)
		}
	}
	if _, err := n.machines[0].Run(n.ctx, "", "rotate", "--timeout", "2s"); exitCode(err) != 5 {
		t.Errorf("the fault does not stop a change: %v", err)
	}
	for _, mend := range mends {
		mend()
	}
	awaitHealth()
}

func TestDoctorBlamesOnlyWhatIsAtFault(t *testing.T) {
	n := start(t)
	failures := func(node *localnet.Node) (checks []string) {
		findings, _ := localnet.Ask[[]doctor.Finding](n.ctx, node, "doctor", "--timeout", "9s")
		for _, f := range findings {
			if f.Level == doctor.Failure || f.Check == "replicas" && node != n.signer && f.Level != doctor.OK {
				checks = append(checks, f.Check)
			}
		}
		return checks
	}
	must(0, n.Signers[1].Freeze())(t)
	if got := failures(n.Signers[1]); !slices.Equal(got, []string{"process"}) {
		t.Errorf("on a frozen signer it finds fault with %v", got)
	}
	for _, replica := range n.Replicas {
		replica.Kill()
	}
	n.eventually("with no replica, the signers are not blamed", func() bool {
		return slices.Equal(failures(n.signer), []string{"process", "replicas"})
	})
}

func TestARevokedMachineHoldsNoAlertUp(t *testing.T) {
	n := start(t, "till", "running", "off")
	n.machines[2].Kill()
	must(n.signer.Run(n.ctx, "", "revoke", "running", "off", "--yes"))(t)
	must(0, n.machines[2].Start())(t)
	must(0, n.machines[2].AwaitUp(n.ctx))(t)
	for _, m := range n.machines[1:] {
		n.eventually(m.Name+" has nothing to alert on", func() bool {
			_, text := n.fetch(http.MethodGet, "http://"+m.At(9100)+"/metrics", "")
			return strings.Contains(text, "meshlock_ready") && !strings.Contains(text, "meshlock_stale")
		})
	}
}
