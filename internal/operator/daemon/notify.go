package daemon

import (
	"log/slog"
	"net"
	"os"
)

// notifyReady tells systemd, if it started this process, that commands can now
// be used. `systemctl start` returns only then.
func notifyReady(log *slog.Logger) {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return
	}
	conn, err := net.Dial("unixgram", socket)
	if err == nil {
		defer conn.Close()
		_, err = conn.Write([]byte("READY=1"))
	}
	if err != nil {
		log.Warn("cannot tell systemd that the service is ready", "error", err)
	}
}
