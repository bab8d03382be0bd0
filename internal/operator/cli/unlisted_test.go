package cli

import (
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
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
		answer(server, control.GenesisRoute, codec.Encode(&trusttest.New(1, 1).Genesis))
		takeWithdrawals(server)
	})
	if code, said := run("token", "withdraw", "-y", permit.String()); code != 4 || !strings.Contains(said, "imaging") {
		t.Errorf("a permit's key: exit code %d: %s", code, said)
	}
	if code, said := run("list", "--token", mistyped.String()); code != 4 || !strings.Contains(said, "--token is not") {
		t.Errorf("a list: exit code %d: %s", code, said)
	}
	if code, said := run("token", "withdraw", "-y", mistyped.String()); code != 4 {
		t.Errorf("a mistyped ID: exit code %d: %s", code, said)
	}
}

func TestABackupIsNotWrittenToAFileCalledDash(t *testing.T) {
	if code, said := standIn(t, home.Signer, func(*control.Server) {})("backup", "-"); code != 2 || !strings.Contains(said, "standard output") {
		t.Errorf("exit code %d: %s", code, said)
	}
}
