package api

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/operator/service"
)

func TestAPermitReadsRulesAndItsTokensCarryItsTags(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "till", "desk")
	path := filepath.Join(f.Dir, "rules.json")
	file := fmt.Sprintf(`{"tags": {"till": [%q]}, "rules": [{"from": ["till"], "to": ["*"], "allow": ["tcp:443"]}]}`, f.signer.Name)
	f.must(os.WriteFile(path, []byte(file), 0o600))
	proposed, _ := localnet.Ask[control.Review](f.ctx, f.signer, "rules", "set", "--yes", path) // it exits with 7
	f.run(f.Signers[1], "approve", "--yes", proposed.ID)
	f.run(f.signer, "tag", "--yes", "till", "--add", "till")

	auditor, imaging := f.permit("auditor", "--may", "read"), f.permit("imaging", "--may", "tokens,read", "--depot", "leeds", "--tag", "till")
	if rules := decode[control.Rules](t, auditor.want(200, "/v1/rules", "")); rules.Mode != "enforce" || rules.Untagged != 1 || len(rules.File.Rules) != 1 {
		t.Errorf("the rules are %+v", rules)
	}
	if list := decode[service.Listing](t, auditor.want(200, "/v1/machines?tag=till", "")); len(list.Machines) != 1 || !slices.Equal(list.Machines[0].Tags, []string{"till"}) {
		t.Errorf("it listed %+v", list.Machines)
	}
	auditor.want(400, "/v1/machines?tag=tilt", "")
	auditor.says(200, `"kind": ?"amend"`, "/v1/events?kind=amend", "")
	imaging.want(403, "/v1/rules", "")
	imaging.says(200, `"tags": ?\[\s*"till"`, "/v1/permit", "")
	for range 2 { // a repeat gives the same
		imaging.says(200, `"tags": ?\[\s*"till"`, "/v1/tokens", "{}", "-H", "Idempotency-Key: one")
	}
}
