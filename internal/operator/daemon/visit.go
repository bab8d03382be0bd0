package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
)

// On a network in the mesh's range, an address may mean a machine or something of that network's. No host can tell which,
// or which addresses machines have got since it last heard, so all stay with the mesh. The agent asks the network's
// resolvers on behalf of the host's programs, and a login page takes a person's word.

const (
	dnsPort, dnsOverTLSPort = 53, 853
	// The host's files are read this often on such a network, and elsewhere, for the changes that no watch shows.
	visitingInterval, homeInterval = 2 * time.Second, 10 * time.Second
)

var webPorts = []uint16{80, 443}

// A visit is what is known of the host's network and the mesh's at one time.
type visit struct {
	uplink kernel.Uplink
	// givenOut is the highest mesh address that a machine is known to have had.
	givenOut roster.Host
	// resolvers are the host's in the mesh's range, and leased those that a DHCP lease names.
	resolvers, leased []netip.Addr
	// meshResolvers are those that were not on the link when the host was given them. They are machines.
	meshResolvers []netip.Addr
	// loggingIn says that a login holds.
	loggingIn bool
	// usedResolvers are the resolvers at whose addresses a machine has answered this host's queries.
	usedResolvers []netip.Addr
	// gatewayIsWebServer says that the host has used the web ports of a machine with the gateway's address.
	gatewayIsWebServer bool
}

func (v *visit) mayBeMachine(ip netip.Addr) bool {
	host, _ := trust.HostOf(ip)
	return host <= v.givenOut
}

func (v *visit) isOnLink(ip netip.Addr) bool {
	return v.uplink.Network.Contains(ip) || ip == v.uplink.Gateway
}

// networksResolvers returns the resolvers that are the visited network's, and no machines.
func (v *visit) networksResolvers() []netip.Addr {
	return slices.DeleteFunc(slices.Clone(v.resolvers), func(ip netip.Addr) bool {
		theirs := slices.Contains(v.leased, ip) || !v.mayBeMachine(ip) || v.isOnLink(ip) && !slices.Contains(v.meshResolvers, ip)
		return !theirs || v.uplink == (kernel.Uplink{})
	})
}

// standIns returns those that the agent asks for the host's programs. Programs may mean the machine at the address of any other.
func (v *visit) standIns() []netip.Addr {
	return slices.DeleteFunc(v.networksResolvers(), func(ip netip.Addr) bool { return !v.loggingIn && slices.Contains(v.usedResolvers, ip) })
}

// services lists what goes by the uplink.
func (v *visit) services() (services []kernel.Service) {
	for _, ip := range v.networksResolvers() { // for the agent, and for systemd-resolved, which knows each resolver's link
		services = append(services,
			kernel.Service{First: ip, Last: ip, Protocol: unix.IPPROTO_UDP, Port: dnsPort, Bound: true},
			kernel.Service{First: ip, Last: ip, Protocol: unix.IPPROTO_TCP, Port: dnsPort, Bound: true},
			kernel.Service{First: ip, Last: ip, Protocol: unix.IPPROTO_TCP, Port: dnsOverTLSPort, Bound: true})
	}
	if !v.loggingIn {
		return services
	}
	spareWeb := func(first, last netip.Addr) {
		for _, port := range webPorts {
			services = append(services, kernel.Service{First: first, Last: last, Protocol: unix.IPPROTO_TCP, Port: port})
		}
	}
	switch gateway := v.uplink.Gateway; {
	case !gateway.IsValid(), v.gatewayIsWebServer:
	case v.mayBeMachine(gateway):
		spareWeb(gateway, gateway)
	default:
		services = append(services, kernel.Service{First: gateway, Last: gateway})
	}
	if first := trust.HostAddress(v.givenOut + 1); trust.MeshPrefix.Contains(first) {
		spareWeb(first, kernel.LastOf(trust.MeshPrefix))
	}
	return services
}

// takenPorts names the ports of machines' addresses that the network has.
func (v *visit) takenPorts() (taken []string) {
	take := func(ip netip.Addr, port uint16) {
		if v.mayBeMachine(ip) {
			taken = append(taken, netip.AddrPortFrom(ip, port).String())
		}
	}
	for _, ip := range v.standIns() {
		take(ip, dnsPort)
	}
	for _, s := range v.services() {
		if !s.Bound {
			take(s.First, s.Port)
		}
	}
	return taken
}

// troubles takes whether the machine hears nothing of the log.
func (v *visit) troubles(stale bool) (troubles []control.Trouble) {
	if taken := v.takenPorts(); len(taken) > 0 {
		troubles = append(troubles, control.Trouble{Check: checkRange, Next: "reach that machine by another port, or from another network", Detail: fmt.Sprintf(
			"the network on %s has a resolver or a login page at a machine's mesh address, so %s lead to that network, in clear", v.uplink.Device, strings.Join(taken, ", "))})
	}
	for _, ip := range v.networksResolvers() {
		if !slices.Contains(v.standIns(), ip) {
			troubles = append(troubles, control.Trouble{Check: checkRange, Next: "if outside names fail, name another resolver, or run `meshlock agent login-page`", Detail: fmt.Sprintf(
				"the network on %s has a resolver at %s, but this host uses a machine's there, so that machine gets the queries", v.uplink.Device, ip)})
		}
	}
	if stale && !v.loggingIn {
		troubles = append(troubles, control.Trouble{Check: checkRange, Next: "meshlock agent login-page", Detail: fmt.Sprintf(
			"the network on %s uses the mesh's addresses; if it has a login page, that opens only after `meshlock agent login-page`", v.uplink.Device)})
	}
	return troubles
}

