package observe_test

import (
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"meshlock/internal/operator/localnet"
)

const rules = "../../deploy/prometheus/"

// tool finds a program that CI installs and a developer may lack.
func tool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
	return must(path, err)(t)
}

func TestAlertRulesFire(t *testing.T) {
	if out, err := exec.Command(tool(t, "promtool"), "test", "rules", rules+"alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestEveryAlertRuleIsTested(t *testing.T) {
	cases := string(must(os.ReadFile(rules + "alerts_test.yml"))(t))
	for _, rule := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(rules+"alerts.yml"))(t)), -1) {
		if !strings.Contains(cases, "alertname: "+rule[1]+"\n") {
			t.Errorf("no case fires %s", rule[1])
		}
	}
}

func TestEveryRoleServesWhatTheAlertsRead(t *testing.T) {
	n := start(t, "till")
	nodes := []*localnet.Node{n.Replicas[0], n.signer, n.machines[0]}
	get := func(node *localnet.Node, path string) (int, string) {
		return n.fetch(http.MethodGet, "http://"+node.At(9100)+path, "")
	}
	scraped := ""
	for _, node := range nodes {
		n.eventually(node.Name+" is ready", func() bool { code, _ := get(node, "/readyz"); return code == http.StatusOK })
		_, text := get(node, "/metrics")
		scraped += text
	}
	alerts := string(must(os.ReadFile(rules + "alerts.yml"))(t))
	for _, alarm := range regexp.MustCompile(`meshlock_\w+_alarm`).FindAllString(scraped, -1) {
		if !strings.Contains(alerts, alarm) {
			t.Errorf("no rule reads %s", alarm)
		}
	}
	for _, name := range regexp.MustCompile(`meshlock_\w+`).FindAllString(alerts, -1) {
		if !strings.Contains(scraped, "\n"+name+"{") {
			t.Errorf("no role serves %s", name)
		}
	}
	for _, line := range []string{`meshlock_revocation_budget{role="signer"} 16`, `meshlock_votes_needed{role="replica"} 3`, `meshlock_lock_off{depot="oslo",role="agent"} 0`} {
		if !strings.Contains(scraped, line+"\n") {
			t.Errorf("missing: %s", line)
		}
	}

	n.Signers[2].Kill()
	n.Signers[3].Kill()
	n.eventually("the replica is not ready without a quorum", func() bool {
		code, why := get(nodes[0], "/readyz")
		return code == http.StatusServiceUnavailable && strings.Contains(why, "votes")
	})
	if code, _ := get(nodes[0], "/healthz"); code != http.StatusOK {
		t.Errorf("a replica that only waits is unhealthy: %d", code)
	}
}
