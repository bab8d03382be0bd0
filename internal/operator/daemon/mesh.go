package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/edge/tunnel/userspace"
)

const (
	// DefaultListen is where an agent takes links (TCP) and probes (UDP).
	// WireGuard has the next port.
	DefaultListen = "0.0.0.0:7411"
	defaultTUN    = "meshlock0"
)

// meshPlan is an agent's settings, parsed.
type meshPlan struct {
	listen, advertise, wireGuard netip.AddrPort
	// tun is empty for userspace networking.
	tun      string
	exclude  []netip.Prefix
	socks    string
	forwards []forward
	exposed  []exposure
}

type forward struct {
	local string
	to    netip.AddrPort
}

type exposure struct {
	port  uint16
	local string
}

// CheckAgentConfig says what is wrong with an agent's settings, if anything.
func CheckAgentConfig(config home.Config) error {
	_, err := planMesh(config)
	return err
}

func planMesh(config home.Config) (plan meshPlan, err error) {
	listen := cmp.Or(config.Listen, DefaultListen)
	if strings.HasPrefix(listen, ":") {
		listen = "0.0.0.0" + listen
	}
	if plan.listen, err = netip.ParseAddrPort(listen); err != nil {
		return plan, fmt.Errorf("listen %q is not an IP address and a port", config.Listen)
	}
	if config.Advertise != "" {
		if plan.advertise, err = netip.ParseAddrPort(config.Advertise); err != nil || trust.CheckAddress(plan.advertise) != nil {
			return plan, fmt.Errorf("advertise %q: %w", config.Advertise, trust.ErrBadAddress)
		}
	}
	plan.wireGuard = netip.AddrPortFrom(plan.listen.Addr(), config.WireGuardPort)
	if config.WireGuardPort == 0 && plan.listen.Port() != 0 {
		plan.wireGuard = netip.AddrPortFrom(plan.listen.Addr(), plan.listen.Port()+1)
	}
	if plan.exclude, err = parseExcluded(config.Exclude); err != nil {
		return plan, err
	}
	switch {
	case wantsUserspace(config) && config.TUN != "":
		return plan, errors.New("socks, forward and expose are for userspace networking; with a TUN device programs use mesh addresses directly")
	case wantsUserspace(config):
		return plan, plan.planUserspace(config.Mesh)
	case config.TUN != "" || mayMakeDevices():
		plan.tun = cmp.Or(config.TUN, defaultTUN)
	}
	return plan, nil
}

func wantsUserspace(config home.Config) bool {
	return config.Userspace || config.SOCKS != "" || len(config.Forward) > 0 || len(config.Expose) > 0
}

func (p *meshPlan) planUserspace(mesh home.Mesh) error {
	if p.socks = mesh.SOCKS; p.socks != "" && !isHostPort(p.socks) {
		return fmt.Errorf("socks %q is not a host and a port, such as 127.0.0.1:1080", p.socks)
	}
	for _, text := range mesh.Forward {
		local, remote, _ := strings.Cut(text, "=")
		to, err := netip.ParseAddrPort(remote)
		if err != nil || !isHostPort(local) || !trust.MeshPrefix.Contains(to.Addr()) {
			return fmt.Errorf("forward %q is not a local address and a mesh one, such as 127.0.0.1:8080=100.64.0.2:80", text)
		}
		p.forwards = append(p.forwards, forward{local, to})
	}
	for _, text := range mesh.Expose {
		digits, local, _ := strings.Cut(text, "=")
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || port == 0 || !isHostPort(local) {
			return fmt.Errorf("expose %q is not a mesh port and a local address, such as 80=127.0.0.1:8080", text)
		}
		p.exposed = append(p.exposed, exposure{uint16(port), local})
	}
	return nil
}

// isHostPort wants the host spelt out, so that nobody opens the mesh to the LAN by leaving it off.
func isHostPort(text string) bool {
	host, port, err := net.SplitHostPort(text)
	_, portErr := strconv.ParseUint(port, 10, 16)
	return err == nil && portErr == nil && host != ""
}

func mayMakeDevices() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_NET_ADMIN) != 0
}

// mesh is an agent's open tunnel and what hangs on it.
type mesh struct {
	*tunnel.Tunnel
	// device is nil for userspace networking.
	device   *kernel.Device
	wgStatus io.Closer
}

func (p *meshPlan) open(log *slog.Logger, resolve userspace.Resolve) (*mesh, error) {
	device, err := p.device(resolve)
	if err != nil {
		return nil, err
	}
	t, err := tunnel.New(tunnel.Config{Device: device, Listen: p.wireGuard, Log: log})
	if err != nil {
		device.Close()
		return nil, fmt.Errorf("WireGuard: %w", err)
	}
	m := &mesh{Tunnel: t}
	if m.device, _ = device.(*kernel.Device); m.device != nil {
		if err := m.device.Keep(log); err != nil {
			t.Close()
			return nil, err
		}
		if m.wgStatus, err = kernel.ServeStatus(p.tun, t); err != nil {
			m.wgStatus = nil
			log.Warn("wg show will not work", "error", err)
		}
	}
	return m, nil
}

func (m *mesh) close() {
	if m.wgStatus != nil {
		m.wgStatus.Close()
	}
	m.Close()
}

func (p *meshPlan) device(resolve userspace.Resolve) (tunnel.Device, error) {
	if p.tun != "" {
		device, err := kernel.Open(p.tun, p.exclude...)
		if err != nil {
			return nil, fmt.Errorf("%w; --userspace needs no device", err)
		}
		return device, nil
	}
	stack, err := userspace.New()
	if err != nil {
		return nil, err
	}
	if err := p.connect(stack, resolve); err != nil {
		stack.Close()
		return nil, err
	}
	return stack, nil
}

func (p *meshPlan) connect(stack *userspace.Stack, resolve userspace.Resolve) error {
	if p.socks != "" {
		listener, err := net.Listen("tcp", p.socks)
		if err != nil {
			return fmt.Errorf("socks: %w", err)
		}
		stack.ServeSOCKS(listener, resolve)
	}
	for _, f := range p.forwards {
		listener, err := net.Listen("tcp", f.local)
		if err != nil {
			return fmt.Errorf("forward: %w", err)
		}
		stack.Forward(listener, f.to)
	}
	for _, e := range p.exposed {
		if err := stack.Expose(e.port, e.local); err != nil {
			return fmt.Errorf("expose: %w", err)
		}
	}
	return nil
}
