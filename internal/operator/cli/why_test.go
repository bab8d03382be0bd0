package cli

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestOnlyMachinesThatRefuseEachOtherAreCalledRefused(t *testing.T) {
	server, dir := control.NewServer(string(home.Replica), slog.New(slog.DiscardHandler)), t.TempDir()
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Replica), Ready: true, Height: 7, Authority: &control.Authority{}, LockOff: true}, nil
	})
	control.Handle(server, control.ResolveRoute, func(_ context.Context, texts []string) (found []control.Resolution, _ error) {
		known := map[string]*control.Machine{"web": {State: control.StateTrusted}, "suspect": {State: control.StateCutOff}, "thief": {State: control.StateBlocked}}
		for _, text := range texts {
			found = append(found, control.Resolution{Machine: known[text]})
		}
		return found, nil
	})
	control.Handle(server, control.EventsRoute, func(context.Context, control.EventQuery) (control.Events, error) { return control.Events{}, nil })
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	for line, want := range map[string]int{"why web suspect --poll=false": 0, "show suspect": 0, "why web thief": 3, "why wbe thief": 4, "log --machine wbe": 4} {
		var out bytes.Buffer
		code := Main(t.Context(), append(strings.Fields(line), "--local", "--dir", dir), nil, &out, &out)
		if code != want || strings.Contains(out.String(), "is refused") != (want == 3) {
			t.Errorf("%s: exit code %d: %s", line, code, &out)
		}
	}
}
