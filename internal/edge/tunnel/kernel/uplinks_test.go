package kernel

import (
	"net/netip"
	"os/exec"
	"slices"
	"testing"
)

func shell(t *testing.T, script string) {
	t.Helper()
	if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

func TestEveryFormOfDefaultRouteNamesItsCarriersGateways(t *testing.T) {
	const both = "nexthop via 100.70.1.1 nexthop via 100.70.2.1"
	for name, route := range map[string]string{
		"two next hops": "ip route add default " + both,
		"another table": "ip route add default table 100 " + both,
		"a group of next hops": `echo 0 >/proc/sys/net/ipv4/nexthop_compat_mode
			ip nexthop add id 1 via 100.70.1.1 dev wan1; ip nexthop add id 2 via 100.70.2.1 dev wan2; ip nexthop add id 3 group 1/2; ip route add default nhid 3`,
	} {
		t.Run(name, func(t *testing.T) {
			behind(t, "input priority 0; accept")
			// The other VPN is a clash, even as an exit node.
			shell(t, `ip link add wan1 type veth peer name wan2; for n in 1 2; do ip link set wan$n up; ip address add 100.70.$n.9/24 dev wan$n; done
				ip route add 100.99.0.0/24 dev guest0 table 52; ip route add default dev guest0 table 52; `+route)
			clashes, gateways, err := Clashes("mesh0")
			if err != nil || len(gateways) != 2 || !slices.Equal(clashes, []Clash{{netip.MustParsePrefix("100.99.0.0/24"), "guest0"}}) {
				t.Errorf("clashes %v, gateways %v: %v", clashes, gateways, err)
			}
			routes, _ := meshRoutes()
			if rules, err := gatewayRules(routes, -1, netip.Addr{}); len(rules) != 2 {
				t.Errorf("the gateways' rules are %v: %v", rules, err)
			}
		})
	}
}

func TestASecondNetworkWithItsOwnTableIsNoUplink(t *testing.T) {
	behind(t, "input priority 0; accept")
	shell(t, `ip link add wan type veth peer name office; ip link set wan up; ip link set office up
		ip address add 192.0.2.9/24 dev wan; ip route add default via 192.0.2.1
		ip address add 100.96.0.2/24 dev office; ip route add default via 100.96.0.1 table 200`)
	if clashes, _, err := Clashes("mesh0"); err != nil || !slices.Equal(clashes, []Clash{{netip.MustParsePrefix("100.96.0.0/24"), "office"}}) {
		t.Errorf("clashes %v: %v", clashes, err)
	}
}
