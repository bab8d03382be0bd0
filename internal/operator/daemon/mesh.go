package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/role/agent"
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
	tun     string
	exclude []netip.Prefix
	// mustLetIn holds the peers without whose calls the machine is not ready.
	mustLetIn     []netip.Prefix
	connectionLog string
	dns           dnsPlan
	relayPlan
}

// CheckAgentConfig says what is wrong with an agent's settings, if anything.
func CheckAgentConfig(dir home.Dir, config home.Config) error {
	_, err := planMesh(keepingDevice(dir, config))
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
	if plan.mustLetIn, err = parsePeers(config.MustLetIn); err != nil {
		return plan, err
	}
	plan.connectionLog = config.ConnectionLog
	if plan.dns, err = planDNS(config.DNS); err != nil {
		return plan, err
	}
	switch {
	case plan.connectionLog != "" && !filepath.IsAbs(plan.connectionLog):
		return plan, fmt.Errorf("connection-log %q is not an absolute path, such as /var/log/meshlock/connections.jsonl", plan.connectionLog)
	case config.WireGuardPort != 0 && config.WireGuardPort == plan.listen.Port():
		return plan, fmt.Errorf("WireGuard needs a port of its own, and the agent listens on %d", config.WireGuardPort)
	case len(config.TUN) > 15 || strings.ContainsAny(config.TUN, "/: \t\n") || config.TUN == "." || config.TUN == "..":
		return plan, fmt.Errorf("tun %q is not a device's name: Linux takes up to 15 bytes, with no slash, colon or space", config.TUN)
	case WantsUserspace(config) && config.TUN != "":
		return plan, errors.New("socks, forward and expose are for userspace networking, and this machine has a TUN device, by which programs use mesh addresses directly; " +
			"--userspace removes the device and its fence, and what programs then send to mesh addresses leaves in clear")
	case WantsUserspace(config):
		return plan, plan.planUserspace(config.Mesh)
	case config.TUN != "" || mayMakeDevices():
		plan.tun = cmp.Or(config.TUN, defaultTUN)
	}
	return plan, nil
}

// WantsUserspace reports whether some setting is one of userspace networking.
func WantsUserspace(config home.Config) bool {
	return config.Userspace || config.SOCKS != "" || len(config.Forward) > 0 || len(config.Expose) > 0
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
	visitor  *visitor
	names    *nameService
	wgStatus io.Closer
	// relays is nil with a TUN device.
	relays                 *relays
	resolvers, dhcpServers addressCache
	met                    metFile
	connections            *connectionLog
	streams                streamsFile
	// admitted does the work of met for userspace networking, while the role may start again on this mesh.
	admitted map[netip.Addr]*trust.Credential
}

func (p *meshPlan) open(d *agentDaemon) (*mesh, error) {
	log := d.Log
	device, err := p.device(d)
	if err != nil {
		return nil, err
	}
	inKernel, _ := device.(*kernel.Device)
	names, err := d.serveNames(p, inKernel)
	if err != nil {
		device.Close()
		return nil, err
	}
	connections, streams := newConnectionLog(log, p.connectionLog), streamsFile(runPath(d.Dir, "streams"))
	t, err := tunnel.New(tunnel.Config{Device: device, Listen: p.wireGuard, Log: log, Connection: connections.note, Streams: streams.take()})
	if err != nil {
		names.close()
		device.Close()
		return nil, fmt.Errorf("WireGuard: %w", err)
	}
	m := &mesh{Tunnel: t, device: inKernel, names: names, met: metFile{path: runPath(d.Dir, "met")}, connections: connections, streams: streams}
	m.resolvers.list(hostResolvers)
	m.dhcpServers.list(hostDHCPServers)
	if m.device != nil {
		if len(p.mustLetIn) > 0 {
			m.device.WatchCallers()
		}
		if err := m.device.Keep(log); err != nil {
			m.close()
			return nil, err
		}
		m.visitor = startVisitor(m.device, names.tap, p, d.Dir, log)
		if m.wgStatus, err = kernel.ServeStatus(p.tun, t); err != nil {
			m.wgStatus = nil
			log.Warn("wg show will not work", "error", err)
		}
	}
	m.relays, _ = device.(*relays)
	return m, nil
}

// observer ends programs' connections with the machines that the agent shuts out.
func (m *mesh) observer(mayHandOver bool) agent.Observer {
	if m.device != nil {
		o := m.met.observer(m.device.Inherited, m.Part)
		noteMet := o.Enforced
		o.Enforced = func(e agent.Enforcement) {
			noteMet(e)
			m.visitor.sawHead(e.Head)
		}
		return o
	}
	o := agent.Observer{Parted: m.Part, Met: slices.Collect(maps.Values(m.admitted))}
	if mayHandOver {
		m.admitted = map[netip.Addr]*trust.Credential{}
		o.PeerAdded = func(p agent.Peer, _ *trust.Sight) { m.admitted[p.Address()] = p.Credential }
	}
	return o
}

// resume leaves a departed machine's interface as it was before the restart. A container's connection is reset only by sending into it.
func (m *mesh) resume(own agent.Status) {
	if _, err := os.Stat(m.met.path); err == nil && m.device != nil && own.Standing == agent.StandingDeparted && own.Credential != nil {
		_ = m.device.SetAddress(own.Credential.MeshAddress()) // it leaves a failure to Health
	}
}

func (m *mesh) close() {
	m.names.close()
	if m.visitor != nil {
		m.visitor.stop()
	}
	if m.wgStatus != nil {
		m.wgStatus.Close()
	}
	m.Close()
	if m.device != nil { // userspace networking carries no UDP
		m.streams.save(m.Streams())
	}
	m.connections.file.drain()
}

func (p *meshPlan) device(d *agentDaemon) (tunnel.Device, error) {
	if p.tun != "" {
		device, err := kernel.Open(p.tun, p.exclude...)
		if err != nil {
			return nil, fmt.Errorf("%w; --userspace needs no device", err)
		}
		noteFenced(d.Dir)
		device.Recall(runPath(d.Dir, "flows"))
		return device, nil
	}
	if err := liftOwnFence(d.Dir); err != nil {
		d.Log.Warn("cannot remove the fence of this machine's former TUN device, which lasts until the host restarts", "error", err)
	}
	return d.openRelays(p.relayPlan)
}
