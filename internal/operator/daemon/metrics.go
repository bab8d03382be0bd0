package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/metrics"
)

// serveMetrics listens, if the settings say where, until stop is called.
func (s *supervisor[T]) serveMetrics() (stop func(), err error) {
	if s.Config.Metrics == "" {
		return func() {}, nil
	}
	listener, err := sockets.OS{}.Listen(s.Config.Metrics)
	if err != nil {
		return nil, fmt.Errorf("metrics: %w", err)
	}
	server := metrics.NewServer(func(ctx context.Context) (control.Status, error) {
		status, _ := s.status(ctx, control.None{})
		if _, err := s.living(); err != nil {
			return status, err
		}
		return status, ctx.Err()
	})
	server.ErrorLog = slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn)
	go func() { _ = server.Serve(listener) }() // it ends when it is closed
	s.Log.Info("serving metrics", "address", listener.Addr().String())
	return func() { server.Close() }, nil
}
