package doctor

import (
	"os"
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
)

func TestKeysAreNotCalledEncryptedBesideAPlainCopy(t *testing.T) {
	dir := newSigner(t, false)
	plain := trusttest.Must(os.ReadFile(dir.KeysPath()))
	must(t, dir.EncryptSignerKeys(trusttest.Must(dir.SignerKeys("")), "secret"))
	keys := func() Finding {
		e := &exam{dir: dir}
		e.checkKeys()
		return e.findings[0]
	}
	for _, name := range []string{"keys.json", "keys.json-before-20270101"} {
		must(t, os.WriteFile(dir.Path(name), plain, 0o600))
		if got := keys(); got.Level != Warning || !strings.Contains(got.Detail, dir.Path(name)) {
			t.Errorf("beside %s: %+v", name, got)
		}
		must(t, os.Remove(dir.Path(name)))
	}
	if got := keys(); got.Level != OK {
		t.Errorf("with no copy: %+v", got)
	}
}
