package cli

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// These tests change the user of the whole process, so they must not run in parallel with any other.

const serviceUser = 1234

// newServiceShelf is a shelf whose directory is the service's, beside a folder that only root may use.
// The files in the directory are still root's, as after a set-up.
func newServiceShelf(t *testing.T) (s *shelf, private string) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	s, private = newShelf(t, ""), filepath.Join(t.TempDir(), "private")
	parent := filepath.Dir(string(s.dir))
	s.check(errors.Join(os.Mkdir(private, 0o700), os.Chmod(parent, 0o755), os.Chmod(filepath.Dir(parent), 0o755), os.Chown(string(s.dir), serviceUser, 0)))
	return s, private
}

func userOf(path string) uint32 { return trusttest.Must(os.Lstat(path)).Sys().(*syscall.Stat_t).Uid }

func (s *shelf) wantEmpty(folder string) {
	s.Helper()
	if entries := trusttest.Must(os.ReadDir(folder)); len(entries) > 0 {
		s.Errorf("root wrote %v in %s", entries, folder)
	}
}

func TestRootsBackupIsRootsAndItsRestoreLeavesTheServicesFiles(t *testing.T) {
	s, private := newServiceShelf(t)
	s.file = filepath.Join(private, "backup")
	s.check(errors.Join(s.backUp(), os.Remove(s.dir.KeysPath()), s.restore(s.dir)))
	if userOf(s.file) != 0 || os.Geteuid() != 0 {
		t.Errorf("the backup is user %d's, and the process acts as %d", userOf(s.file), os.Geteuid())
	}
	s.check(filepath.WalkDir(string(s.dir), func(path string, _ fs.DirEntry, err error) error {
		if userOf(path) != serviceUser {
			t.Errorf("%s is user %d's", path, userOf(path))
		}
		return err
	}))
}

// The backup comes through a pipe, which holds the restore up while its scratch folder is replaced.
func TestALinkInPlaceOfTheScratchFolderDoesNotRedirectRootsRestore(t *testing.T) {
	s, private := newServiceShelf(t)
	victim := filepath.Join(private, "data")
	s.check(os.Mkdir(victim, 0o700))
	filler := make([]byte, 1<<20)
	rand.Read(filler)
	s.check(os.WriteFile(s.dir.Path("data/filler"), filler, 0o600))
	s.check(s.dir.Archive(s.file, s.dir, []string{"filler", "synced"}, true))
	whole := trusttest.Must(os.ReadFile(s.file))
	s.check(errors.Join(os.Remove(s.file), syscall.Mkfifo(s.file, 0o600)))
	pipe := trusttest.Must(os.OpenFile(s.file, os.O_RDWR, 0))
	restored := make(chan error, 1)
	go func() { restored <- s.restore(s.dir) }()
	trusttest.Must(pipe.Write(whole[:len(whole)/2]))
	var begun []string
	for deadline := time.Now().Add(time.Minute); len(begun) == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		begun = trusttest.Must(filepath.Glob(s.dir.Path("scratch-*/data/filler")))
	}
	scratch := filepath.Dir(filepath.Dir(begun[0]))
	s.check(errors.Join(os.Rename(scratch, s.dir.Path("moved")), os.Symlink(private, scratch)))
	go func() {
		_, _ = pipe.Write(whole[len(whole)/2:]) // the restore may stop reading
		pipe.Close()
	}()
	if err := <-restored; !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the restore gives %v", err)
	}
	pipe.Close()
	s.wantEmpty(victim)
}

func TestRootFollowsNoLinkOfTheServicesToWhatThatUserCannotUse(t *testing.T) {
	s, private := newServiceShelf(t)
	s.check(s.backUp())
	s.check(errors.Join(os.Rename(s.dir.Data(), s.dir.Path("moved")), os.Symlink(private, s.dir.Data())))
	if err := s.restore(s.dir); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("with a link for the store, the restore gives %v", err)
	}
	s.check(errors.Join(os.Remove(s.dir.Data()), os.Rename(s.dir.Path("moved"), s.dir.Data()), os.Remove(s.file)))

	s.check(errors.Join(os.Remove(s.dir.LockPath()), os.Symlink(filepath.Join(private, "lock"), s.dir.LockPath())))
	if s.backUp() == nil {
		t.Error("the backup takes a link for the lock")
	}
	s.check(errors.Join(os.Remove(s.dir.LockPath()), os.Symlink(filepath.Join(private, "log"), s.dir.Path(agentLog))))
	if _, err := startAgent(s.dir); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("with a link for the agent's log, its start gives %v", err)
	}
	s.wantEmpty(private)

	keys := filepath.Join(private, "keys")
	s.check(errors.Join(os.Rename(s.dir.KeysPath(), keys), os.Chown(keys, 0, 0), os.Symlink(keys, s.dir.KeysPath())))
	if err := s.backUp(); !errors.Is(err, fs.ErrPermission) || userOf(keys) != 0 {
		t.Errorf("with a link for the keys, the backup gives %v, and they are user %d's", err, userOf(keys))
	}
}

func TestBackupPassesNoKeysThatItCouldNotCheck(t *testing.T) {
	s := newShelf(t, "secret")
	s.check(os.Remove(s.dir.Path("keys.sum")))
	if err := s.backUp(); !control.Is(err, control.Invalid) {
		t.Errorf("the backup gives %v", err)
	}
	s.wantEmpty(filepath.Dir(s.file))

	s.check(s.dir.Archive(s.file, s.dir, nil, true)) // as 0.8.0 made it
	if result, err := s.restoreWith(home.Dir(t.TempDir()), ""); err != nil || !result.Keys || !result.KeysUnchecked {
		t.Errorf("the restore of such a backup gives %+v, %v", result, err)
	}
	s.check(os.Remove(s.file))
	trusttest.Must(s.app.backup(s.dir, s.file, true, "secret"))
	s.check(errors.Join(os.Remove(s.file), s.backUp()))
}
