package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meshlock/e2e/harness"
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

// A binding that no disk took is lost at a reboot. A forward that gives the identity needs none.
func TestAForwardWithAnIdentityTakesNoOtherMachineAtItsFirstStart(t *testing.T) {
	s := newShop(t)
	s.openKiosk()
	var forwards []string
	for i, name := range []string{"web", "db"} {
		node, _ := s.server(name, []string{"real", "gone"}[i])
		identity := harness.Must(node.Client().Status(harness.Context(t)))(t).Agent.Machine.Identity
		forwards = append(forwards, "--forward", fmt.Sprintf("%s=%s@%s:80", s.kiosk.At(uint16(firstForward+i)), name, identity))
	}
	s.revoke("db")
	s.server("db", "fake")
	s.run(s.kiosk, append([]string{"agent", "configure"}, forwards...)...)
	s.restartKiosk()
	s.reaches(0, "real")
	s.refuses(1, "give --forward its identity")
	if stored := s.bindings(); len(stored) > 0 {
		t.Errorf("it stored %v", stored)
	}
}
