package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A shelf is a stopped signer with a few blocks, and a place for its backup.
type shelf struct {
	*testing.T
	app  *app
	net  *trusttest.Network
	dir  home.Dir
	file string
}

func newShelf(t *testing.T, passphrase string) *shelf {
	s := &shelf{T: t, net: trusttest.New(1, 2), dir: home.Dir(filepath.Join(t.TempDir(), "signer")), file: filepath.Join(t.TempDir(), "backup")}
	s.app = &app{ctx: t.Context(), timeout: time.Minute, yes: true}
	for range 3 {
		s.net.Enrol(0, "york", 40)
	}
	trusttest.Must(s.dir.NewSigner("one", false, home.SignerKeys{Signing: s.net.Signers[0].Signing, Sealing: s.net.Signers[0].Sealing}, passphrase))
	s.check(s.dir.Pin(s.net.Genesis))
	db := trusttest.Must(kv.Open(s.dir.Data()))
	l := trusttest.Must(ledger.Open(db, s.net.Genesis, s.net.Verifier))
	next, applied, err := l.State().Replay(s.net.Verifier, s.net.Blocks)
	s.check(errors.Join(err, l.Append(next, applied), db.Close()))
	s.check(trusttest.Must(kv.Open(s.dir.Data())).Close()) // moves the rows into a table
	return s
}

func (s *shelf) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shelf) backUp() error {
	_, err := s.app.backup(s.dir, s.file, true, "")
	return err
}

func (s *shelf) restore(into home.Dir) error {
	_, err := s.restoreWith(into, "")
	return err
}

func (s *shelf) restoreWith(into home.Dir, passphrase string) (backupResult, error) {
	file, err := s.app.openBackup(s.file)
	if err != nil {
		return backupResult{}, err
	}
	defer file.Close()
	return s.app.restore(into, file, false, passphrase)
}

