package e2e

import (
	"strings"
	"testing"

	"meshlock/e2e/harness"
)

// A member chooses its own name, and the log lets that be another machine's DNS name.
func TestA5AForwardToADNSNameNeverLeadsToAMachineThatIsNamedAfterIt(t *testing.T) {
	s := newShop(t)
	s.server("db", "real")
	s.server("db.mesh.internal", "fake")
	s.openKiosk()
	_, err := s.kiosk.Run(harness.Context(t), "", "agent", "configure", "--forward", s.kiosk.At(firstForward)+"=DB.mesh.internal:80")
	if err == nil || !strings.Contains(err.Error(), "the machine's own name") {
		t.Errorf("the forward was not refused: %v", err)
	}
	s.run(s.kiosk, "agent", "configure", "--forward", s.kiosk.At(firstForward)+"=db:80")
	s.restartKiosk()
	s.reaches(0, "real")
}
