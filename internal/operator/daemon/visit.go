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
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
)

// On a network in the mesh's range, an address may mean a machine or something of that network's. The host gets
// its resolvers, the addresses that lie far beyond any machine's, and the web ports of a gateway at an address that is free.
// A login page at any other address takes a person's word.

const (
	dnsPort, dnsOverTLSPort = 53, 853
	// guestNetworkBits is the size of the largest network that is taken to have login pages of its own. A carrier's is larger.
	guestNetworkBits = 16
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
	// gatewayIsFree says that no machine has the gateway's address, as far as isFree can tell.
	gatewayIsFree bool
	// gatewayIsWebServer says that the gateway's address is among the host's webServers.
	gatewayIsWebServer bool
}

func (v *visit) mayBeMachine(ip netip.Addr) bool {
	host, _ := trust.HostOf(ip)
	return host <= v.givenOut
}

// isFree reports whether an address's machine has ended, or whether it is well beyond those that the next machines get.
// That margin is over two days' admissions at a firm of 40,000, and ends short of 100.64.0.254 in a small network.
func isFree(ip netip.Addr, head *trust.Sight) bool {
	const leastMargin, shareOfMargin = 128, 8
	host, inMesh := trust.HostOf(ip)
	if !inMesh || head == nil {
		return false
	}
	last := head.Whole().Summary.LastHost()
	_, held := head.Locate(host)
	return !held && (host <= last || host > last+leastMargin+last/shareOfMargin)
}

// firstUnused is beyond the machines that may have joined while this one heard nothing. It is round, so that few admissions move it.
func (v *visit) firstUnused() netip.Addr {
	return trust.HostAddress((v.givenOut + likelySlots) | 0xffff + 1)
}

func (v *visit) isOnLink(ip netip.Addr) bool {
	return v.uplink.Network.Contains(ip) || ip == v.uplink.Gateway
}

func (v *visit) isNetworksResolver(ip netip.Addr) bool {
	return slices.Contains(v.leased, ip) || !v.mayBeMachine(ip) || v.isOnLink(ip) && !slices.Contains(v.meshResolvers, ip)
}

// services lists what goes by the uplink.
func (v *visit) services() (services []kernel.Service) {
	if v.uplink == (kernel.Uplink{}) {
		return nil
	}
	spare := func(first, last netip.Addr, protocol byte, ports ...uint16) {
		for _, port := range ports {
			services = append(services, kernel.Service{First: first, Last: last, Protocol: protocol, Port: port})
		}
	}
	const everyProtocol, everyPort = 0, 0
	for _, ip := range v.resolvers {
		if v.isNetworksResolver(ip) {
			spare(ip, ip, unix.IPPROTO_UDP, dnsPort)
			spare(ip, ip, unix.IPPROTO_TCP, dnsPort, dnsOverTLSPort)
		}
	}
	switch gateway := v.uplink.Gateway; {
	case !gateway.IsValid(), v.gatewayIsWebServer, v.hidesGateway():
	case gateway.Less(v.firstUnused()) && !v.loggingIn, v.mayBeMachine(gateway) && !v.gatewayIsFree:
		spare(gateway, gateway, unix.IPPROTO_TCP, webPorts...)
	default:
		spare(gateway, gateway, everyProtocol, everyPort)
	}
	first, last := v.uplink.Network.Addr(), kernel.LastOf(v.uplink.Network)
	if v.loggingIn && v.uplink.Network.Bits() >= guestNetworkBits && !v.mayBeMachine(last) && first.Less(v.firstUnused()) {
		if v.mayBeMachine(first) {
			first = trust.HostAddress(v.givenOut + 1)
		}
		spare(first, last, unix.IPPROTO_TCP, webPorts...)
	}
	if first := v.firstUnused(); trust.MeshPrefix.Contains(first) {
		spare(first, kernel.LastOf(trust.MeshPrefix), unix.IPPROTO_TCP, everyPort)
	}
	return services
}

// hidesGateway reports whether the gateway's address stays with the mesh until a person asks for a login page.
func (v *visit) hidesGateway() bool {
	return v.uplink.Gateway.IsValid() && v.uplink.Gateway.Less(v.firstUnused()) && !v.gatewayIsFree && !v.loggingIn
}

// takenPorts names the ports of machines' addresses that the network has.
func (v *visit) takenPorts() (taken []string) {
	for _, s := range v.services() {
		free := s.First == v.uplink.Gateway && v.gatewayIsFree
		if at := netip.AddrPortFrom(s.First, s.Port).String(); v.mayBeMachine(s.First) && !free && !slices.Contains(taken, at) {
			taken = append(taken, at)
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
	if stale && v.hidesGateway() {
		troubles = append(troubles, control.Trouble{Check: checkRange, Next: "meshlock agent login-page", Detail: fmt.Sprintf(
			"the network on %s uses the mesh's addresses; if it has a login page, that opens only after `meshlock agent login-page`", v.uplink.Device)})
	}
	return troubles
}

// A visitor keeps a device's spared services up to date.
type visitor struct {
	device   *kernel.Device
	web      *webServers
	givenOut atomic.Uint32
	latest   atomic.Pointer[visit]
	head     atomic.Pointer[trust.Sight]
	// advanced has a value once there is another head.
	advanced chan struct{}
	logins   chan login
	stop     func()
}

func startVisitor(device *kernel.Device, dir home.Dir, log *slog.Logger) *visitor {
	ctx, cancel := context.WithCancel(context.Background())
	v := &visitor{device: device, web: keepWebServers(ctx, dir.Path(webServersFile), log), advanced: make(chan struct{}, 1), logins: make(chan login), stop: cancel}
	device.OnAnswer(v.web.answered)
	v.latest.Store(&visit{givenOut: likelySlots})
	go v.run(ctx)
	return v
}

// sawHead also notes the last address that has been given out. Once the addresses have wrapped, the highest stands.
func (v *visitor) sawHead(head *trust.Sight) {
	v.givenOut.Store(max(v.givenOut.Load(), uint32(head.Whole().Summary.LastHost())))
	v.head.Store(head)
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
		now.read(roster.Host(v.givenOut.Load()))
		now.gatewayIsFree, now.gatewayIsWebServer = isFree(now.uplink.Gateway, v.head.Load()), v.web.has(now.uplink.Gateway)
		v.device.Spare(now.uplink, now.services())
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
func (v *visit) read(givenOut roster.Host) {
	if v.givenOut = givenOut; givenOut == 0 {
		v.givenOut = likelySlots
	}
	v.takeResolvers(hostResolvers())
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
