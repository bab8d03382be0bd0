package service

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestABatchHasTheEffectOfItsLeastAdvancedMachine(t *testing.T) {
	for states, want := range map[[2]string]control.Effect{
		{control.StateRevoked, control.StateBlocked}: control.EffectSigned,
		{control.StateBlocked, control.StateRevoked}: control.EffectSigned,
		{control.StateLeft, control.StateRevoked}:    control.EffectSealed,
		{control.StateRevoked, control.StateTrusted}: "",
	} {
		machines := []control.Machine{{Identity: trust.PublicKey{1}, State: states[0]}, {Identity: trust.PublicKey{2}, State: states[1]}}
		server := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler))
		control.Handle(server, control.RevokeRoute, func(context.Context, []trust.Target) (control.Receipt, error) {
			return control.Receipt{}, control.Errorf(control.Unavailable, "no answer in time")
		})
		control.Handle(server, control.LookUpRoute, func(_ context.Context, q control.LookUp) (found []control.Resolution, _ error) {
			known := map[string]*control.Machine{machines[0].Identity.String(): &machines[0], machines[1].Identity.String(): &machines[1]}
			for _, text := range q.Texts {
				found = append(found, control.Resolution{Machine: known[text]})
			}
			return found, nil
		})
		_, err := Service{Node: server.Local(), Timeout: time.Minute}.RevokeFound(t.Context(), machines, control.Motive{})
		if err == nil || control.AsError(err).Effect != want {
			t.Errorf("%v: it ended with %#v, want the effect %q", states, err, want)
		}
	}
}
