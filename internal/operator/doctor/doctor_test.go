package doctor

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// examine returns the failures by check. A process answers with the status, if there is one.
func examine(t *testing.T, dir home.Dir, status *control.Status) map[string]Finding {
	t.Helper()
	if status != nil {
		server := control.NewServer(status.Role, slog.New(slog.DiscardHandler))
		control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) { return *status, nil })
		must(t, server.Listen(string(dir)))
		defer server.Close()
	}
	failures := map[string]Finding{}
	for _, f := range trusttest.Must(Examine(t.Context(), dir, time.Minute)) {
		if f.Level == Failure {
			failures[f.Check] = f
		}
	}
	return failures
}

func newSigner(t *testing.T, cold bool) home.Dir {
	dir, keys := home.Dir(t.TempDir()), trusttest.New(1, 1).Signers[0]
	must(t, os.Chmod(string(dir), 0o700))
	trusttest.Must(dir.NewSigner("one", cold, home.SignerKeys{Signing: keys.Signing, Sealing: keys.Sealing}, ""))
	return dir
}

func TestAFileThatStopsTheNextStartIsAFailure(t *testing.T) {
	ours, other := trusttest.New(1, 1).Genesis, trusttest.New(2, 2).Genesis
	for _, c := range []struct{ role, check, file, content string }{
		{"signer", "", "permits.json", "[]"},
		{"signer", "permits", "permits.json", `[{"key`},
		{"signer", "settings", "config.json", `{"role": "signer", "metrics": "9100"}`},
		{"signer", "settings", "config.json", `{"role": "signer", "listen": "7413"}`},
		{"signer", "settings", "config.json", `{"role": "agent"}`},
		{"signer", "genesis", "genesis", string(home.EncodeGenesis(other))},
		{"signer", "genesis", "genesis", "cut"},
		{"agent", "", "config.json", `{"role": "agent", "metrics": "127.0.0.1:9100"}`},
		{"agent", "settings", "config.json", `{"role": "agent", "metrics": "9100"}`},
		{"agent", "settings", "config.json", `{"role": "agent", "forward": ["8080"]}`},
	} {
		dir := newSigner(t, false)
		must(t, dir.Pin(ours))
		must(t, os.WriteFile(dir.Path(c.file), []byte(c.content), 0o600))
		got := examine(t, dir, &control.Status{Role: c.role, Ready: true, Network: ours.Header.Hash(), Authority: &control.Authority{}})
		if c.check == "" && len(got) > 0 || c.check != "" && !strings.Contains(got[c.check].Detail, c.file) {
			t.Errorf("%s of the %s holds %.50q: %+v", c.file, c.role, c.content, got)
		}
	}
}

func TestOnlyASignerThatIsNotColdOrHasHeldALogIsToldToStart(t *testing.T) {
	for _, cold := range []bool{true, false} {
		for _, past := range []home.Past{{}, {Height: 1, Restored: true}, {Height: 7}} {
			dir := newSigner(t, cold)
			must(t, dir.SavePast(past))
			got := examine(t, dir, nil)
			if off := cold && past.Height != 7; off && len(got) > 0 || !off && !strings.HasPrefix(got["process"].Next, "start it") {
				t.Errorf("cold %v, past %+v: %+v", cold, past, got)
			}
		}
	}
}

func TestOnlyAReplicaThatSignersWouldReachCallsTheQuorumLost(t *testing.T) {
	dir, keys := home.Dir(t.TempDir()), trusttest.New(1, 1).Signers[0]
	card := trusttest.Must(dir.NewReplica(keys.Sealing, "127.0.0.1:7410", home.Config{Role: home.Replica}))
	self, others := []control.Replica{{Key: card.Key}}, []control.Replica{{Key: keys.Signing.Public()}}
	for _, c := range []struct {
		log, override []control.Replica
		leader        string
		heard         []string
		judges        bool
	}{
		{self, nil, "r1", nil, true}, {self, nil, "", []string{"one"}, true}, {others, self, "r1", nil, true},
		{others, nil, "r1", nil, false}, {self, others, "r1", nil, false}, {self, nil, "", nil, false},
	} {
		e := &exam{dir: dir}
		e.checkStatus(&control.Status{Coordinators: c.override, Replica: &control.ReplicaStatus{LeaderAddress: c.leader, Signers: c.heard},
			Authority: &control.Authority{Votes: 4, Quorum: 3, Replicas: c.log}})
		if slices.ContainsFunc(e.findings, func(f Finding) bool { return f.Check == "quorum" && f.Level == Failure }) != c.judges {
			t.Errorf("%+v: %+v", c, e.findings)
		}
	}
}
