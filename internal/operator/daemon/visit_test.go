package daemon

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/tunnel/kernel"
)

func guestNetwork(network string) kernel.Uplink {
	p := netip.MustParsePrefix(network)
	return kernel.Uplink{Device: "wlan0", Address: p.Addr().Next().Next(), Gateway: p.Addr().Next(), Network: p}
}

func (v *visit) spares(protocol byte, address string) bool {
	to := netip.MustParseAddrPort(address)
	return slices.ContainsFunc(v.services(), func(s kernel.Service) bool {
		return !to.Addr().Less(s.First) && !s.Last.Less(to.Addr()) && (s.Protocol == 0 || s.Protocol == protocol) && (s.Port == 0 || s.Port == to.Port())
	})
}

func TestAResolverStaysWhoseItWasWhenItWasListed(t *testing.T) {
	firms, guests := netip.MustParseAddr("100.64.0.5"), netip.MustParseAddr("100.64.0.9")
	v := visit{givenOut: 100}
	v.takeResolvers([]netip.Addr{firms})
	for _, uplink := range []kernel.Uplink{guestNetwork("100.64.0.0/24"), {}, guestNetwork("100.64.0.0/24")} {
		v.uplink = uplink
		v.takeResolvers([]netip.Addr{firms, guests})
	}
	if v.spares(unix.IPPROTO_UDP, "100.64.0.5:53") || !v.spares(unix.IPPROTO_UDP, "100.64.0.9:53") || v.spares(unix.IPPROTO_UDP, "100.64.0.9:514") {
		t.Errorf("it spares %v", v.services())
	}
	if v.leased = optionIn("DNS=10.0.0.1 100.64.0.5\n", "DNS", "domain_name_servers"); !v.spares(unix.IPPROTO_UDP, "100.64.0.5:53") {
		t.Error("a resolver that the lease names is left to the mesh")
	}
}

func TestMO5AnAddressThatAMachineMayHaveGoesToTheNetworkOnlyDuringALogin(t *testing.T) {
	const never, inLogin, always = 0, 1, 2
	for network, wanted := range map[string]map[string]int{
		"100.64.0.0/24": {"100.64.0.1:80": inLogin, "100.64.0.1:443": inLogin, "100.64.0.1:22": never, "100.64.0.100:80": never, "100.64.0.101:80": inLogin, "100.64.0.101:22": never},
		"100.64.0.0/10": {"100.64.0.101:80": never, "100.100.0.1:8080": always},
		"100.65.0.0/24": {"100.65.0.1:8080": inLogin, "100.64.0.1:80": never},
		"100.99.0.0/24": {"100.99.0.1:8080": always},
	} {
		unasked, asked := visit{uplink: guestNetwork(network), givenOut: 100}, visit{uplink: guestNetwork(network), givenOut: 100, loggingIn: true}
		for to, when := range wanted {
			if unasked.spares(unix.IPPROTO_TCP, to) != (when == always) || asked.spares(unix.IPPROTO_TCP, to) != (when != never) {
				t.Errorf("on %s, %s is wrongly spared or kept", network, to)
			}
		}
	}
}

func TestMO5AGatewayAtAFreeAddressGetsOnlyItsWebPortsUnasked(t *testing.T) {
	for _, network := range []string{"100.64.0.0/24", "100.65.0.0/24"} {
		v := visit{uplink: guestNetwork(network), givenOut: 100, gatewayIsFree: true}
		gateway, neighbour := v.uplink.Gateway.String(), v.uplink.Gateway.Next().String()
		if !v.spares(unix.IPPROTO_TCP, gateway+":443") || v.spares(unix.IPPROTO_TCP, gateway+":22") || v.spares(unix.IPPROTO_TCP, neighbour+":80") || v.takenPorts() != nil {
			t.Errorf("on %s it spares %v", network, v.services())
		}
		if v.gatewayIsWebServer = true; v.spares(unix.IPPROTO_TCP, gateway+":80") {
			t.Errorf("on %s it gives away a web server that the host has used", network)
		}
	}
}

func TestMO5ALoginEndsWithItsTimeOrItsNetwork(t *testing.T) {
	here, elsewhere, now := guestNetwork("100.64.0.0/24"), guestNetwork("100.65.0.0/24"), time.Now()
	open, over, clockSetBack := login{uplink: here, until: now.Add(loginTime)}, login{uplink: here, until: now}, login{uplink: here, until: now.Add(time.Hour)}
	if !open.holdsOn(here) || open.holdsOn(elsewhere) || over.holdsOn(here) || clockSetBack.holdsOn(here) {
		t.Error("a login holds where or when it should not, or not where it should")
	}
}
