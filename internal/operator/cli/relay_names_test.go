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
	answer(server, control.ConfirmRoute, control.Confirmation{Height: 0})
	answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Ready: true,
		Authority: &control.Authority{Relays: []control.Relay{{Identity: old.Identity, Admitted: old.Admitted}}}})
	control.Handle(server, control.ResolveRoute, func(_ context.Context, texts []string) (found []control.Resolution, _ error) {
		meanings := map[string]control.Resolution{"hub": {Machine: &rebuilt, Predecessor: &old}, old.Identity.String(): {Machine: &old}}
		for _, text := range texts {
			found = append(found, meanings[text])
		}
		return found, nil
	})
	control.Handle(server, control.PreviewRoute, func(_ context.Context, d control.Draft) (control.Review, error) {
		return control.Review{}, control.Errorf(control.Refused, "asked to add %s", d.Edit.SetRelays[0].Machine.Identity)
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	for verb, want := range map[string]string{"add": "asked to add " + rebuilt.Identity.String(), "remove": "meshlock relay remove --yes " + old.Identity.String()} {
		var out strings.Builder
		code := Main(t.Context(), []string{"relay", verb, "hub", "--yes", "--dir", dir}, nil, &out, &out)
		if code != 3 || !strings.Contains(out.String(), want) {
			t.Errorf("%s: exit code %d: %s", verb, code, &out)
		}
	}
}
