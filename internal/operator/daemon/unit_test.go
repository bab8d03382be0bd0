package daemon

import (
	"os"
	"strings"
	"testing"
)

func TestThePackagedServiceTakesOverItsAgentsRunFiles(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/systemd/meshlock-agent.service")
	if files := runPath("/var/lib/meshlock/agent", "*"); err != nil || !strings.Contains(string(unit), "meshlock-agent: "+files) {
		t.Fatalf("the unit does not give %s to its user: %v", files, err)
	}
}
