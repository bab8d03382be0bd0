package badinput

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// damages spoil a file in place.
var damages = map[string]func(path string, good []byte) error{
	"empty":     func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
	"truncated": func(path string, good []byte) error { return os.WriteFile(path, good[:len(good)/2], 0o600) },
	"noise": func(path string, good []byte) error {
		junk := slices.Clone(good)
		_, _ = io.ReadFull(noise(3), junk[len(junk)/4:]) // noise never ends
		return os.WriteFile(path, junk, 0o600)
	},
	// The file is sparse, so it takes no room.
	"oversized": func(path string, _ []byte) error { return os.Truncate(path, 2<<30) },
}

// eachDamage runs a test on each damaged form of a file, and puts the good one back.
func eachDamage(t *testing.T, name, path string, test func(*testing.T)) {
	good := harness.Must(os.ReadFile(path))(t)
	for how, damage := range damages {
		t.Run(name+" "+how, func(t *testing.T) {
			must(t, damage(path, good))
			defer func() { must(t, os.WriteFile(path, good, 0o600)) }()
			test(t)
		})
	}
}

// refuses expects a command to fail soon, in little memory, with a short message of its own.
func refuses(t *testing.T, dir string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, harness.Binary, append(args, "--yes")...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	said := string(out[:min(len(out), 2000)])
	if cmd.ProcessState.ExitCode() <= 0 || len(said) < len(out) || !strings.Contains(said, "meshlock: ") || strings.Contains(said, "goroutine ") {
		t.Errorf("it ended with %v, and said: %s", err, said)
	}
	if peak := cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10; peak > maxMemory {
		t.Errorf("it grew to %d MiB", peak>>20)
	}
	t.Log(strings.TrimSpace(said))
}

func TestEveryDamagedFileIsRefused(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 2)
	signer, in := n.Signers[0], func(name string) string { return filepath.Join(n.Dir, name) }
	on := func(args ...string) []string { return append(args, "--dir", string(signer.Dir)) }
	save := func(file string, args ...string) {
		must(t, os.WriteFile(in(file), harness.Must(n.Run(ctx, "", args...))(t), 0o600))
	}
	applicant := n.NewNode(home.Agent, "applicant")
	must(t, applicant.Start())
	must(t, applicant.AwaitUp(ctx))
	must(t, os.WriteFile(in("passphrase"), []byte("a long enough passphrase"), 0o600))
	save("token", on("token", "create")...)
	save("application", "apply", "--genesis", "genesis", "--name", "applicant", "--dir", "applicant")
	save("cold.card", "signer", "keygen", "--name", "cold", "--passphrase-file", "passphrase", "--dir", "cold")
	proposed, _ := localnet.Ask[control.Review](ctx, signer, "policy", "set", "--budget", "20", "--yes") // it needs approvals
	save("proposal", on("proposal", "export", proposed.ID)...)
	harness.Must(n.Run(ctx, "", on("export", "log")...))(t)
	harness.Must(n.Run(ctx, "", on("backup", "--with-keys", "backup")...))(t)
	signer.Kill()
	must(t, signer.Start("--permit-listen", signer.At(permitPort)))
	must(t, signer.AwaitReady(ctx))
	save("permit", on("permit", "create", "pipeline", "--depot", "x")...)
	before := harness.Must(signer.Client().Status(ctx))(t)
	secret := harness.Must(filepath.Glob(filepath.Join(n.Secrets(), "*")))(t)[0]
	n.Signers[1].Kill()
	n.Replicas[0].Kill()
	must(t, os.WriteFile(in("signer2/permits.json"), []byte(`[{"label": "as 0.8.0 kept it", "per_day": 100, "token_lifetime_ns": 86400000000000}]`), 0o600))

	for file, args := range map[string][]string{
		"token":                {"join", "--token-file", "token", "--dir", "applicant"},
		"genesis":              {"signer", "run", "--genesis", "genesis", "--dir", "signer2"},
		"cold.card":            on("signer", "add", "cold.card"),
		"application":          on("sign", "application"),
		"proposal":             on("proposal", "import", "proposal"),
		"permit":               {"token", "fetch", "--permit", "permit"},
		"log":                  {"audit", "log", "--network", before.Network.String()},
		"backup":               {"restore", "backup", "--dir", "restored"},
		"cold/keys.age":        {"signer", "run", "--genesis", "genesis", "--passphrase-file", "passphrase", "--dir", "cold"},
		"signer2/keys.json":    {"signer", "run", "--dir", "signer2"},
		"signer2/config.json":  {"signer", "run", "--dir", "signer2"},
		"signer2/genesis":      {"signer", "run", "--dir", "signer2"},
		"signer2/permits.json": {"signer", "run", "--dir", "signer2"},
		"replica1/keys.json":   {"replica", "run", "--dir", "replica1"},
	} {
		eachDamage(t, file, in(file), func(t *testing.T) { refuses(t, n.Dir, args...) })
	}
	eachDamage(t, "secret", secret, func(t *testing.T) { refuses(t, n.Dir, on("disable", "--secret-file", secret)...) })

	t.Run("keys that ask for 4 GiB", func(t *testing.T) {
		keys := harness.Must(os.ReadFile(in("cold/keys.age")))(t)
		must(t, os.WriteFile(in("cold/keys.age"), bytes.Replace(keys, []byte(" 18\n"), []byte(" 22\n"), 1), 0o600))
		refuses(t, n.Dir, "signer", "run", "--genesis", "genesis", "--passphrase-file", "passphrase", "--dir", "cold")
	})
	for name, size := range map[string]int64{"../escaped": 1, "data/bomb": 600 << 20} {
		t.Run("a backup that holds "+name, func(t *testing.T) {
			must(t, os.WriteFile(in("backup"), archiveOf(t, name, size), 0o600))
			refuses(t, n.Dir, "restore", "backup", "--dir", "restored")
		})
	}
	if left, _ := filepath.Glob(in("restored/[des]*")); len(left) > 0 {
		t.Errorf("refused backups left %v", left)
	}
	if after := harness.Must(signer.Client().Status(ctx))(t); after.Head != before.Head || after.LockOff || after.PID != before.PID {
		t.Errorf("the running signer changed: %+v", after)
	}
}

