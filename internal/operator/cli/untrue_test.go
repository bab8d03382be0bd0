package cli

import (
	"context"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAFlagThatWouldHaveNoEffectIsRefused(t *testing.T) {
	run := standIn(t, home.Signer, func(*control.Server) {})
	for line, want := range map[string]string{
		"list --csv --json": "--csv does not go with --json",
		"permit create hr --may read --token-expires 1h": "go with --may tokens",
		"backup file --passphrase-file absent":           "goes with --with-keys",
		"token create --csv=":                            "--csv is empty",
		"disablement check --genesis absent --local":     "[genesis local]",
	} {
		if code, said := run(strings.Fields(line)...); code != 2 || !strings.Contains(said, want) {
			t.Errorf("%s: exit code %d: %s", line, code, said)
		}
	}
}

func answerAsCurrent(server *control.Server) {
	answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
	answer(server, control.StatusRoute, control.Status{Height: 10, Authority: &control.Authority{Rules: trust.RulesRecords}})
}

func TestAWithdrawalForADepotThatTheLogLacksDoesNotSucceed(t *testing.T) {
	run := standIn(t, home.Signer, func(server *control.Server) {
		answerAsCurrent(server)
		answer(server, control.TokenListRoute, []control.Token{{Depot: "York"}, {}})
		control.Handle(server, control.MachinesRoute, func(_ context.Context, q control.Query) (found control.Machines, _ error) {
			if q.Depot == "hull" {
				found = append(found, control.Machine{Depot: "hull"})
			}
			return found, nil
		})
		takeWithdrawals(server)
	})
	for depot, want := range map[string]int{"york": 0, "hull": 0, "yrok": 4} {
		if code, said := run("token", "withdraw", "-y", "--depot", "york", "--depot", depot); code != want {
			t.Errorf("%s: exit code %d: %s", depot, code, said)
		}
	}
}
