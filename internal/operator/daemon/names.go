package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"meshlock/internal/edge/meshdns"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
)

// namesInterval is how soon the agent notices a systemd-resolved that has started, or a change of resolvers that no watch shows.
const namesInterval = 5 * time.Second

// dnsPlan is the setting "dns", parsed.
type dnsPlan struct {
	off bool
	// local is a loopback address, or unset.
	local netip.AddrPort
}

func planDNS(setting string) (dnsPlan, error) {
	if setting == "" || setting == "off" {
		return dnsPlan{off: setting == "off"}, nil
	}
	local, err := netip.ParseAddrPort(setting)
	if err != nil || !local.Addr().IsLoopback() || local.Port() == 0 {
		return dnsPlan{}, fmt.Errorf("dns %q is neither off, nor a loopback address and a port, such as 127.0.0.1:5300", setting)
	}
	return dnsPlan{local: local}, nil
}

// A nameService is the places at which an agent answers DNS. A nil one answers nowhere.
type nameService struct {
	server *meshdns.Server
	// tap is nil without a TUN device, and tapped says that it serves meshdns.Address. diversion is nil unless the agent answers for the host's resolvers.
	tap       *meshdns.Tap
	tapped    bool
	diversion *kernel.Diversion
	// undiverted says why there is no diversion, and unregistered why systemd-resolved does not use the tap.
	undiverted   error
	unregistered atomic.Pointer[error]
	// unproved says why no look-up by the host's resolvers has been seen to work, if the last has not.
	unproved atomic.Pointer[error]
	stop     func()
}

var errNotTried = errors.New("none has been tried yet")

// serveNames comes before the device, which may be nil, is started. With names off, a device still needs a tap for visited networks.
func (d *agentDaemon) serveNames(plan *meshPlan, device *kernel.Device) (_ *nameService, err error) {
	if device == nil && !plan.dns.local.IsValid() {
		return nil, nil
	}
	source := d.nameSource(plan)
	var answers meshdns.Source
	if !plan.dns.off {
		answers = source
	}
	n := &nameService{server: meshdns.NewServer(answers, meshdns.Host{Resolvers: listedResolvers, Timeout: resolverTimeout, Dial: dialResolver}), stop: func() {}}
	n.unregistered.Store(new(meshdns.ErrNoResolved))
	n.unproved.Store(&errNotTried)
	if plan.dns.local.IsValid() {
		err = n.server.Listen(plan.dns.local)
	}
	if err == nil && device != nil {
		n.tapped = !plan.dns.off && plan.takes(meshdns.Address.Addr()) // an excluded address would be asked in clear, on the LAN
		n.tap, err = n.server.Tap(device, n.tapped)
	}
	if err != nil {
		n.close()
		return nil, fmt.Errorf("dns: %w", err)
	}
	if plan.dns.off {
		return n, nil
	}
	if device != nil {
		n.diversion, n.undiverted = n.server.Divert()
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	n.stop = func() { cancel(); <-ended }
	go func() { defer close(ended); n.follow(ctx, source, device) }()
	return n, nil
}

// follow keeps up with the host's resolvers.
func (n *nameService) follow(ctx context.Context, source nameSource, device *kernel.Device) {
	var search meshdns.Search
	var newGuests <-chan struct{}
	probe := prober{result: &n.unproved}
	for watch, pause := watchResolvers(ctx), firstPause; ctx.Err() == nil; {
		watch.renew()
		turn, cancel := context.WithTimeout(ctx, namesInterval)
		if n.tapped {
			n.unregistered.Store(new(meshdns.Register(turn, source.plan.tun)))
		}
		if needed, err := source.needed(turn); err == nil && len(needed) > 0 {
			search = meshdns.Search{Domains: searchedDomains(), Spared: needed}
			n.server.SetSearch(search)
		}
		cancel()
		if n.diversion != nil {
			names := search.Names()
			names.HideReverse = *n.unregistered.Load() == nil
			names.Guests, newGuests = device.Guests()
			if err := n.diversion.Take(names); err != nil {
				source.daemon.Log.Warn("cannot yet keep the mesh's names from the host's search list", "error", err)
			}
		}
		if n.diversion != nil || *n.unregistered.Load() == nil {
			probe.run(ctx)
		}
		select {
		case <-ctx.Done():
		case <-newGuests:
		case <-watch.changed:
			probe.skips = 0
		case <-time.After(pause):
			pause = min(2*pause, namesInterval) // it starts short, since the agent is soon ready
		}
	}
}

// A prober looks the mesh's domain up as the host's programs do. A look-up that fails may have left the host, so those get rarer.
type prober struct {
	result          *atomic.Pointer[error]
	failures, skips int
}

func (p *prober) run(ctx context.Context) {
	const quickTries, mostSkips = 12, 12
	if p.skips--; p.skips >= 0 {
		return
	}
	network := "udp"
	if slices.Contains(settingsOf(resolverFiles[:1], "options"), "use-vc") {
		network = "tcp"
	}
	err := meshdns.Probe(ctx, network, listedResolvers())
	if p.failures++; err == nil {
		p.failures = 0
	}
	p.skips = min(p.failures-quickTries, mostSkips)
	p.result.Store(&err)
}

func (n *nameService) close() {
	if n != nil {
		n.stop()
		n.server.Close()
	}
}

// reportNames says how programs can resolve names, and what is left to do.
func (m *machine) reportNames(status *control.AgentStatus) {
	n, names := m.mesh.names, control.NamesStatus{Proxy: m.plan.socks != ""}
	if n != nil && !m.plan.dns.off {
		unregistered, unproved := *n.unregistered.Load(), *n.unproved.Load()
		names.Everywhere, names.Registered = n.diversion != nil && unproved == nil, unregistered == nil && unproved == nil
		if n.tapped {
			names.Servers = append(names.Servers, meshdns.Address)
		}
		if m.plan.dns.local.IsValid() {
			names.Servers = append(names.Servers, m.plan.dns.local)
		}
		if unregistered != nil && !errors.Is(unregistered, meshdns.ErrNoResolved) {
			names.Next = fmt.Sprintf("systemd-resolved did not take the domain (%v): install polkitd", unregistered)
		} else if unregistered != nil && n.undiverted != nil {
			names.Next = fmt.Sprintf("queries cannot be diverted here (%v): make %s the only nameserver that programs ask", n.undiverted, meshdns.Address.Addr())
		} else if unproved != nil && !errors.Is(unproved, errNotTried) {
			names.Next = fmt.Sprintf("a look-up by the host's resolvers has failed (%v): let all of loopback through the firewall, or make %s the first nameserver", unproved, meshdns.Address.Addr())
		}
	}
	if head := m.agent.Head(); head != nil && !head.Settings().Binds {
		names.Next = "no name resolves until approvers run `meshlock policy set --rules 4`"
	}
	status.Names = names
}
