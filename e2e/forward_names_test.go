package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"meshlock/internal/edge/edgetest"
)

func TestAForwardBindsToARememberedNameWhileItsMachineIsOff(t *testing.T) {
	s := newShop(t)
	db, _ := s.server("db", "real")
	s.openKiosk()
	s.run(s.kiosk, "ping", "--count", "1", "db")
	db.Kill()
	s.run(s.kiosk, "agent", "configure", "--forward", s.kiosk.At(firstForward)+"=db:80")
	edgetest.Eventually(t, "the name is stored", func() bool {
		stored, _ := os.ReadFile(filepath.Join(s.kiosk.Dir.Data(), "names"))
		return len(stored) > 0
	})
	s.restartKiosk()
	edgetest.Eventually(t, "the forward is bound", func() bool { return len(s.bindings()) == 1 })

	s.revoke("db")
	s.server("db", "fake")
	s.refuses(0, `it was set up for "db"`)
}
