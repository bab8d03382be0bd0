package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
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
