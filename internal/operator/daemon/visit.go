package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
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
// the few services that it cannot be online without, and every other packet stays with the mesh.

const (
	dnsPort, dnsOverTLSPort = 53, 853
	// guestNetworkBits is the size of the largest network that is taken to have login pages of its own. A carrier's is larger.
	guestNetworkBits = 16
	// The host's files are read this often on such a network, and elsewhere, for the changes that no watch shows.
	visitingInterval, homeInterval = 2 * time.Second, 10 * time.Second
	pagePatience                   = 5 * time.Second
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
	// closed are the web ports at which the gateway has no page.
	closed []uint16
	// gatewayIsWebServer says that the gateway's address is among the host's webServers.
	gatewayIsWebServer bool
}

func (v *visit) mayBeMachine(ip netip.Addr) bool {
	host, _ := trust.HostOf(ip)
	return host <= v.givenOut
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
	case !gateway.IsValid(), v.gatewayIsWebServer:
	case v.mayBeMachine(gateway):
		spare(gateway, gateway, unix.IPPROTO_TCP, v.gatewayPorts()...)
	default:
		spare(gateway, gateway, everyProtocol, everyPort)
	}
	first, last := v.uplink.Network.Addr(), kernel.LastOf(v.uplink.Network)
	if v.uplink.Network.Bits() >= guestNetworkBits && !v.mayBeMachine(last) && first.Less(v.firstUnused()) {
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

func (v *visit) gatewayPorts() []uint16 {
	return slices.DeleteFunc(slices.Clone(webPorts), func(port uint16) bool { return slices.Contains(v.closed, port) })
}

// troubles names the ports of machines' addresses that the network has taken.
func (v *visit) troubles() (troubles []control.Trouble) {
	var taken []string
	for _, s := range v.services() {
		if at := netip.AddrPortFrom(s.First, s.Port).String(); v.mayBeMachine(s.First) && !slices.Contains(taken, at) {
			taken = append(taken, at)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	return []control.Trouble{{Check: checkRange, Next: "reach that machine by another port, or from another network", Detail: fmt.Sprintf(
		"the network on %s has a resolver or a login page at a machine's mesh address, so %s lead to that network, in clear", v.uplink.Device, strings.Join(taken, ", "))}}
}

// A visitor keeps a device's spared services up to date.
type visitor struct {
	device   *kernel.Device
	web      *webServers
	givenOut atomic.Uint32
	latest   atomic.Pointer[visit]
	// admitted has a value once givenOut has grown.
	admitted chan struct{}
	stop     func()
}

func startVisitor(device *kernel.Device, dir home.Dir, log *slog.Logger) *visitor {
	ctx, cancel := context.WithCancel(context.Background())
	v := &visitor{device: device, web: keepWebServers(ctx, dir.Path(webServersFile), log), admitted: make(chan struct{}, 1), stop: cancel}
	device.OnAnswer(v.web.answered)
	v.latest.Store(&visit{givenOut: likelySlots})
	go v.run(ctx)
	return v
}

// sawHead takes the last address that a head has given out. Once the addresses have wrapped, the highest stands.
func (v *visitor) sawHead(last roster.Host) {
	if uint32(last) > v.givenOut.Load() {
		v.givenOut.Store(uint32(last))
		nudge(v.admitted)
	}
}

// A webPort is one at which the gateway of an uplink may have a login page.
type webPort struct {
	uplink kernel.Uplink
	port   uint16
}

func (v *visitor) run(ctx context.Context) {
	var now visit
	resolvers := watchResolvers(ctx)
	closed, tried := make(chan webPort), false
	for ctx.Err() == nil {
		if uplink := v.device.Health().Uplink; uplink != now.uplink {
			now.uplink, now.closed, tried = uplink, nil, false
		}
		resolvers.renew()
		now.read(roster.Host(v.givenOut.Load()))
		now.gatewayIsWebServer = v.web.has(now.uplink.Gateway)
		v.device.Spare(now.uplink, now.services())
		v.latest.Store(new(now))
		if !tried && now.uplink.Gateway.IsValid() && !now.gatewayIsWebServer && now.mayBeMachine(now.uplink.Gateway) {
			tried = true
			for _, port := range webPorts {
				go webPort{now.uplink, port}.try(ctx, closed)
			}
		}
		var admitted, rewritten <-chan struct{}
		interval := homeInterval
		if now.uplink != (kernel.Uplink{}) {
			interval, admitted, rewritten = visitingInterval, v.admitted, resolvers.changed
		}
		select {
		case <-ctx.Done():
		case <-v.device.Moved():
		case <-admitted:
		case <-rewritten:
		case <-time.After(interval):
		case k := <-closed:
			if k.uplink == now.uplink {
				now.closed = append(slices.Clone(now.closed), k.port)
			}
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

// try reports a port that refuses a connection or is silent. Until then the port is spared, which shows a closed one nothing but that attempt.
func (k webPort) try(ctx context.Context, closed chan<- webPort) {
	dialer := net.Dialer{Timeout: pagePatience, LocalAddr: &net.TCPAddr{IP: k.uplink.Address.AsSlice()}}
	conn, err := dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(k.uplink.Gateway, k.port).String())
	if err == nil {
		conn.Close()
	} else if failure, _ := errors.AsType[net.Error](err); errors.Is(err, unix.ECONNREFUSED) || failure != nil && failure.Timeout() {
		select {
		case closed <- k:
		case <-ctx.Done():
		}
	}
}
