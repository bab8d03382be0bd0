package cli

import (
	"log/slog"
	"strings"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAListOfTokensThatMayBeIncompleteSaysSo(t *testing.T) {
	for _, c := range []struct {
		authority control.Authority
		lost      int
		line      string
		want      int
	}{
		{control.Authority{Rules: 1}, 0, "token list", 5},
		{control.Authority{Rules: trust.RulesRecords}, 1, "token list", 0},
		{control.Authority{Rules: trust.RulesRecords}, 1, "token list --all", 3},
		{control.Authority{Rules: trust.RulesRecords}, 0, "token list --all", 0},
	} {
		server, dir := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler)), t.TempDir()
		answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Ready: true, Authority: &c.authority})
		answer(server, control.TokenListRoute, []control.Token{{Label: "live", State: control.TokenValid, Uses: 1}, {State: control.TokenExpired, Uses: 1}})
		answer(server, control.LostAdmissionsRoute, control.LostAdmissions{Forgotten: c.lost})
		if err := server.Listen(dir); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(server.Close)
		var out strings.Builder
		code := Main(t.Context(), append(strings.Fields(c.line), "--local", "--dir", dir), nil, &out, &out)
		if code != c.want || !strings.Contains(out.String(), "live") {
			t.Errorf("%+v: exit code %d: %s", c, code, &out)
		}
	}
}

func TestAnUnknownMachineCountsForTheRowThatItsBindingNames(t *testing.T) {
	k := trust.StandIn(0, roster.Entry{Binding: roster.Binding{Host: 1, Name: trust.NameHashOf("till")}}, 9)
	if nameHashOf(&control.Machine{Name: k.Name, Identity: k.Identity}) != trust.NameHashOf("Till") {
		t.Errorf("%s is not taken for till", k.Name)
	}
}
