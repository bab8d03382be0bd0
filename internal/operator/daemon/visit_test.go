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
		return !s.Bound && !to.Addr().Less(s.First) && !s.Last.Less(to.Addr()) && (s.Protocol == 0 || s.Protocol == protocol) && (s.Port == 0 || s.Port == to.Port())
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
	if !slices.Equal(v.standIns(), []netip.Addr{guests}) || v.spares(unix.IPPROTO_UDP, "100.64.0.9:53") || v.spares(unix.IPPROTO_TCP, "100.64.0.9:853") {
		t.Errorf("it asks %v, and spares %v", v.standIns(), v.services())
	}
	if v.leased = optionIn("DNS=10.0.0.1 100.64.0.5\n", "DNS", "domain_name_servers"); !slices.Contains(v.standIns(), firms) {
		t.Error("a resolver that the lease names is left to the mesh")
	}
	if v.usedResolvers = []netip.Addr{firms}; slices.Contains(v.standIns(), firms) {
		t.Error("the network gets the queries for a machine that has answered the host before")
	}
	if v.loggingIn = true; !slices.Contains(v.standIns(), firms) {
		t.Error("no name resolves during a login")
	}
}

func TestAnAddressInTheRangeGoesToTheNetworkOnlyDuringALogin(t *testing.T) {
	for network, inLogin := range map[string]map[string]bool{
		"100.64.0.0/24":  {"100.64.0.1:80": true, "100.64.0.1:443": true, "100.64.0.1:22": false, "100.64.0.100:80": false, "100.64.0.101:80": true, "100.64.0.101:22": false},
		"100.64.0.0/10":  {"100.64.0.101:22": false, "100.100.0.1:443": true, "100.100.0.1:5432": false},
		"100.65.0.0/24":  {"100.65.0.1:8080": true, "100.64.0.1:80": false},
		"100.127.0.0/24": {"100.127.0.1:8080": true, "100.127.255.254:22": false},
	} {
		unasked, asked := visit{uplink: guestNetwork(network), givenOut: 100}, visit{uplink: guestNetwork(network), givenOut: 100, loggingIn: true}
		if spared := unasked.services(); len(spared) > 0 {
			t.Errorf("on %s it spares %v unasked", network, spared)
		}
		for to, wanted := range inLogin {
			if asked.spares(unix.IPPROTO_TCP, to) != wanted {
				t.Errorf("on %s, %s is wrongly spared or kept", network, to)
			}
		}
	}
	v := visit{uplink: guestNetwork("100.64.0.0/24"), givenOut: 100, loggingIn: true, gatewayIsWebServer: true}
	if v.spares(unix.IPPROTO_TCP, "100.64.0.1:80") {
		t.Error("it gives away a web server that the host has used")
	}
}

func TestMO5ALoginEndsWithItsTimeOrItsNetwork(t *testing.T) {
	here, elsewhere, now := guestNetwork("100.64.0.0/24"), guestNetwork("100.65.0.0/24"), time.Now()
	open, over, clockSetBack := login{uplink: here, until: now.Add(loginTime)}, login{uplink: here, until: now}, login{uplink: here, until: now.Add(time.Hour)}
	if !open.holdsOn(here) || open.holdsOn(elsewhere) || over.holdsOn(here) || clockSetBack.holdsOn(here) {
		t.Error("a login holds where or when it should not, or not where it should")
	}
}
