package e2e

import (
	"syscall"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
)

// systemd takes death by SIGHUP for a clean end, and would not start the role again.
func TestNoRoleEndsAtAHangUp(t *testing.T) {
	s := newShop(t)
	s.openKiosk()
	for _, node := range []*localnet.Node{s.network.Replicas[0], s.network.Signers[0], s.kiosk} {
		harness.Must(0, syscall.Kill(harness.Must(node.Client().Status(harness.Context(t)))(t).PID, syscall.SIGHUP))(t)
	}
	s.run(s.kiosk, "rotate")
}
