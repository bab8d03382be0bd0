package api

import (
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/service"
)

func TestAPermitListsIdleMachinesAndProposesTheirRevocation(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "running")
	for name, depot := range map[string]string{"scrapped": "leeds", "elsewhere": "york"} {
		harness.Must(harness.Join(f.ctx, f.Network, f.Signers[1], name, depot))(t).Kill()
	}
	c := f.permit("mdm", "--may", "read,revoke", "--depot", "leeds")
	c.says(200, `"seen": ?{\s*"last"`, "/v1/machines/running", "")
	c.says(400, "whole number", "/v1/machines?idle_seconds=30d", "")
	c.says(400, "idle only after", "/v1/revocations", `{"idle_seconds": 1}`)
	c.says(400, "or else", "/v1/revocations", `{"idle_seconds": 10, "machines": ["running"]}`)
	time.Sleep(5 * time.Second) // asking the machines takes the rest of the 10 s

	idle := decode[service.Listing](t, c.want(200, "/v1/machines?idle_seconds=10", "")).Machines
	if len(idle) != 1 || idle[0].Name != "scrapped" || idle[0].Seen.IdleSeconds < 10 {
		t.Errorf("the idle machines are %+v", idle)
	}
	proposed := decode[service.Listing](t, c.want(202, "/v1/revocations", `{"idle_seconds": 10}`)).Machines
	if len(proposed) != 1 || proposed[0].Name != "scrapped" {
		t.Errorf("it proposed to revoke %+v", proposed)
	}
	c.says(200, `"state": ?"proposed"`, "/v1/revocations/scrapped", "")
}
