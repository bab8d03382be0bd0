package daemon

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/gate"
)

// A nameSource is the running agent as a meshdns.Source.
type nameSource struct {
	daemon *agentDaemon
	plan   *meshPlan
	// configured are the addresses of the proxy and the replicas that the agent is set to dial.
	configured []string
}

func (d *agentDaemon) nameSource(plan *meshPlan) nameSource {
	s := nameSource{daemon: d, plan: plan}
	for _, replica := range d.settings.Coordinators {
		s.configured = append(s.configured, replica.Address)
	}
	proxies := httpproxy.Config{HTTPSProxy: httpproxy.FromEnvironment().HTTPSProxy}
	if proxy, _ := proxies.ProxyFunc()(&url.URL{Scheme: "https", Host: meshdns.Domain}); proxy != nil {
		s.configured = append(s.configured, net.JoinHostPort(proxy.Hostname(), "0"))
	}
	return s
}

// needed returns the names by which the machine reaches its replicas and relays. It fails until the machine has joined, and so knows them.
func (s nameSource) needed(ctx context.Context) ([]string, error) {
	return lookAt(ctx, s.daemon, func(m *machine, done func([]string)) {
		var names []string
		for _, address := range slices.Concat(s.configured, m.agent.ServerAddresses()) {
			host, _, _ := net.SplitHostPort(address)
			names = append(names, strings.TrimSuffix(trust.FoldName(host), "."))
		}
		done(names)
	})
}

func (s nameSource) ByName(ctx context.Context, name roster.NameHash) meshdns.Finding {
	found, _ := lookAt(ctx, s.daemon, func(m *machine, done func(meshdns.Finding)) { done(meshdns.Finding(m.agent.ByName(name))) })
	return found
}

func (s nameSource) ByAddress(ctx context.Context, address netip.Addr) (meshdns.Finding, string) {
	type answer struct {
		found meshdns.Finding
		spelt string
	}
	a, _ := lookAt(ctx, s.daemon, func(m *machine, done func(answer)) {
		m.agent.ByAddress(address, func(found gate.Finding, spelt string) { done(answer{meshdns.Finding(found), spelt}) })
	})
	return a.found, a.spelt
}

func (s nameSource) Takes(address netip.Addr) bool { return s.plan.takes(address) }

// lookAt starts no role, and returns the zero value if there is no agent that answers.
func lookAt[R any](ctx context.Context, d *agentDaemon, call func(*machine, func(R))) (R, error) {
	return awaitLiving(ctx, d.supervisor, func(m *machine, done func(R, error)) {
		if m.agent == nil {
			done(*new(R), agent.ErrNotEnrolled)
		} else {
			call(m, func(reply R) { done(reply, nil) })
		}
	})
}

// meetInRoster returns the address that the machine's own state gives for a name, once that member has passed the gate.
// For a name without the mesh's domain it may return neither an address nor an error, since replicas and peers may know better.
func (d *agentDaemon) meetInRoster(ctx context.Context, name string) (netip.Addr, error) {
	labels, inDomain := meshdns.CutDomain(name)
	hash, valid := meshdns.HashOf(labels)
	if !inDomain && trust.CheckName(name) == nil {
		hash, valid = trust.NameHashOf(name), true
	}
	return awaitEnrolled(ctx, d, func(m *machine, done func(netip.Addr, error)) {
		if !valid {
			done(netip.Addr{}, agent.ErrUnknownName)
			return
		}
		m.agent.ReachName(hash, func(found gate.Finding, err error) {
			switch {
			case found.Address.IsValid() || !inDomain:
			case found.Certain:
				err = agent.ErrUnknownName
			default:
				err = control.Errorf(control.Unavailable, "this machine cannot tell yet who is %s", name).WithHint("`meshlock status` says why")
			}
			done(found.Address, err)
		})
	})
}
