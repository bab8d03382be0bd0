package e2e

import (
	"os"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
)

// waitingKiosk starts an agent that has not joined, and returns the flags of a forward to db.
func (s *shop) waitingKiosk() []string {
	s.server("db", "real")
	s.kiosk = s.network.NewNode(home.Agent, "kiosk")
	harness.Must(0, s.kiosk.Start())(s.t)
	harness.Must(0, s.kiosk.AwaitUp(harness.Context(s.t)))(s.t)
	return []string{"--forward", s.kiosk.At(firstForward) + "=db:80"}
}

func (s *shop) joinKiosk(flags []string) error {
	ctx := harness.Context(s.t)
	_, err := s.kiosk.Run(ctx, harness.Must(s.network.Token(ctx))(s.t), append([]string{"join", "--name", "kiosk"}, flags...)...)
	return err
}

func TestAJoinGoesBySettingsThatWereSavedSinceTheAgentStarted(t *testing.T) {
	s := newShop(t)
	flags := s.waitingKiosk()
	s.run(s.kiosk, append([]string{"agent", "configure"}, flags...)...)
	harness.Must(0, s.joinKiosk(flags))(t)
	s.reaches(0, "real")
}

func TestAJoinThatCannotSaveItsSettingsStoresNoToken(t *testing.T) {
	s := newShop(t)
	flags := s.waitingKiosk()
	harness.Must(0, os.MkdirAll(s.kiosk.Dir.Path("config.json.new/in the way"), 0o700))(t)
	failure := s.joinKiosk(flags)
	if stored := harness.Must(os.ReadDir(s.kiosk.Dir.Data()))(t); failure == nil || len(stored) > 0 {
		t.Errorf("the join stored %v: %v", stored, failure)
	}
}
