package doctor

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestTheReplicasCheckedAreThoseThatTheProcessUses(t *testing.T) {
	for want, said := range map[string][]control.Replica{"flag": {{Address: "flag"}}, "log": {}, "settings": nil} {
		e := &exam{dir: home.Dir(t.TempDir()), config: home.Config{Coordinators: []home.Coordinator{{Address: "settings"}}}}
		server := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler))
		control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
			return control.Status{Coordinators: said, Authority: &control.Authority{Replicas: []control.Replica{{Address: "log"}}}}, nil
		})
		if err := server.Listen(string(e.dir)); err != nil {
			t.Fatal(err)
		}
		e.checkProcess(t.Context())
		server.Close()
		if got, _ := e.replicas(); len(got) != 1 || got[0].Address != want {
			t.Errorf("it checks %v, want those of the %s", got, want)
		}
	}
}

func TestARuinedKeyFileOrCardIsAFailure(t *testing.T) {
	keys := trusttest.New(1, 1).Signers[0]
	for _, passphrase := range []string{"", "correct horse"} {
		dir := home.Dir(t.TempDir())
		trusttest.Must(dir.NewSigner("one", false, home.SignerKeys{Signing: keys.Signing, Sealing: keys.Sealing}, passphrase))
		for _, path := range []string{dir.KeysPath(), dir.CardPath()} {
			sound := trusttest.Must(os.ReadFile(path))
			flipped := slices.Clone(sound)
			flipped[len(flipped)-12] ^= 1
			for _, content := range [][]byte{nil, flipped, sound} {
				if err := os.WriteFile(path, content, 0o600); err != nil {
					t.Fatal(err)
				}
				e := &exam{dir: dir, config: home.Config{Role: home.Signer}}
				e.checkKeys()
				if slices.ContainsFunc(e.findings, func(f Finding) bool { return f.Check == "keys" && f.Level == Failure }) == slices.Equal(content, sound) {
					t.Errorf("%s with %d bytes: %+v", path, len(content), e.findings)
				}
			}
		}
	}
}
