package daemon

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"meshlock/internal/edge/home"
	"meshlock/internal/role/signer"
)

// No time passes in this test, as if the signer were killed within its pause.
func TestEachNewEpochIsRememberedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{Options: &Options{Dir: home.Dir(t.TempDir()), Log: slog.New(slog.DiscardHandler)}}
		m.recall()
		defer m.keepUntil(func() {})()
		for height := range uint64(12) {
			epoch := uint32(height / 3)
			m.remember(signer.Past{Height: height + 1, Epoch: epoch})
			if synctest.Wait(); m.Dir.Past().Epoch != epoch {
				t.Fatalf("in epoch %d, a signer that lost its store would dial the replicas of epoch %d", epoch, m.Dir.Past().Epoch)
			}
		}
	})
}
