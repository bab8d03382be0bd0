package e2e

import (
	"os"
	"testing"

	"meshlock/e2e/harness"
)

func TestAnAgentThatStaysRootFollowsNoLinkThatTheDirectorysOwnerPlants(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	s, roots := newShop(t), t.TempDir()
	s.openKiosk()
	const stranger = 54321
	harness.Must(0, os.Chown(string(s.kiosk.Dir), stranger, stranger))(t)
	s.restartKiosk()
	harness.Must(0, os.Rename(s.kiosk.Dir.Data(), s.kiosk.Dir.Path("moved")))(t)
	harness.Must(0, os.Symlink(roots, s.kiosk.Dir.Data()))(t)
	_, err := s.kiosk.Run(harness.Context(t), "", "rotate")
	if written := harness.Must(os.ReadDir(roots))(t); err != nil || len(written) > 0 {
		t.Fatalf("the agent wrote %v into a folder of root's: %v", written, err)
	}
	if data, err := s.kiosk.Dir.MakeData(); err == nil {
		t.Errorf("its next start would use %s", data)
	}
	harness.Must(0, os.Chown(roots, stranger, stranger))(t)
	harness.Must(s.kiosk.Dir.MakeData())(t) // the owner may keep the data on another volume
}
