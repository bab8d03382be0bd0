package meshdns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/godbus/dbus/v5"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	resolvedName = "org.freedesktop.resolve1"
	resolvedPath = "/org/freedesktop/resolve1"
)

// ErrNoResolved reports a host whose interfaces no systemd-resolved manages.
var ErrNoResolved = errors.New("systemd-resolved is not running")

// These are structures of systemd-resolved's interface.
type (
	linkServer struct {
		Family  int32
		Address []byte
	}
	linkDomain struct {
		Name      string
		RouteOnly bool
	}
)

// Register has systemd-resolved send the Domain, and nothing else, to Address.
// It changes nothing if that is so already. The settings vanish with the interface, so a killed agent leaves nothing to undo.
func Register(ctx context.Context, device string) error {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return ErrNoResolved
	}
	defer bus.Close()
	if !sharesNetwork(bus) {
		return ErrNoResolved
	}
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	call := func(method string, values ...any) *dbus.Call {
		arguments := append([]any{int32(link.Attrs().Index)}, values...)
		return bus.Object(resolvedName, resolvedPath).Call(resolvedName+".Manager."+method, dbus.FlagNoAutoStart, arguments...)
	}
	var path dbus.ObjectPath
	if err := call("GetLink").Store(&path); err != nil {
		return err
	}
	var servers []linkServer
	var domains []linkDomain
	held, wanted := bus.Object(resolvedName, path), []linkDomain{{Domain, true}}
	err = errors.Join(held.StoreProperty(resolvedName+".Link.DNS", &servers), held.StoreProperty(resolvedName+".Link.Domains", &domains))
	if err != nil || len(servers) > 0 && slices.Contains(domains, wanted[0]) {
		return err
	}
	// The server comes last, so that it never gets the host's other names.
	for _, setting := range []struct {
		method string
		value  any
	}{
		{"SetLinkDomains", wanted},
		{"SetLinkDefaultRoute", false},
		{"SetLinkDNSSEC", "no"},
		{"SetLinkDNSOverTLS", "no"},
		{"SetLinkDNS", []linkServer{{unix.AF_INET, Address.Addr().AsSlice()}}},
	} {
		if err := call(setting.method, setting.value).Err; err != nil {
			return fmt.Errorf("%s: %w", setting.method, err)
		}
	}
	return nil
}

// sharesNetwork reports whether systemd-resolved runs in this process's network namespace. A container may be given its host's bus,
// and there the number of the mesh's interface means another interface. The bus's process numbers count only if it has this process's right.
func sharesNetwork(bus *dbus.Conn) bool {
	processOf := func(name string) (id uint32) {
		_ = bus.BusObject().Call("org.freedesktop.DBus.GetConnectionUnixProcessID", 0, name).Store(&id) // no process has the number zero
		return id
	}
	theirs, err := os.Stat(fmt.Sprintf("/proc/%d/net/udp", processOf(resolvedName)))
	if err != nil || int(processOf(bus.Names()[0])) != os.Getpid() {
		return false
	}
	ours, err := os.Stat("/proc/self/net/udp")
	return err == nil && os.SameFile(ours, theirs)
}
