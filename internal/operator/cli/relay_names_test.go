package cli

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestARelayCommandForARebuiltMachineGivesTheCommandThatWasMeant(t *testing.T) {
	old := control.Machine{Name: "hub", Identity: trust.PublicKey{1}, Admitted: 1, State: control.StateRevoked}
	rebuilt := control.Machine{Name: "hub", Identity: trust.PublicKey{2}, Admitted: 3, State: control.StateTrusted}
	server, dir := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler)), t.TempDir()
	answer(server, control.ConfirmRoute, control.Confirmation{Height: new(uint64(0))})
	answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Ready: true,
		Authority: &control.Authority{Relays: []control.Relay{{Identity: old.Identity, Admitted: old.Admitted}}}})
	control.Handle(server, control.ResolveRoute, func(_ context.Context, texts []string) (found []control.Resolution, _ error) {
		meanings := map[string]control.Resolution{"hub": {Machine: &rebuilt, Predecessor: &old}, old.Identity.String(): {Machine: &old}}
		for _, text := range texts {
			found = append(found, meanings[text])
		}
		return found, nil
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	for verb, meant := range map[string]control.Machine{"add": rebuilt, "remove": old} {
		var out strings.Builder
		code := Main(t.Context(), []string{"relay", verb, "hub", "--yes", "--dir", dir}, nil, &out, &out)
		if code != 3 || !strings.Contains(out.String(), "meshlock relay "+verb+" --yes "+meant.Identity.String()) {
			t.Errorf("%s: exit code %d: %s", verb, code, &out)
		}
	}
}
