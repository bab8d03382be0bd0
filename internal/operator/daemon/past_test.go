package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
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

func TestAStoreThatAnOlderReleaseLastRanCountsAsRestored(t *testing.T) {
	run := func(dir home.Dir) {
		db, err := kv.Open(dir.Data())
		if err != nil {
			t.Fatal(err)
		}
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
	}
	restored := func(dir home.Dir) bool {
		return (&memory{Options: &Options{Dir: dir, Log: slog.New(slog.DiscardHandler)}}).recall().Restored
	}
	dir := home.Dir(t.TempDir())
	if restored(dir) {
		t.Error("a new signer counts as restored")
	}
	if run(dir); restored(dir) {
		t.Error("this release's store counts as restored")
	}
	mark := filepath.Join(dir.Data(), "synced")
	if err := os.Truncate(mark, 0); err != nil || restored(dir) {
		t.Errorf("a power cut that emptied the mark counts as a restore: %v", err)
	}
	if err := os.Remove(mark); err != nil || !restored(dir) {
		t.Errorf("a store without the mark does not count as restored: %v", err)
	}
	if run(dir); !restored(dir) {
		t.Error("a start that ended before any vote has forgotten it")
	}
}
