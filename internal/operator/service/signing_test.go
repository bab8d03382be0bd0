package service

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestEveryBatchIsApprovedThoughTheFirstCannotBeSealed(t *testing.T) {
	var proposed atomic.Int32
	server := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler))
	control.Handle(server, control.ProposeRoute, func(context.Context, control.Draft) (control.Review, error) {
		proposed.Add(1)
		return control.Review{Proposal: "approved"}, nil
	})
	control.Handle(server, control.SubmitRoute, func(context.Context, string) (control.Receipt, error) {
		return control.Receipt{}, control.Errorf(control.Unavailable, "no quorum")
	})
	r := &run{service: Service{Node: server.Local(), Timeout: time.Minute}}
	r.result.Machines = make([]control.Machine, 2*trust.MaxItems+1)
	err := r.actTogether(t.Context())
	if !control.Is(err, control.Unavailable) || proposed.Load() != 3 {
		t.Errorf("it approved %d of 3 proposals, and ended with %v", proposed.Load(), err)
	}
}
