package daemon

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/edge/disk"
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

func TestAnOlderReleasesStoreCountsAsRestoredIfItWasCopiedSinceItLastRan(t *testing.T) {
	runOlder := func(dir home.Dir) {
		db, err := kv.Open(dir.Data())
		if err != nil {
			t.Fatal(err)
		}
		var arrival kv.Batch // of a vouch, as 0.7.0 noted it
		arrival.Set([]byte("Sa\x00\x00\x00\x00\x00\x00\x00\x01"), binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli())))
		if err := errors.Join(db.Write(&arrival), db.Close(), os.Remove(filepath.Join(dir.Data(), "synced"))); err != nil {
			t.Fatal(err)
		}
	}
	restored := func(dir home.Dir) bool {
		return (&memory{Options: &Options{Dir: dir, Log: slog.New(slog.DiscardHandler)}}).recall().Restored
	}
	inPlace, copied, movedEarlier := home.Dir(t.TempDir()), home.Dir(t.TempDir()), home.Dir(t.TempDir())
	runOlder(copied) // its lock file stays
	runOlder(inPlace)
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	for _, to := range []home.Dir{copied, movedEarlier} {
		const putBack = `mkdir -p "$2" && find "$2" -type f ! -name LOCK -delete && cp -aT "$1" "$2"`
		if out, err := exec.CommandContext(t.Context(), "sh", "-c", putBack, "sh", inPlace.Data(), to.Data()).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	plain := home.Dir(t.TempDir())
	if err := os.CopyFS(plain.Data(), os.DirFS(inPlace.Data())); err != nil {
		t.Fatal(err)
	}
	if runOlder(movedEarlier); restored(inPlace) || restored(movedEarlier) {
		t.Error("an upgrade in place counts as a restore")
	}
	dated := disk.Birth(copied.Data()) != 0
	if restored(copied) != dated || restored(plain) != dated {
		t.Errorf("a copy with its dates counts as restored: %t; one without: %t", restored(copied), restored(plain))
	}
	if runOlder(copied); restored(copied) != dated {
		t.Error("a start that ended before any vote has forgotten the copy")
	}
}
