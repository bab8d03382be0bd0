package home

import (
	"errors"
	"os"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

var someKeys = SignerKeys{trust.NewKey(trust.Hash{1}), trust.NewKey(trust.Hash{2})}

func TestOpeningTheKeysFinishesAnInterruptedEncryption(t *testing.T) {
	d := Dir(t.TempDir())
	trusttest.Must(d.NewSigner("one", false, someKeys, "secret"))
	for plain, kept := range map[seeds]bool{someKeys.seeds(): false, {Signing: trust.Hash{3}, Sealing: trust.Hash{4}}: true} {
		if err := d.writeJSON(plainKeysFile, plain); err != nil {
			t.Fatal(err)
		}
		trusttest.Must(d.SignerKeys("secret"))
		if exists(d.Path(plainKeysFile)) != kept {
			t.Errorf("a plain file of other keys: %t, and it was kept: %t", kept, !kept)
		}
	}
}

func TestSoundSettingsOutlastTheRestoreOfMissingKeys(t *testing.T) {
	d, backup := Dir(t.TempDir()), Dir(t.TempDir())
	for _, each := range []Dir{d, backup} {
		trusttest.Must(each.NewSigner("one", false, someKeys, ""))
	}
	if err := errors.Join(d.SaveConfig(Config{Role: Signer, Metrics: "127.0.0.1:9100"}), os.Remove(d.KeysPath())); err != nil {
		t.Fatal(err)
	}
	if a := trusttest.Must(d.PlanAdoption(backup, "")); !a.Keys || len(a.Displaced()) > 0 {
		t.Errorf("it takes the keys: %t, and replaces %v", a.Keys, a.Displaced())
	}
}
