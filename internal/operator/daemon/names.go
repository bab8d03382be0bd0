package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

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

// nameSource is the running agent as a meshdns.Source.
type nameSource struct{ daemon *agentDaemon }

func (s nameSource) AddressOf(ctx context.Context, name roster.NameHash) (netip.Addr, error) {
	return askAgent(ctx, s.daemon, func(a *agent.Agent) (netip.Addr, error) { return a.AddressOf(name) })
}

func (s nameSource) NameAt(ctx context.Context, address netip.Addr) (string, error) {
	return askAgent(ctx, s.daemon, func(a *agent.Agent) (string, error) { return a.NameAt(address) })
}

// askAgent starts no role, and returns the agent's own error in place of one that is worded for a command.
func askAgent[R any](ctx context.Context, d *agentDaemon, call func(*agent.Agent) (R, error)) (R, error) {
	type outcome struct {
		reply R
		err   error
	}
	o, err := awaitLiving(ctx, d.supervisor, func(m *machine, done func(outcome, error)) {
		o := outcome{err: agent.ErrNotEnrolled}
		if m.agent != nil {
			o.reply, o.err = call(m.agent)
		}
		done(o, nil)
	})
	return o.reply, errors.Join(err, o.err)
}

// nameService is the places at which an agent answers DNS.
type nameService struct {
	plan dnsPlan
	// tap and registration are nil unless the agent answers inside a TUN device.
	tap          *meshdns.Tap
	registration *meshdns.Registration
	stops        []func()
}

// start returns the device that the tunnel is to use in place of the given one.
func (n *nameService) start(d *agentDaemon, plan *meshPlan, device tunnel.Device) (_ tunnel.Device, err error) {
	server := meshdns.NewServer(nameSource{d})
	if n.plan.local.IsValid() {
		stop, err := server.Listen(n.plan.local)
		if err != nil {
			return nil, err
		}
		n.stops = append(n.stops, stop)
	}
	inKernel, isTUN := device.(*kernel.Device)
	if !isTUN || n.plan.off || !plan.takes(meshdns.Address.Addr()) { // an excluded address would be asked in clear, on the LAN
		return device, nil
	}
	n.tap, err = server.Tap(device)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.registration, n.stops = meshdns.Register(ctx, plan.tun), append(n.stops, cancel, n.tap.Close)
	return tappedDevice{inKernel, n.tap}, nil
}

func (n *nameService) close() {
	for _, stop := range n.stops {
		stop()
	}
}

// A tappedDevice is a TUN device whose DNS queries stay out of the tunnel.
type tappedDevice struct {
	*kernel.Device
	tap *meshdns.Tap
}

func (d tappedDevice) Start(send func(packets [][]byte)) { d.Device.Start(d.tap.Before(send)) }

func (d tappedDevice) SetAddress(address netip.Addr) error {
	d.tap.Allow(address)
	return d.Device.SetAddress(address)
}

// reportNames says where the agent answers DNS, and what programs still need in order to use it.
func (m *machine) reportNames(status *control.AgentStatus) {
	n, names := m.mesh.names, &status.Names
	if n.tap != nil {
		names.Servers = append(names.Servers, meshdns.Address)
		err := n.registration.Err()
		names.Registered, names.Next = err == nil, resolverAdvice(err)
	}
	if n.plan.local.IsValid() {
		names.Servers = append(names.Servers, n.plan.local)
	}
	names.Proxy = m.plan.socks != ""
	switch head := m.agent.Head(); {
	case n.plan.off:
	case head != nil && !head.Settings().OldAgentsEnded:
		names.Next = "no name resolves until approvers run `meshlock policy set --end-old-agents`"
	case len(names.Servers) == 0 && !names.Proxy:
		names.Next = "run `meshlock agent configure --dns 127.0.0.1:5300`, and restart the agent"
	}
}

func resolverAdvice(unregistered error) string {
	byHand := fmt.Sprintf("put `nameserver %s` first in /etc/resolv.conf", meshdns.Address.Addr())
	switch {
	case unregistered == nil:
		return ""
	case errors.Is(unregistered, meshdns.ErrNoResolved):
		return byHand
	}
	return fmt.Sprintf("systemd-resolved did not take the domain (%v); install polkitd, or %s", unregistered, byHand)
}
