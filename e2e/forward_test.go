package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// A shop is a network with a kiosk that forwards ports to servers.
type shop struct {
	t       *testing.T
	network *localnet.Network
	kiosk   *localnet.Node
}

const firstForward = 8000

func newShop(t *testing.T) *shop {
	t.Parallel()
	return &shop{t: t, network: harness.Network(t, 1, 1)}
}

func (s *shop) run(node *localnet.Node, args ...string) string {
	s.t.Helper()
	return string(harness.Must(node.Run(harness.Context(s.t), "", args...))(s.t))
}

func (s *shop) join(node *localnet.Node, name string, flags ...string) (address string) {
	ctx := harness.Context(s.t)
	harness.Must(0, node.Start(flags...))(s.t)
	harness.Must(0, node.AwaitUp(ctx))(s.t)
	harness.Must(node.Run(ctx, harness.Must(s.network.Token(ctx))(s.t), "join", "--name", name))(s.t)
	harness.Must(0, harness.Settle(ctx, s.network))(s.t)
	return harness.Must(node.Client().Status(ctx))(s.t).Agent.Machine.MeshIP.String()
}

// server joins a machine whose port 80 says a four-letter word, and then echoes.
func (s *shop) server(name, word string) (node *localnet.Node, address string) {
	listener := harness.Must(net.Listen("tcp", "127.0.0.1:0"))(s.t)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func(conn net.Conn) {
				defer conn.Close()
				_, _ = io.Copy(conn, io.MultiReader(strings.NewReader(word), conn))
			}(conn)
		}
	}()
	node = s.network.NewNode(home.Agent, word)
	return node, s.join(node, name, "--expose", "80="+listener.Addr().String())
}

func (s *shop) openKiosk(targets ...string) {
	s.kiosk = s.network.NewNode(home.Agent, "kiosk")
	var flags []string
	for i, target := range targets {
		flags = append(flags, "--forward", fmt.Sprintf("%s=%s:80", s.kiosk.At(uint16(firstForward+i)), target))
	}
	s.join(s.kiosk, "kiosk", flags...)
	edgetest.Eventually(s.t, "the forwards are bound", func() bool { return len(s.bindings()) == len(targets) })
}

func (s *shop) bindings() []string {
	return harness.Must(filepath.Glob(s.kiosk.Dir.Path("forward-*.json")))(s.t)
}

func (s *shop) restartKiosk() {
	s.kiosk.Kill()
	harness.Must(0, s.kiosk.Start())(s.t)
	harness.Must(0, s.kiosk.AwaitReady(harness.Context(s.t)))(s.t)
}

func (s *shop) revoke(name string) { s.run(s.network.Signers[0], "revoke", "--yes", name) }

// call returns the connection to a forwarded port, and the word or the error that came first.
func (s *shop) call(forward int) (net.Conn, string, error) {
	conn, err := net.Dial("tcp", s.kiosk.At(uint16(firstForward+forward)))
	if err != nil {
		return nil, "", err
	}
	s.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(harness.Patience))
	word := make([]byte, 4)
	n, err := io.ReadFull(conn, word)
	return conn, string(word[:n]), err
}

func (s *shop) reaches(forward int, want string) net.Conn {
	s.t.Helper()
	conn, word, err := s.call(forward)
	if word != want {
		s.t.Fatalf("forward %d reached %q, not %q: %v", forward, word, want, err)
	}
	return conn
}

func (s *shop) refuses(forward int, alarm string) {
	s.t.Helper()
	if _, word, err := s.call(forward); word != "" || !errors.Is(err, syscall.ECONNRESET) {
		s.t.Fatalf("forward %d reached %q: %v", forward, word, err)
	}
	if alarms := strings.Join(s.alarms(), "\n"); !strings.Contains(alarms, alarm) {
		s.t.Fatalf("no alarm says %q:\n%s", alarm, alarms)
	}
}

func (s *shop) alarms() []string {
	return harness.Must(s.kiosk.Client().Status(harness.Context(s.t)))(s.t).Alarms
}

func TestAForwardKeepsToItsMachineWhenNamesAndAddressesAreReused(t *testing.T) {
	s := newShop(t)
	for bits := 11; bits <= 30; bits++ { // leaves three addresses, so that they wrap
		s.run(s.network.Signers[0], "policy", "set", "--yes", "--reserve", netip.PrefixFrom(trust.HostAddress(1<<(32-bits)), bits).String())
	}
	_, web := s.server("web", "real")
	off, db := s.server("db", "dark")
	off.Kill() // the kiosk never meets it
	s.openKiosk("WEB", web, "db", db)
	s.reaches(0, "real")
	s.reaches(1, "real")

	s.revoke("web")
	s.revoke("db")
	_, first := s.server("db", "fake")
	_, second := s.server("web", "sham")
	if first != web || second != db {
		t.Fatalf("the addresses %s and %s were not reused: %s and %s", web, db, first, second)
	}
	for range 2 {
		s.refuses(0, `"WEB" are refused, because it was set up for "web"`)
		s.refuses(1, `and that is now "db"`)
		s.refuses(2, `--rebind "db"`)
		s.refuses(3, `"web" is not known to be the machine that it was set up for`)
		s.restartKiosk()
	}

	s.run(s.kiosk, "agent", "configure", "--rebind", "web")
	if _, err := s.kiosk.Run(harness.Context(t), "", "agent", "configure", "--rebind", "wed"); err == nil {
		t.Error("a name that no forward has was rebound")
	}
	harness.Must(0, os.WriteFile(s.kiosk.Dir.Path("forward-db.json"), []byte("{"), 0o600))(t)
	s.restartKiosk()
	s.reaches(0, "sham")
	s.refuses(1, "--rebind")
	s.refuses(2, `--rebind "db"`)
}

func TestARelayedConnectionSurvivesRotationsAndIsResetByEveryCut(t *testing.T) {
	for name, cut := range map[string]func(s *shop, web *localnet.Node){
		"the peer is revoked":     func(s *shop, web *localnet.Node) { web.Kill(); s.revoke("web") },
		"this machine is revoked": func(s *shop, web *localnet.Node) { web.Kill(); s.revoke("kiosk") },
		"the peer's agent stops":  func(s *shop, web *localnet.Node) { s.run(web, "stop") },
		"this agent is killed":    func(s *shop, _ *localnet.Node) { s.kiosk.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t)
			web, _ := s.server("web", "real")
			s.openKiosk("web")
			conn := s.reaches(0, "real")
			for _, node := range []*localnet.Node{web, s.kiosk} {
				s.run(node, "rotate")
				harness.Must(0, harness.Settle(harness.Context(t), s.network))(t)
				harness.Must(conn.Write([]byte("x")))(t)
				harness.Must(conn.Read(make([]byte, 1)))(t)
			}
			cut(s, web)
			_ = conn.SetDeadline(time.Now().Add(edgetest.Patience)) // less than unanswered probes take
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatalf("the connection ended with %v", err)
			}
		})
	}
}
