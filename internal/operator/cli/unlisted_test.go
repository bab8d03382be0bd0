package cli

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAWholeIDThatNamesNoTokenIsNoSuccess(t *testing.T) {
	permit, mistyped := trust.PublicKey{1}, trust.PublicKey{2}
	run := standIn(t, home.Signer, func(server *control.Server) {
		answerAsCurrent(server)
		answer(server, control.UnsureRoute, nil)
		answer(server, control.TokenFindEachRoute, make([][]control.Token, 1))
		answer(server, control.TokenFindRoute, []control.Token{})
		answer(server, control.MachinesRoute, control.Machines{})
		answer(server, control.PermitsWithdrawnRoute, []control.Permit{{Key: permit, Label: "imaging"}})
		takeWithdrawals(server)
	})
	if code, said := run("token", "withdraw", "-y", permit.String()); code != 4 || !strings.Contains(said, "imaging") {
		t.Errorf("a permit's key: exit code %d: %s", code, said)
	}
	if code, said := run("list", "--token", mistyped.String()); code != 4 || !strings.Contains(said, "--token is not") {
		t.Errorf("a list: exit code %d: %s", code, said)
	}
	if code, said := run("token", "withdraw", "-y", mistyped.String()); code != 4 || !strings.Contains(said, "were withdrawn at height") {
		t.Errorf("a mistyped ID: exit code %d: %s", code, said)
	}
}

func TestAWholeIDIsWithdrawnOnASignerThatDidNotKnowItsToken(t *testing.T) {
	id := trust.PublicKey{1}
	for _, rules := range []uint32{trust.RulesRecords - 1, trust.RulesRecords} {
		var asked *atomic.Pointer[control.Withdrawal]
		code, said := standIn(t, home.Signer, func(server *control.Server) {
			answer(server, control.StatusRoute, control.Status{Height: 10, Authority: &control.Authority{Rules: rules}})
			answer(server, control.PermitsWithdrawnRoute, nil)
			asked = takeWithdrawals(server)
			control.Handle(server, control.TokenFindEachRoute, func(context.Context, []string) ([][]control.Token, error) {
				if asked.Load() == nil || rules < trust.RulesRecords {
					return make([][]control.Token, 1), nil
				}
				return [][]control.Token{{{ID: id}}}, nil
			})
		})("token", "withdraw", "-y", id.String())
		if w := asked.Load(); code != 0 || w == nil || !slices.Contains(w.IDs, id) {
			t.Errorf("version %d: exit code %d: %s", rules, code, said)
		}
	}
}

func TestABackupIsNotWrittenToAFileCalledDash(t *testing.T) {
	if code, said := standIn(t, home.Signer, func(*control.Server) {})("backup", "-"); code != 2 || !strings.Contains(said, "standard output") {
		t.Errorf("exit code %d: %s", code, said)
	}
}
