package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// closeDepot runs `depot close` on a stand-in whose depots were first closed at a height, and returns what it was asked to withdraw.
func closeDepot(t *testing.T, depot string, closed uint64, machines control.Machines, tokens ...control.Token) (code int, said string, _ *control.Withdrawal) {
	var asked *atomic.Pointer[control.Withdrawal]
	code, said = standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
		answer(server, control.FirstClosureRoute, control.Closing{Height: closed})
		answer(server, control.TokenListRoute, tokens)
		answer(server, control.UnsureRoute, nil)
		answer(server, control.RevokeRoute, control.Receipt{Height: 11})
		control.Handle(server, control.MachinesRoute, func(_ context.Context, q control.Query) (control.Machines, error) {
			return slices.DeleteFunc(slices.Clone(machines), func(m control.Machine) bool { return m.Depot != q.Depot || q.State == control.StateRevoked }), nil
		})
		asked = takeWithdrawals(server)
	})("depot", "close", "--yes", depot)
	return code, said, asked.Load()
}

func TestARepeatedClosureEndsNothingThatCameAfterTheFirst(t *testing.T) {
	early, late := control.Machine{Depot: "york", Identity: trust.PublicKey{1}, Admitted: 2}, control.Machine{Depot: "york", Slot: 1, Admitted: 5}
	for _, c := range []struct {
		closed   uint64
		machines control.Machines
		token    string
		want     int
	}{
		{0, control.Machines{early, late}, control.TokenValid, 0},
		{3, control.Machines{early}, control.TokenWithdrawn, 0},
		{3, control.Machines{early}, control.TokenValid, 3},
		{3, control.Machines{early, late}, control.TokenUsedUp, 3},
	} {
		code, said, asked := closeDepot(t, "york", c.closed, c.machines, control.Token{Depot: "York", State: c.token}, control.Token{State: control.TokenValid})
		if refused := c.want == 3; code != c.want || (asked == nil) != refused || refused && !strings.Contains(said, "--yes "+early.Identity.String()+"`") {
			t.Errorf("closed at %d, with %d machines and a %s token: exit code %d: %s", c.closed, len(c.machines), c.token, code, said)
		}
	}
}

func TestADepotIsClosedInTheSpellingThatTheLogHas(t *testing.T) {
	for _, stored := range []string{"Malmo\u0308", "Malm\u00f6"} {
		code, said, asked := closeDepot(t, "Malmo\u0308", 0, control.Machines{{Name: "till", Depot: stored, Admitted: 2}})
		if code != 0 || !strings.Contains(said, "till") || asked.Depots[0] != stored || asked.Depots[len(asked.Depots)-1] != "Malm\u00f6" {
			t.Errorf("%+q: it asked for %+v, and exited with %d: %s", stored, asked, code, said)
		}
	}
}

func TestAWithdrawalLooksAllItsNamesUpInOneCall(t *testing.T) {
	command, each := []string{"token", "withdraw", "--yes"}, [][]control.Token{}
	for i := range byte(3) {
		command, each = append(command, fmt.Sprint("till", i)), append(each, []control.Token{{ID: trust.PublicKey{i + 1}, Label: fmt.Sprint("till", i)}})
	}
	code, said := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
		answer(server, control.TokenFindEachRoute, each)
		takeWithdrawals(server)
	})(command...)
	if code != 0 || !strings.Contains(said, "Withdrew 3 tokens") {
		t.Errorf("exit code %d: %s", code, said)
	}
}

func TestARevocationOfAFileThatCannotBeReadHasNoEffect(t *testing.T) {
	code, said := standIn(t, home.Signer, func(*control.Server) {})("revoke", "--yes", "--json", "--csv", t.TempDir())
	if code != 2 || !strings.Contains(strings.Join(strings.Fields(said), ""), `"effect":"none"`) {
		t.Errorf("exit code %d: %s", code, said)
	}
}

func TestAPermitsDepotsAreComposed(t *testing.T) {
	terms := control.Permit{Label: "mdm", Scopes: []string{control.ScopeTokens}, Depots: []string{"Malmo\u0308"}, PerDay: 1, RevocationsPerDay: 1, TokenLifetime: time.Hour}
	if err := checkPermitTerms(new(cobra.Command), &terms); err != nil || terms.Depots[0] != "Malm\u00f6" {
		t.Errorf("it has %+q, with the error %v", terms.Depots, err)
	}
}