func (s *shelf) snapshot() map[string]string {
	files := map[string]string{}
	s.check(filepath.WalkDir(string(s.dir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(trusttest.Must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

var harms = map[string]func([]byte) []byte{
	"emptied": func([]byte) []byte { return nil },
	"cut":     func(data []byte) []byte { return data[:len(data)-9] },
	"zeroed":  func(data []byte) []byte { return make([]byte, len(data)) },
}

// redigit changes a character near the end into another that is as well-formed.
func redigit(data []byte) []byte {
	at := len(data) - 12
	if data[at] == '1' {
		data[at] = '2'
	} else {
		data[at] = '1'
	}
	return data
}

func (s *shelf) harm(path string, harm func([]byte) []byte) (undo func()) {
	sound := trusttest.Must(os.ReadFile(path))
	s.check(os.WriteFile(path, harm([]byte(string(sound))), 0o600))
	return func() { s.check(os.WriteFile(path, sound, 0o600)) }
}

func TestNeitherCommandPassesADamagedFile(t *testing.T) {
	for _, passphrase := range []string{"", "correct horse"} {
		s := newShelf(t, passphrase)
		table := trusttest.Must(filepath.Glob(s.dir.Path("data/*.sst")))[0]
		for _, path := range []string{s.dir.KeysPath(), s.dir.CardPath(), s.dir.Path("config.json"), s.dir.Path("genesis"), table} {
			all := maps.Clone(harms)
			if all["changed"] = redigit; path == table {
				all["changed"] = func(data []byte) []byte { data[len(data)/3] ^= 1; return data }
			} else if strings.HasSuffix(path, "config.json") {
				delete(all, "changed")
			}
			for how, harm := range all {
				undo := s.harm(path, harm)
				if s.backUp() == nil || len(trusttest.Must(os.ReadDir(filepath.Dir(s.file)))) > 0 {
					t.Fatalf("backup passed %s, %s", path, how)
				}
				s.check(s.dir.Archive(s.file, s.dir, trusttest.Must(kv.Files(s.dir.Data())), true))
				fresh := home.Dir(filepath.Join(t.TempDir(), "fresh"))
				if err := s.restore(fresh); !control.Is(err, control.Invalid) {
					t.Errorf("restore of %s, %s: %v", path, how, err)
				} else if _, err := os.Stat(string(fresh)); err == nil {
					t.Error("a refused restore left its directory")
				}
				s.check(os.Remove(s.file))
				undo()
			}
		}
		before := s.snapshot()
		s.check(errors.Join(s.backUp(), s.restore(home.Dir(t.TempDir()))))
		if !maps.Equal(before, s.snapshot()) {
			t.Error("a backup changed the directory")
		}
	}
}

func TestRestoreMendsEachFileAndErasesNone(t *testing.T) {
	for _, passphrase := range []string{"", "correct horse"} {
		s := newShelf(t, passphrase)
		s.check(s.backUp())
		for _, path := range []string{s.dir.KeysPath(), s.dir.CardPath(), s.dir.Path("config.json"), s.dir.Path("genesis")} {
			sound := s.snapshot()[path]
			for how, harm := range map[string]func([]byte) []byte{"lost": nil, "zeroed": harms["zeroed"], "changed": redigit} {
				if harm == nil {
					s.check(os.Remove(path))
				} else {
					s.harm(path, harm)
				}
				before := s.snapshot()
				time.Sleep(2 * time.Millisecond) // what is moved aside is named by the time
				s.check(s.restore(s.dir))
				after, kept := s.snapshot(), harm == nil
				for name, content := range after {
					kept = kept || strings.HasPrefix(name, path+"-before-") && content == before[path]
				}
				if after[path] != sound || !kept {
					t.Errorf("%s, %s: mended %t, kept aside %t", path, how, after[path] == sound, kept)
				}
			}
		}
	}
}

func TestRestoreTakesNoOtherSignersKeysForDamaged(t *testing.T) {
	s := newShelf(t, "")
	s.check(s.backUp())
	s.dir = home.Dir(t.TempDir())
	trusttest.Must(s.dir.NewSigner("two", false, home.SignerKeys{Signing: s.net.Signers[1].Signing, Sealing: s.net.Signers[1].Sealing}, ""))
	for range 2 {
		if before := s.snapshot(); s.restore(s.dir) == nil || !maps.Equal(before, s.snapshot()) {
			t.Error("it was restored over another signer")
		}
		os.Remove(s.dir.CardPath())
	}
}

func TestARestoredDirectoryIsNeverANewNetworks(t *testing.T) {
	s := newShelf(t, "")
	s.check(errors.Join(s.backUp(), s.dir.SavePast(home.Past{Height: 77}), s.restore(s.dir)))
	if past := s.dir.Past(); past.Height != 77 || !past.Restored {
		t.Errorf("over a later store: %+v", past)
	}
	// A cold signer has keys and nothing else.
	s.check(errors.Join(os.RemoveAll(s.dir.Data()), os.Remove(s.dir.Path("genesis")), os.Remove(s.file), s.backUp()))
	fresh := home.Dir(t.TempDir())
	if s.check(s.restore(fresh)); fresh.Past().Height == 0 || !fresh.Past().Restored || !fresh.HasKeys() {
		t.Errorf("on a new host: %+v", fresh.Past())
	}
}

func TestAStoreThatIsALinkIsRestoredWhereItLies(t *testing.T) {
	s, elsewhere := newShelf(t, ""), filepath.Join(t.TempDir(), "disk")
	s.check(errors.Join(s.backUp(), os.Rename(s.dir.Data(), elsewhere), os.Symlink(elsewhere, s.dir.Data())))
	result, err := s.restoreWith(s.dir, "")
	s.check(errors.Join(err, os.Remove(s.file), s.backUp()))
	if target, _ := os.Readlink(s.dir.Data()); target != elsewhere || len(trusttest.Must(kv.Files(result.Aside))) == 0 {
		t.Errorf("the store is now at %q, and the old one in %s", target, result.Aside)
	}
}

func TestASnapshotIsSweptOnlyOnceNobodyHoldsIt(t *testing.T) {
	s := newShelf(t, "")
	name := trusttest.Must(s.dir.NewScratch()).Release()
	held := trusttest.Must(s.dir.HoldScratch(name))
	trusttest.Must(s.dir.Lock())() // as a node that starts does
	trusttest.Must(os.Stat(string(held.Dir)))
	held.Release()
	trusttest.Must(s.dir.NewScratch()).Remove()
	if _, err := s.dir.HoldScratch(name); !errors.Is(err, home.ErrSwept) {
		t.Errorf("an abandoned snapshot outlasts the next: %v", err)
	}
}

func TestABackupHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	s := newShelf(t, "")
	pipe, done := s.dir.Path("data/pipe"), make(chan error)
	s.check(syscall.Mkfifo(pipe, 0o600))
	s.check(os.WriteFile(filepath.Join(filepath.Dir(s.file), ".backup.partial-1"), []byte("of a killed run"), 0o600))
	go func() { done <- s.dir.Archive(s.file, s.dir, []string{"pipe", "missing"}, true) }()
	writer := trusttest.Must(os.OpenFile(pipe, os.O_WRONLY, 0)) // returns once the archive is under way
	if _, err := os.Stat(s.file); err == nil {
		t.Error("half a backup has the name")
	}
	if writer.Close(); <-done == nil || len(trusttest.Must(os.ReadDir(filepath.Dir(s.file)))) > 0 {
		t.Error("a failed backup left a file")
	}
}

func TestABackupNamesItsRoleAndIsNotBlamedForTheDisk(t *testing.T) {
	s := newShelf(t, "")
	s.dir = home.Dir(t.TempDir())
	trusttest.Must(s.dir.NewReplica(trust.GenerateKey(rand.Reader), "127.0.0.1:1", home.Config{}))
	s.check(s.backUp())
	file := trusttest.Must(home.OpenBackup(s.file))
	defer file.Close()
	if file.Card.Role != home.Replica {
		t.Error("a replica's backup is taken for a signer's")
	}
	s.dir = home.Dir(s.file) // no folder can be made there
	if err := blameBackup(s.dir.Unpack(file), ""); control.Is(err, control.Invalid) || strings.Contains(fmt.Sprint(err), "not a whole") {
		t.Errorf("a fault of the disk gives %v", err)
	}
}

func TestSettingsThatCannotStartAreNamedAndStillBackedUp(t *testing.T) {
	s := newShelf(t, "")
	for _, config := range []home.Config{{Role: home.Signer, Metrics: "9100"}, {Role: home.Signer, Listen: "127.0.0.1:99999"}} {
		s.check(s.dir.SaveConfig(config))
		var said strings.Builder
		s.app.errOut = &said
		if err := s.backUp(); err != nil || !strings.Contains(said.String(), s.dir.ConfigPath()) {
			t.Fatalf("a backup of %+v: %v, %q", config, err, &said)
		}
		s.check(s.restore(home.Dir(t.TempDir())))
		s.check(os.Remove(s.file))
	}
}

func TestAStoreThatGoesDuringItsBackupIsAFailureAndNoMistypedPath(t *testing.T) {
	s := newShelf(t, "")
	store, files := stillStore{Dir: s.dir}, trusttest.Must(kv.Files(s.dir.Data()))
	if err := store.blame(s.dir.Archive(s.file+"/none/backup", s.dir, files, false)); classified(err).Code != control.Invalid {
		t.Errorf("a mistyped path gave %+v", classified(err))
	}
	if err := store.blame(fmt.Errorf("its files are damaged: table 5: %w", os.ErrNotExist)); classified(err).Code != control.Failed {
		t.Errorf("a table that the library misses gave %+v", classified(err))
	}
	s.check(os.RemoveAll(s.dir.Data()))
	if err := store.blame(s.dir.Archive(s.file, s.dir, files, false)); classified(err).Code != control.Failed {
		t.Errorf("a lost store gave %+v", classified(err))
	}
	if left := trusttest.Must(os.ReadDir(filepath.Dir(s.file))); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestAReplicaIsNotBackedUpUntilItHasCaughtUpAfterALoss(t *testing.T) {
	s := newShelf(t, "")
	s.dir = home.Dir(filepath.Join(t.TempDir(), "replica"))
	trusttest.Must(s.dir.NewReplica(trust.NewKey([32]byte{1}), "192.0.2.1:7410", home.Config{}))
	s.check(s.dir.Pin(s.net.Genesis))
	for _, kept := range []bool{false, true} {
		db := trusttest.Must(kv.Open(s.dir.Data()))
		s.check(errors.Join(trusttest.Must(ledger.Open(db, s.net.Genesis, s.net.Verifier)).SetKept(kept), db.Close()))
		if _, err := s.app.backup(s.dir, s.file, false, ""); (err == nil) != kept || !kept && !strings.Contains(err.Error(), "yet to catch up") {
			t.Errorf("with the mark %v the backup gives %v", kept, err)
		}
	}
}
