package daemon

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
)

func TestARoleThatHasGoneBackAnswersNoCallerThatConfirmedALaterHead(t *testing.T) {
	var height atomic.Uint64
	s := &supervisor[*atomic.Uint64]{height: (*atomic.Uint64).Load}
	var err error
	if s.current, err = begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() {}, func(*host.Host) (*atomic.Uint64, error) { return &height, nil }); err != nil {
		t.Fatal(err)
	}
	defer s.current.host.Stop()
	server, dir, read := control.NewServer("signer", slog.New(slog.DiscardHandler)), t.TempDir(), control.Route[control.None, uint64]{Path: "/read"}
	control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
		return control.Confirmation{Height: 9}, nil
	})
	handle(server, s, read, func(role *atomic.Uint64, _ control.None) (uint64, error) { return role.Load(), nil })
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for _, client := range []*control.Client{control.Dial(dir), server.Local()} {
		answersAt := func(head uint64) bool {
			height.Store(head)
			_, err := read.Call(t.Context(), client, control.None{})
			return err == nil
		}
		if !answersAt(8) {
			t.Error("a caller that has confirmed nothing is refused")
		}
		if _, err := client.Confirm(t.Context(), time.Minute); err != nil || answersAt(8) || !answersAt(9) {
			t.Errorf("after height 9 was confirmed (%v), it answers at 8: %v, and at 9: %v", err, answersAt(8), answersAt(9))
		}
	}
}
