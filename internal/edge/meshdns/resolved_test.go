package meshdns

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/godbus/dbus/v5"

	"meshlock/internal/core/trust/trusttest"
)

// privateBus starts a bus that stands in for the system's.
func privateBus(t *testing.T) *dbus.Conn {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("needs dbus-daemon")
	}
	daemon := exec.CommandContext(t.Context(), "dbus-daemon", "--session", "--nofork", "--print-address", "--address=unix:path="+filepath.Join(t.TempDir(), "bus"))
	printed := trusttest.Must(daemon.StdoutPipe())
	trusttest.Must(0, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	address := strings.TrimSpace(trusttest.Must(bufio.NewReader(printed).ReadString('\n')))
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", address)
	return trusttest.Must(dbus.Connect(address, dbus.WithContext(t.Context())))
}

// A mockResolved notes the settings that it is given.
type mockResolved struct {
	mu       sync.Mutex
	settings []string
}

func setter[T any](m *mockResolved, name string) func(int32, T) *dbus.Error {
	return func(link int32, value T) *dbus.Error {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.settings = append(m.settings, fmt.Sprintf("%d %s %v", link, name, value))
		return nil
	}
}

func (m *mockResolved) property(_, name string) (dbus.Variant, *dbus.Error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if name == "Domains" {
		return dbus.MakeVariant([]linkDomain{{Domain, true}}), nil
	}
	return dbus.MakeVariant(make([]linkServer, min(1, len(m.settings)))), nil
}

func (m *mockResolved) forget() (settings []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	settings, m.settings = m.settings, nil
	return settings
}

func TestResolvedGetsOnlyTheDomain(t *testing.T) {
	bus, m := privateBus(t), new(mockResolved)
	if err := Register(t.Context(), "lo"); !errors.Is(err, ErrNoResolved) {
		t.Fatalf("without systemd-resolved: %v", err)
	}
	trusttest.Must(0, bus.ExportMethodTable(map[string]any{
		"GetLink":             func(int32) (dbus.ObjectPath, *dbus.Error) { return "/link", nil },
		"SetLinkDomains":      setter[[]linkDomain](m, "domains"),
		"SetLinkDefaultRoute": setter[bool](m, "default"),
		"SetLinkDNSSEC":       setter[string](m, "dnssec"),
		"SetLinkDNSOverTLS":   setter[string](m, "tls"),
		"SetLinkDNS":          setter[[]linkServer](m, "servers"),
	}, resolvedPath, resolvedName+".Manager"))
	trusttest.Must(0, bus.ExportMethodTable(map[string]any{"Get": m.property}, "/link", "org.freedesktop.DBus.Properties"))
	trusttest.Must(bus.RequestName(resolvedName, 0))
	want := []string{"1 domains [{mesh.internal true}]", "1 default false", "1 dnssec no", "1 tls no", "1 servers [{2 [100 64 0 0]}]"}
	for _, when := range []string{"at first", "once it has forgotten"} {
		for range 2 {
			trusttest.Must(0, Register(t.Context(), "lo"))
		}
		if got := m.forget(); !slices.Equal(got, want) {
			t.Errorf("%s, two looks set %q, want %q", when, got, want)
		}
	}
}
