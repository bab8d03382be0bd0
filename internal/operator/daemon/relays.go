package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/userspace"
	"meshlock/internal/role/agent"
)

// relayPlan is the settings of userspace networking, parsed.
type relayPlan struct {
	socks    string
	forwards []forward
	exposed  []exposure
}

type forward struct {
	local, host string
	port        uint16
}

type exposure struct {
	port  uint16
	local string
}

func (p *relayPlan) planUserspace(mesh home.Mesh) error {
	if p.socks = mesh.SOCKS; p.socks != "" && !isHostPort(p.socks) {
		return fmt.Errorf("socks %q is not a host and a port, such as 127.0.0.1:1080", p.socks)
	}
	for _, text := range mesh.Forward {
		local, remote, _ := strings.Cut(text, "=")
		host, digits, _ := net.SplitHostPort(remote) // an error leaves both empty
		port, err := strconv.ParseUint(digits, 10, 16)
		name, _, _ := cutIdentity(host)
		if err != nil || !isHostPort(local) || !isMachine(name) {
			return fmt.Errorf("forward %q is not a local address and a machine's name or mesh address with a port, such as 127.0.0.1:8080=web1:80", text)
		}
		if _, inDomain := meshdns.CutDomain(name); inDomain {
			return fmt.Errorf("forward %q has a DNS name; give the machine's own name, such as web1 for web1.%s", text, meshdns.Domain)
		}
		p.forwards = append(p.forwards, forward{local, host, uint16(port)})
	}
	for _, text := range mesh.Expose {
		digits, local, _ := strings.Cut(text, "=")
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || port == 0 || !isHostPort(local) {
			return fmt.Errorf("expose %q is not a mesh port and a local address, such as 80=127.0.0.1:8080", text)
		}
		if slices.ContainsFunc(p.exposed, func(e exposure) bool { return e.port == uint16(port) }) {
			return fmt.Errorf("mesh port %d is exposed twice", port)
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

var mistypedAddress = regexp.MustCompile(`^\d+(\.\d*){2,}$`)

func isMachine(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return trust.MeshPrefix.Contains(address)
	}
	return trust.CheckName(host) == nil && !mistypedAddress.MatchString(host)
}

// relays is userspace networking: a stack, with its proxy and its forwarded and exposed ports.
type relays struct {
	*userspace.Stack
	targets []*target
	stop    context.CancelFunc
}

func (d *agentDaemon) openRelays(plan relayPlan) (tunnel.Device, error) {
	stack, err := userspace.New()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &relays{Stack: stack, stop: stop}
	if err := r.listen(d, plan); err != nil {
		r.Close()
		return nil, err
	}
	for _, t := range r.targets {
		go t.settle(ctx)
	}
	return r, nil
}

func (r *relays) listen(d *agentDaemon, plan relayPlan) error {
	if plan.socks != "" {
		listener, err := net.Listen("tcp", plan.socks)
		if err != nil {
			return fmt.Errorf("socks: %w", err)
		}
		r.ServeSOCKS(listener, d.meetByName)
	}
	for _, f := range plan.forwards {
		listener, err := net.Listen("tcp", f.local)
		if err != nil {
			return fmt.Errorf("forward: %w", err)
		}
		r.Forward(listener, f.port, r.targetOf(d, f.host).locate)
	}
	for _, e := range plan.exposed {
		if err := r.Expose(e.port, e.local); err != nil {
			return fmt.Errorf("expose: %w", err)
		}
	}
	return nil
}

// meetByName returns the address that the roster gives for a name, or else that at which a machine has passed the gate under it.
// A replica's word for a name may be as old as this machine's head, and the address another's by now.
func (d *agentDaemon) meetByName(ctx context.Context, name string) (netip.Addr, error) {
	if address, err := d.meetInRoster(ctx, name); address.IsValid() || err != nil {
		return address, err
	}
	address, err := d.resolve(ctx, name)
	if err != nil {
		return address, err
	}
	found, err := d.meet(ctx, address)
	if err == nil && !found.isNamed(name) {
		err = agent.ErrUnknownName
	}
	return address, err
}

func (r *relays) targetOf(d *agentDaemon, host string) *target {
	for _, t := range r.targets {
		if !t.pinned && trust.FoldName(t.host) == trust.FoldName(host) {
			return t
		}
	}
	t := d.loadTarget(host)
	r.targets = append(r.targets, t)
	return t
}

func (r *relays) Close() error {
	r.stop()
	return r.Stack.Close()
}

func (r *relays) alarms() (alarms []string) {
	if r == nil {
		return nil
	}
	for _, t := range r.targets {
		if _, alarm := t.state(); alarm != "" {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}
