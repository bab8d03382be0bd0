package cli

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
)

func TestNoSumMakesRestoreReplaceSoundKeys(t *testing.T) {
	s := newShelf(t, "old")
	s.check(s.backUp())
	sum, keys := s.dir.Path("keys.sum"), s.dir.KeysPath()
	undo := s.harm(sum, redigit)
	if result, err := s.restoreWith(s.dir, ""); err != nil || result.Keys {
		t.Errorf("with the backup's keys and a damaged sum: keys taken %t, %v", result.Keys, err)
	}
	s.check(s.dir.EncryptSignerKeys(home.SignerKeys{Signing: s.net.Signers[0].Signing, Sealing: s.net.Signers[0].Sealing}, "new"))
	for name, spoil := range map[string]func(){"damaged": func() { s.harm(sum, redigit) }, "stale": undo} {
		spoil()
		before := s.snapshot()
		for _, passphrase := range []string{"", "old"} {
			if _, err := s.restoreWith(s.dir, passphrase); err == nil || !maps.Equal(before, s.snapshot()) {
				t.Fatalf("with a %s sum and the passphrase %q: %v", name, passphrase, err)
			}
		}
		time.Sleep(2 * time.Millisecond) // what is moved aside is named by the time
		if _, err := s.restoreWith(s.dir, "new"); err != nil || s.snapshot()[keys] != before[keys] {
			t.Errorf("with a %s sum and the right passphrase: %v", name, err)
		}
	}
}

func TestDamagedKeysWithNoSumAreFound(t *testing.T) {
	s, credentials := newShelf(t, "secret"), t.TempDir()
	s.check(errors.Join(s.backUp(), os.Remove(s.dir.Path("keys.sum")), os.WriteFile(filepath.Join(credentials, passphraseCredential), []byte("secret"), 0o600)))
	sound := s.snapshot()[s.dir.KeysPath()]
	if s.harm(s.dir.KeysPath(), redigit); s.app.sumKeys(s.dir, credentials) == nil {
		t.Error("backup passes them, though the service has their passphrase")
	}
	if s.check(s.restore(s.dir)); s.snapshot()[s.dir.KeysPath()] != sound {
		t.Error("restore keeps them, though the backup has the same file undamaged")
	}
	s.check(errors.Join(os.Remove(s.dir.Path("keys.sum")), s.app.sumKeys(s.dir, t.TempDir()), s.app.sumKeys(s.dir, credentials)))
	s.check(s.dir.CheckKeys(trusttest.Must(s.dir.Card()), ""))
}

func TestBackupPassesNoNodeWhoseStoreIsMissing(t *testing.T) {
	replica := newShelf(t, "")
	replica.dir = home.Dir(t.TempDir())
	trusttest.Must(replica.dir.NewReplica(replica.net.Replicas[0], "127.0.0.1:7410", home.Config{}))
	replica.check(errors.Join(replica.backUp(), os.Remove(replica.file), replica.dir.Pin(replica.net.Genesis)))
	if replica.backUp() == nil {
		t.Error("it passed a replica that has run")
	}
	for past, passes := range map[*home.Past]bool{
		{Height: 3}: false, {Height: 3, Restored: true, Replicas: make([]trust.Coordinator, 1)}: false, {Height: 1, Restored: true}: true,
	} {
		s := newShelf(t, "")
		s.check(errors.Join(s.dir.SavePast(*past), os.RemoveAll(s.dir.Data())))
		if err := s.backUp(); (err == nil) != passes {
			t.Errorf("a signer with the past %+v: %v", *past, err)
		}
	}
}
