package cli

import (
	"net/netip"
	"strings"
	"testing"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAClosureThatLeavesAMachineInDoubtNamesIt(t *testing.T) {
	code, said := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
		answer(server, control.FirstClosureRoute, control.Closing{})
		answer(server, control.MachinesRoute, nil)
		answer(server, control.UnsureRoute, control.Machines{{MeshIP: netip.MustParseAddr("100.64.0.3")}})
		takeWithdrawals(server)
	})("depot", "close", "--yes", "york")
	if code != 3 || !strings.Contains(said, "100.64.0.3") {
		t.Errorf("exit code %d: %s", code, said)
	}
}
