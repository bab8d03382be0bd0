package worker

import (
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// serveGauges serves the runtime's metrics for as long as the process lives.
func serveGauges(address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: promhttp.Handler(), ReadTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return nil
}
