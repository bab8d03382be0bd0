package e2e

import (
	"os"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/edgetest"
)

func TestAForwardByNameKeepsToItsMachineAfterARebootOnADiskThatTookNothing(t *testing.T) {
	s := newShop(t)
	s.server("db", "real")
	s.openKiosk()
	s.run(s.kiosk, "agent", "configure", "--forward", s.kiosk.At(firstForward)+"=db:80")
	// Neither the binding's own file nor the reserve can take it.
	harness.Must(0, os.MkdirAll(s.kiosk.Dir.Path("forward-db.json.new/in the way"), 0o700))(t)
	harness.Must(0, os.WriteFile(s.kiosk.Dir.Path("forwards-reserve"), nil, 0o600))(t)
	s.restartKiosk()
	s.refuses(0, "cannot be stored")

	harness.Must(0, os.Rename(s.kiosk.Dir.Path("forward-db.json.new"), s.kiosk.Dir.Path("aside")))(t)
	edgetest.Eventually(t, "the forward works on the mended disk", func() bool {
		_, word, _ := s.call(0)
		return word == "real"
	})
	s.revoke("db")
	s.server("db", "fake")
	s.kiosk.Kill()
	harness.Must(0, harness.Reboot(s.kiosk))(t)
	s.restartKiosk()
	s.refuses(0, "--rebind")
}
