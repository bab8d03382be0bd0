package daemon

import (
	"context"
	"errors"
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

// needed returns the short names by which the machine reaches its replicas and relays. A member that took one over could cut it off.
func (s nameSource) needed(m *machine) (names []roster.NameHash) {
	addresses := slices.Clone(s.configured)
	if head := m.agent.Head(); head != nil {
		for _, replica := range head.Authority().Coordinators {
			addresses = append(addresses, replica.Address)
		}
		for _, relay := range head.Settings().Relays {
			addresses = append(addresses, relay.Places()[0])
		}
	}
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); !strings.ContainsAny(host, ".:") && len(host) <= trust.MaxName {
			names = append(names, trust.NameHashOf(host))
		}
	}
	return names
}

func (s nameSource) ByName(ctx context.Context, name roster.NameHash) meshdns.Finding {
	found, err := lookAt(ctx, s.daemon, func(m *machine, done func(meshdns.Finding)) {
		found := meshdns.Finding(m.agent.ByName(name))
		found.Claimed = found.Claimed && !slices.Contains(s.needed(m), name)
		done(found)
	})
	found.Claimed = found.Claimed || errors.Is(err, context.DeadlineExceeded) // the agent runs, and is only slow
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
