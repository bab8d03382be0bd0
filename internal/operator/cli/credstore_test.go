package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/internal/operator/terminal"
)

func TestASignerThatIsRunByHandFindsItsServicesPassphrase(t *testing.T) {
	s, store := newShelf(t, "correct horse"), t.TempDir()
	s.app.in = strings.NewReader("")
	for passphrase, opens := range map[string]bool{"correct horse\n": true, "another signer's\n": false} {
		s.check(os.WriteFile(filepath.Join(store, passphraseCredential), []byte(passphrase), 0o600))
		if _, err := s.app.serviceKeys(s.dir, "", store); (err == nil) != opens || err != nil && !strings.Contains(err.Error(), "need a passphrase") {
			t.Errorf("with %q: %v", passphrase, err)
		}
	}
}

func TestANewPassphraseReplacesTheServicesOnlyIfThatIsTheOldOne(t *testing.T) {
	for had, want := range map[string]string{"correct horse\n": "battery staple\n", "another signer's\n": "another signer's\n"} {
		s, store := newShelf(t, "correct horse"), t.TempDir()
		s.app.in, s.app.out = strings.NewReader(""), &terminal.Sticky{W: io.Discard}
		stored, oldFile, newFile := filepath.Join(store, passphraseCredential), filepath.Join(store, "old"), filepath.Join(store, "new")
		for path, text := range map[string]string{stored: had, oldFile: "correct horse", newFile: "battery staple"} {
			s.check(os.WriteFile(path, []byte(text), 0o600))
		}
		s.check(s.app.changePassphrase(s.dir, oldFile, newFile, store))
		if got, err := os.ReadFile(stored); err != nil || string(got) != want {
			t.Errorf("the service had %q, and has %q: %v", had, got, err)
		}
	}
}
