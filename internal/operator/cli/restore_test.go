package cli

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
)

func TestNoPassphraseMakesRestoreReplaceSoundKeys(t *testing.T) {
	for _, old := range []string{"", "old"} {
		s := newShelf(t, old)
		s.check(s.backUp())
		s.check(s.dir.EncryptSignerKeys(home.SignerKeys{Signing: s.net.Signers[0].Signing, Sealing: s.net.Signers[0].Sealing}, "new"))
		if old == "" {
			s.check(os.Remove(s.dir.Path("keys.sum"))) // as earlier releases leave it
		}
		before := s.snapshot()
		if _, err := s.restoreWith(s.dir, "old"); !errors.Is(err, home.ErrWrongPassphrase) || !maps.Equal(before, s.snapshot()) {
			t.Errorf("a backup under %q, with a passphrase that is not the directory's: %v", old, err)
		}
		if _, err := s.restoreWith(s.dir, "new"); err != nil || s.snapshot()[s.dir.KeysPath()] != before[s.dir.KeysPath()] {
			t.Errorf("a backup under %q, with the directory's passphrase: %v", old, err)
		}
	}
}

func TestADirectoryWithoutKeysTakesNoOtherSignersBackup(t *testing.T) {
	s := newShelf(t, "")
	s.check(s.backUp())
	s.dir = home.Dir(t.TempDir())
	trusttest.Must(s.dir.NewSigner("two", false, home.SignerKeys{Signing: s.net.Signers[1].Signing, Sealing: s.net.Signers[1].Sealing}, ""))
	s.check(os.Remove(s.dir.KeysPath()))
	if before := s.snapshot(); s.restore(s.dir) == nil || !maps.Equal(before, s.snapshot()) {
		t.Error("it was restored over another signer")
	}
}

func TestAStoreWhoseVolumeIsLostIsRestored(t *testing.T) {
	s := newShelf(t, "")
	s.check(errors.Join(s.backUp(), os.RemoveAll(s.dir.Data()), os.Symlink(filepath.Join(t.TempDir(), "lost"), s.dir.Data())))
	s.check(errors.Join(s.restore(s.dir), os.Remove(s.file)))
	if result := trusttest.Must(s.app.backup(s.dir, s.file, false, "")); result.Height != s.net.State.Height() {
		t.Errorf("the store has height %d", result.Height)
	}
}

func TestFilesBehindALinkAreThoseOfTheFoldersOwner(t *testing.T) {
	s, elsewhere, owner := newShelf(t, ""), filepath.Join(t.TempDir(), "disk"), os.Geteuid()
	if owner == 0 {
		owner = 1234
	}
	s.check(errors.Join(s.backUp(), os.Rename(s.dir.Data(), elsewhere), os.Chown(elsewhere, owner, -1), os.Symlink(elsewhere, s.dir.Data())))
	s.check(s.restore(s.dir))
	for _, entry := range trusttest.Must(os.ReadDir(elsewhere)) {
		if got := trusttest.Must(entry.Info()).Sys().(*syscall.Stat_t).Uid; int(got) != owner {
			t.Errorf("%s is user %d's", entry.Name(), got)
		}
	}
}

func TestABackupIsRestoredFromAPipe(t *testing.T) {
	s := newShelf(t, "")
	s.check(s.backUp())
	whole := trusttest.Must(os.ReadFile(s.file))
	for _, size := range []int{len(whole), len(whole) - 1, 100} {
		s.file = filepath.Join(t.TempDir(), "pipe")
		s.check(syscall.Mkfifo(s.file, 0o600))
		go os.WriteFile(s.file, whole[:size], 0o600) //nolint:errcheck // the reader shows what came of it
		if result, err := s.restoreWith(home.Dir(t.TempDir()), ""); (err == nil && result.Height == s.net.State.Height()) != (size == len(whole)) {
			t.Errorf("%d bytes of %d: height %d, %v", size, len(whole), result.Height, err)
		}
	}
}

func TestASignalEndsTheWaitForASilentPipe(t *testing.T) {
	ctx, signal := context.WithCancel(t.Context())
	pipe, done := filepath.Join(t.TempDir(), "pipe"), make(chan error)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() {
		_, err := (&app{ctx: ctx}).openBackup(pipe)
		done <- err
	}()
	defer trusttest.Must(os.OpenFile(pipe, os.O_WRONLY, 0)).Close()
	if signal(); !errors.Is(<-done, context.Canceled) {
		t.Error("it ended for another reason")
	}
}

func TestBackupPassesNoStoreThatHasLostItsLastWrites(t *testing.T) {
	s := newShelf(t, "")
	db := trusttest.Must(kv.Open(s.dir.Data()))
	var batch kv.Batch
	batch.Delete([]byte("no row"))
	s.check(errors.Join(db.Write(&batch), db.Close()))
	undo := s.harm(slices.Max(trusttest.Must(filepath.Glob(s.dir.Path("data/*.log")))), func(data []byte) []byte { data[25] ^= 1; return data })
	if s.backUp() == nil {
		t.Fatal("it passed a damaged write-ahead log")
	}
	undo()
	later := s.net.State.Height() + 1
	if s.check(s.dir.SavePast(home.Past{Height: later})); s.backUp() == nil {
		t.Fatal("it passed a store that ends below what the signer has held")
	}
	s.check(errors.Join(s.dir.SavePast(home.Past{Height: later, Restored: true}), s.backUp()))
}
