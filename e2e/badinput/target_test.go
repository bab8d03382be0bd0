// Package badinput gives the shipped binary oversized, truncated, slow and flooding
// input on each of its listeners, and damaged copies of each of its files.
package badinput

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/drive"
	"meshlock/e2e/short"
	"meshlock/e2e/turn"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const (
	// promised is P2's limit, and so the only time that these tests allow a revocation.
	promised = 60 * time.Second
	// maxMemory caps the peak resident memory of any process.
	maxMemory = 768 << 20

	permitPort, metricsPort, socksPort, wireGuardPort = 7413, 9100, 1080, 7412
)

func TestMain(m *testing.M) {
	if os.Getenv(flooderVariable) != "" {
		if err := runFlooder(); err != nil {
			panic(err)
		}
		return
	}
	short.None(m)
	turn.TakeAll() // for the floods
	os.Exit(harness.Main(m))
}

// A target is a network with every listener open.
type target struct {
	*localnet.Network
	signer, machine *localnet.Node
	// stranger is the address that bad input comes from.
	stranger netip.Addr
	pids     map[*localnet.Node]int
	victims  int
}

func newTarget(t *testing.T) *target {
	ctx, n := harness.Context(t), harness.Network(t, 3, 1)
	w := &target{Network: n, signer: n.Signers[0], pids: map[*localnet.Node]int{}}
	w.signer.Kill()
	must(t, w.signer.Start("--permit-listen", w.signer.At(permitPort), "--metrics", w.signer.At(metricsPort)))
	must(t, w.signer.AwaitReady(ctx))
	w.machine = n.NewNode(home.Agent, "kept")
	harness.Must(w.machine.Join(ctx, harness.Must(n.Token(ctx))(t), "--socks", w.machine.At(socksPort)))(t)
	for _, node := range n.Nodes() {
		w.pids[node] = harness.Must(node.Client().Status(ctx))(t).PID
	}
	w.stranger = n.NewNode(home.Agent, "stranger").IP
	return w
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// dashboard starts one, and returns its host:port.
func (w *target) dashboard(t *testing.T) string {
	cmd := exec.CommandContext(t.Context(), w.Binary, "dashboard", "--dir", string(w.signer.Dir))
	out := harness.Must(cmd.StdoutPipe())(t)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it was killed
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if found := regexp.MustCompile(`http://\S+`).FindString(lines.Text()); found != "" {
			return harness.Must(url.Parse(found))(t).Host
		}
	}
	t.Fatal("the dashboard printed no address")
	return ""
}

// stillWorks joins a machine, revokes it, and waits until the kept one enforces that.
func (w *target) stillWorks(t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), promised)
	defer cancel()
	w.victims++
	began, name := time.Now(), fmt.Sprint("victim", w.victims)
	victim := harness.Must(harness.Join(ctx, w.Network, w.signer, name, "default"))(t)
	victim.Kill()
	joined := time.Now()
	revoked := harness.Must(localnet.Ask[struct{ Receipt control.Receipt }](ctx, w.signer, "revoke", name, "--yes"))(t)
	must(t, w.machine.AwaitHeight(ctx, revoked.Receipt.Height))
	t.Logf("joined in %v; revoked and enforced in %v", joined.Sub(began).Round(time.Millisecond), time.Since(joined).Round(time.Millisecond))
}

// unharmed checks that no node has restarted or outgrown the cap.
func (w *target) unharmed(t *testing.T) {
	t.Helper()
	highest := 0
	for node, pid := range w.pids {
		if s := harness.Must(node.Client().Status(harness.Context(t)))(t); s.PID != pid || s.Restarts > 0 {
			t.Errorf("%s has restarted", node.Name)
		}
		peak := peakMemory(t, pid)
		if highest = max(highest, peak); peak > maxMemory {
			t.Errorf("%s grew to %d MiB", node.Name, peak>>20)
		}
		if size := harness.Must(os.Stat(node.LogPath()))(t).Size(); size > 1<<20 {
			t.Errorf("%s logged %d KiB", node.Name, size>>10)
		}
	}
	t.Logf("the largest process peaked at %d MiB", highest>>20)
}

func peakMemory(t *testing.T, pid int) int {
	status := harness.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)
	return harness.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))(t) << 10
}

func (w *target) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if network == "tcp" {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(w.stranger, 0))
	}
	return dialer.DialContext(ctx, network, address)
}

// link opens a TLS link with a new key, as anyone may.
func (w *target) link(ctx context.Context, address string) (net.Conn, error) {
	raw, err := w.dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return drive.Stranger(ctx, raw)
}