func archiveOf(t *testing.T, name string, size int64) []byte {
	var file bytes.Buffer
	packed := harness.Must(gzip.NewWriterLevel(&file, gzip.BestSpeed))(t)
	w := tar.NewWriter(packed)
	must(t, w.WriteHeader(&tar.Header{Name: name, Size: size}))
	harness.Must(io.CopyN(w, letters{}, size))(t)
	must(t, w.Close())
	must(t, packed.Close())
	return file.Bytes()
}

// Replicas keep the same store as signers. A node with a damaged store may mend it, or say what is wrong. It may not
// crash, hang, swell, or show a head that was never sealed.
func TestEveryDamagedStoreIsMendedOrReported(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 4)
	machine := harness.Must(harness.Join(ctx, n, n.Signers[0], "machine", "x"))(t)
	must(t, harness.Settle(ctx, n))
	head := harness.Must(machine.Client().Status(ctx))(t).Head
	for _, node := range []*localnet.Node{machine, n.Signers[3]} {
		node.Kill()
		must(t, node.Start()) // so that the store holds tables as well as a journal
		must(t, node.AwaitReady(ctx))
		node.Kill()
		good := node.Dir.Path("good")
		must(t, os.CopyFS(good, os.DirFS(node.Dir.Data())))
		for _, file := range harness.Must(os.ReadDir(good))(t) {
			if harness.Must(file.Info())(t).Size() == 0 {
				continue
			}
			eachDamage(t, node.Name+" "+file.Name(), filepath.Join(node.Dir.Data(), file.Name()), func(t *testing.T) {
				defer func() {
					node.Kill()
					must(t, os.RemoveAll(node.Dir.Data()))
					must(t, os.CopyFS(node.Dir.Data(), os.DirFS(good)))
				}()
				startsOrExplains(t, node, head.String())
			})
		}
	}
}

func startsOrExplains(t *testing.T, node *localnet.Node, head string) {
	ctx, cancel := context.WithTimeout(t.Context(), promised)
	defer cancel()
	must(t, os.Truncate(node.LogPath(), 0))
	must(t, node.Start())
	var last control.Status
	err := node.Await(ctx, "mended or reporting", func(s control.Status) bool {
		log, _ := os.ReadFile(node.LogPath()) // it exists
		last = s
		return s.Ready || s.Problem != "" && bytes.Contains(log, []byte(`"ERROR"`))
	})
	log := string(harness.Must(os.ReadFile(node.LogPath()))(t))
	switch {
	case strings.Contains(log, "goroutine "), err != nil && !strings.Contains(log, "meshlock: "):
		t.Fatalf("%v\n%.2000s", err, log)
	case err != nil:
		t.Logf("stopped: %.300s", log)
		return
	case last.Ready && last.Height > 0 && last.Head.String() != head:
		t.Errorf("it is ready at the head %s", last.Head)
	}
	if peak := peakMemory(t, last.PID); peak > maxMemory {
		t.Errorf("it grew to %d MiB", peak>>20)
	}
	t.Logf("ready=%t %s", last.Ready, last.Problem)
}
