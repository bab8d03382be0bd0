package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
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
	// tapped says that the agent answers inside a TUN device. diversion is nil unless it answers for the host's resolvers.
	tapped    bool
	diversion *kernel.Diversion
	// undiverted says why there is no diversion, and unregistered why systemd-resolved does not use the tap.
	undiverted   error
	unregistered atomic.Pointer[error]
	stop         func()
}

// serveNames comes before the device, which may be nil, is started.
func (d *agentDaemon) serveNames(plan *meshPlan, device *kernel.Device) (_ *nameService, err error) {
	if plan.dns.off || device == nil && !plan.dns.local.IsValid() {
		return nil, nil
	}
	source := d.nameSource(plan)
	n := &nameService{server: meshdns.NewServer(source, listedResolvers), stop: func() {}}
	n.unregistered.Store(new(meshdns.ErrNoResolved))
	if plan.dns.local.IsValid() {
		err = n.server.Listen(plan.dns.local)
	}
	if err == nil && device != nil && plan.takes(meshdns.Address.Addr()) { // an excluded address would be asked in clear, on the LAN
		n.tapped, err = true, n.server.Tap(device)
	}
	if err != nil {
		n.close()
		return nil, fmt.Errorf("dns: %w", err)
	}
	if device != nil {
		n.diversion, n.undiverted = n.server.Divert()
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan struct{})
		n.stop = func() { cancel(); <-ended }
		go func() { defer close(ended); n.follow(ctx, source, plan.tun) }()
	}
	return n, nil
}

// follow keeps up with the host's resolvers.
func (n *nameService) follow(ctx context.Context, source nameSource, device string) {
	for watch, pause := watchResolvers(ctx), firstPause; ctx.Err() == nil; {
		watch.renew()
		if n.diversion != nil {
			if err := n.diversion.TakeStreams(resolversOf(resolverFiles...)); err != nil {
				source.daemon.Log.Warn("cannot yet answer for the host's resolvers over TCP", "error", err)
			}
		}
		if n.tapped {
			turn, cancel := context.WithTimeout(ctx, namesInterval)
			// Every look-up that fails waits for a search list, and containers copy it. So it is used only where short names need it.
			nsswitch, _ := os.ReadFile("/etc/nsswitch.conf") // musl has none
			n.unregistered.Store(new(meshdns.Register(turn, device, n.diversion == nil || meshdns.CallsResolved(string(nsswitch)))))
			cancel()
		}
		select {
		case <-ctx.Done():
		case <-watch.changed:
		case <-time.After(pause):
			pause = min(2*pause, namesInterval) // it starts short, since the agent is soon ready
		}
	}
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
	if n != nil {
		unregistered := *n.unregistered.Load()
		names.Everywhere, names.Registered = n.diversion != nil, unregistered == nil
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
		}
	}
	if head := m.agent.Head(); head != nil && !head.Settings().Binds {
		names.Next = "no name resolves until approvers run `meshlock policy set --rules 4`"
	}
	status.Names = names
}