// A visitor keeps a device's spared services up to date.
type visitor struct {
	device *kernel.Device
	tap    *meshdns.Tap
	log    *slog.Logger
	// takes reports whether an address is routed to the mesh.
	takes func(netip.Addr) bool
	used  *usedServers
	// checking says that the files are being read for an answer.
	checking atomic.Bool
	givenOut atomic.Uint32
	latest   atomic.Pointer[visit]
	// advanced has a value once there is another head.
	advanced chan struct{}
	logins   chan login
	stop     func()
}

func startVisitor(device *kernel.Device, tap *meshdns.Tap, plan *meshPlan, dir home.Dir, log *slog.Logger) *visitor {
	ctx, cancel := context.WithCancel(context.Background())
	v := &visitor{device: device, tap: tap, log: log, takes: plan.takes, used: keepUsedServers(ctx, dir.Path(usedServersFile), log),
		advanced: make(chan struct{}, 1), logins: make(chan login), stop: cancel}
	v.latest.Store(&visit{givenOut: likelySlots})
	device.OnAnswer(v.answered)
	go v.run(ctx)
	return v
}

// answered takes an answer from a machine's port. One to a query that was meant for a network's resolver, as during a move,
// does not show that programs use that machine. Only the host's files can tell for an address that is new, and packets must not wait for those.
func (v *visitor) answered(server netip.AddrPort) {
	switch ip, last := server.Addr(), v.latest.Load(); {
	case server.Port() != dnsPort, slices.Contains(last.meshResolvers, ip) && !slices.Contains(last.leased, ip):
		v.used.answered(server)
	case !slices.Contains(last.resolvers, ip) && !v.used.has(ip, dnsPort) && v.checking.CompareAndSwap(false, true):
		go func() {
			defer v.checking.Store(false)
			if !slices.Contains(hostResolvers(), ip) {
				v.used.answered(server)
			}
		}()
	}
}

// sawHead notes the last address that has been given out. Once the addresses have wrapped, the highest stands.
func (v *visitor) sawHead(head *trust.Sight) {
	v.givenOut.Store(max(v.givenOut.Load(), uint32(head.Whole().Summary.LastHost())))
	nudge(v.advanced)
}

func (v *visitor) run(ctx context.Context) {
	var now visit
	resolvers := watchResolvers(ctx)
	var asked login
	for ctx.Err() == nil || asked.applied != nil {
		now.uplink = v.device.Health().Uplink
		if now.loggingIn = asked.holdsOn(now.uplink); !now.loggingIn {
			asked.until = time.Time{} // another network may have the same addresses
		}
		resolvers.renew()
		now.read(roster.Host(v.givenOut.Load()), v.takes)
		now.gatewayIsWebServer = v.used.has(now.uplink.Gateway, webPorts[0])
		now.usedResolvers = slices.DeleteFunc(slices.Clone(now.resolvers), func(ip netip.Addr) bool { return !v.used.has(ip, dnsPort) })
		v.device.Spare(now.uplink, now.services())
		visited.Store(&visitedResolvers{now.uplink.Device, now.networksResolvers()})
		if err := v.tap.StandIn(now.standIns()); err != nil {
			v.log.Warn("cannot ask this network's resolver for the host", "error", err)
		}
		v.latest.Store(new(now))
		if asked.applied != nil {
			asked.applied <- now
			asked.applied = nil
		}
		var advanced, rewritten <-chan struct{}
		interval := homeInterval
		if now.uplink != (kernel.Uplink{}) {
			interval, advanced, rewritten = visitingInterval, v.advanced, resolvers.changed
		}
		select {
		case <-ctx.Done():
		case <-v.device.Moved():
		case <-advanced:
		case <-rewritten:
		case <-time.After(interval):
		case asked = <-v.logins:
		}
	}
}

// read takes in the host's files. givenOut is zero before the first head.
func (v *visit) read(givenOut roster.Host, takes func(netip.Addr) bool) {
	if v.givenOut = givenOut; givenOut == 0 {
		v.givenOut = likelySlots
	}
	v.takeResolvers(slices.DeleteFunc(hostResolvers(), func(ip netip.Addr) bool { return !takes(ip) }))
	if v.leased = nil; len(v.resolvers) > 0 {
		v.leased = leasedResolvers()
	}
}

// takeResolvers judges each when it is first listed, so that one stays the network's while the link is down.
func (v *visit) takeResolvers(listed []netip.Addr) {
	v.meshResolvers = slices.DeleteFunc(slices.Clone(listed), func(ip netip.Addr) bool {
		return !slices.Contains(v.meshResolvers, ip) && (v.isOnLink(ip) || slices.Contains(v.resolvers, ip))
	})
	v.resolvers = listed
}
