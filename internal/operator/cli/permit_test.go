package cli

import (
	"strings"
	"sync/atomic"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAListOfPermitsBeforeTheSwitchIsNotCalledWhole(t *testing.T) {
	for want, authority := range map[int]control.Authority{5: {Rules: 1}, 0: {Rules: trust.RulesRecords}} {
		code, said := standIn(t, home.Signer, func(server *control.Server) {
			answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Ready: true, Authority: &authority})
			answer(server, control.PermitListRoute, control.Permits{Permits: []control.Permit{{Label: "imaging"}}})
		})("permit", "list", "--local")
		if code != want || !strings.Contains(said, "imaging") {
			t.Errorf("under version %d: exit code %d: %s", authority.Rules, code, said)
		}
	}
}

func TestAPermitsLabelEndsOnlyWhatWasMeantAndNamesTheRest(t *testing.T) {
	first := control.Permit{Key: trust.PublicKey{1}, Label: "imaging", Issuer: "alice", Own: true}
	second := control.Permit{Key: trust.PublicKey{2}, Label: "imaging", Issuer: "alice", Own: true}
	bobs := control.Permit{Key: trust.PublicKey{3}, Label: "imaging", Issuer: "bob"}
	for _, c := range []struct {
		name      string
		withdrawn []control.Permit
		code      int
		says      string
	}{
		{"imaging", nil, 0, "bob has a permit with that label too"},
		{"imaging", []control.Permit{first}, 0, "Withdrawn"},
		{short(second.Key), []control.Permit{first}, 0, "Withdrawn"},
	} {
		var asked *atomic.Pointer[control.Withdrawal]
		code, said := standIn(t, home.Signer, func(server *control.Server) {
			answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
			answer(server, control.PermitListRoute, control.Permits{Permits: []control.Permit{second, bobs}})
			answer(server, control.PermitsWithdrawnRoute, c.withdrawn)
			asked = takeWithdrawals(server)
		})("permit", "withdraw", "--yes", c.name)
		if code != c.code || (asked.Load() != nil) != (code == 0) || !strings.Contains(said, c.says) {
			t.Errorf("%s, with %d withdrawn: exit code %d: %s", c.name, len(c.withdrawn), code, said)
		}
	}
}

func TestALabelIsNotWithdrawnAlreadyWhileAnotherSignersPermitHasIt(t *testing.T) {
	old := control.Permit{Key: trust.PublicKey{1}, Label: "portal", Issuer: "alice", Own: true}
	moved := control.Permit{Key: trust.PublicKey{2}, Label: "portal", Issuer: "bob"}
	for name, want := range map[string]int{"portal": 4, short(old.Key): 0} {
		code, said := standIn(t, home.Signer, func(server *control.Server) {
			answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
			answer(server, control.PermitListRoute, control.Permits{Permits: []control.Permit{moved}})
			answer(server, control.PermitsWithdrawnRoute, []control.Permit{old})
			answer(server, control.SavedRoute, control.None{})
		})("permit", "withdraw", "--yes", name)
		if code != want {
			t.Errorf("%s: exit code %d: %s", name, code, said)
		}
	}
}
