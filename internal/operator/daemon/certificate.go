package daemon

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"meshlock/internal/operator/control"
)

// renewalCheck is how often the file of an operator's certificate is read again. No caller waits for that disk.
const renewalCheck = 5 * time.Second

// A servedCertificate is the API's.
type servedCertificate struct {
	atomic.Pointer[tls.Certificate]
}

// follow serves what a file holds from now on. One that cannot be read, as in the middle of a renewal, leaves the last in use.
func (c *servedCertificate) follow(ctx context.Context, file string, log *slog.Logger) {
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(renewalCheck):
		}
		renewed, err := tls.LoadX509KeyPair(file, file)
		if err == nil {
			c.Store(&renewed)
		} else if !failing {
			log.Warn("cannot read the API's certificate again, so the last one stays in use", "error", err)
		}
		failing = err != nil
	}
}

func (c *servedCertificate) report(status *control.Status) {
	if status.APICertificateEnds = c.Load().Leaf.NotAfter; time.Now().After(status.APICertificateEnds) {
		status.Alarms = append(status.Alarms, "certificate: the API's certificate expired at "+status.APICertificateEnds.UTC().Format(time.RFC3339)+"; renew its file")
	}
}
