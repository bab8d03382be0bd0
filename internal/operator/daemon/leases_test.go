package daemon

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyADHCPServerThatTheMeshWouldCutOffIsAClash(t *testing.T) {
	servers := dhcpServersIn("ROUTER=100.99.0.1\nSERVER_ADDRESS=10.0.0.1\nSERVER_ADDRESS=100.100.0.67\nSERVER_ADDRESS=100.101.0.67\n" +
		"[dhcp4]\ndhcp4.dhcp_server_identifier=100.64.0.1\ndhcp4.dhcp_server_identifier=100.100.0.67\n")
	plan := meshPlan{tun: "mesh0", exclude: []netip.Prefix{netip.MustParsePrefix("100.101.0.0/16")}}
	found := plan.dhcpClashes(append(servers, netip.Addr{}))
	if len(found) != 2 || !strings.Contains(found[0].Next, "100.64.0.1/32") || !strings.Contains(found[1].Next, "100.100.0.67/32") {
		t.Errorf("the clashes are %v", found)
	}
	if found := new(meshPlan).dhcpClashes(servers); len(found) > 0 {
		t.Errorf("userspace networking has the clashes %v", found)
	}
}
