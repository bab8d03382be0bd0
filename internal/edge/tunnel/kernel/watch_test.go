package kernel

import (
	"errors"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	nl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

func TestOnlyAChangeThatCanBearOnTheMeshPromptsALook(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if _, err := exec.LookPath("nft"); err != nil || unix.Unshare(unix.CLONE_NEWNET) != nil {
		t.Skip("this needs nft and root")
	}
	run := func(script string) {
		if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, said)
		}
	}
	run("ip link set lo up; ip link add eth0 up type bridge; ip address add 10.0.0.2/24 dev eth0")
	d := &Device{config: config{exclude: []netip.Prefix{netip.MustParsePrefix("100.100.0.0/16")}}}
	routes, routesErr := nl.Dial(unix.NETLINK_ROUTE, &nl.Config{Groups: unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE})
	firewall, firewallErr := nl.Dial(unix.NETLINK_NETFILTER, &nl.Config{Groups: 1 << (unix.NFNLGRP_NFTABLES - 1)})
	if err := errors.Join(routesErr, firewallErr); err != nil {
		t.Fatal(err)
	}
	defer routes.Close()
	defer firewall.Close()
	for _, c := range []struct {
		script  string
		matters bool
	}{
		{"ip route add 192.0.2.0/24 via 10.0.0.1", false},
		{"ip route add 100.100.3.4 dev eth0", false},
		{"ip route add 100.64.0.9 dev eth0", true},
		{"ip route add default via 10.0.0.1 table 5", true},
		{"ip route add 198.51.100.0/24 via 100.64.0.1 dev eth0 onlink", true},
		{"ip route add 100.100.3.5 dev eth0 table 7411", true},
		{"ip rule add priority 5 to 192.0.2.1 table 5", false},
		{"ip rule add priority 900 table 5", false},
		{"ip rule add priority 5 not to 192.0.2.1 table 6", true},
		{"ip rule add priority 741 table 5", true},
		{"nft add table ip other", false},
		{"nft add chain ip other meshlock", false},
		{"nft add table ip meshlock", true},
		{"nft add chain ip meshlock more", true},
		{"nft add rule ip meshlock more accept", true},
	} {
		run(c.script)
		socket, matters := routes, d.isAboutMeshRoute
		if c.script[0] == 'n' {
			socket, matters = firewall, isAboutFence
		}
		announced, err := socket.Receive()
		if err != nil || slices.ContainsFunc(announced, matters) != c.matters {
			t.Errorf("%s should matter: %t, %v", c.script, c.matters, err)
		}
		if socket == firewall { // each transaction ends in an announcement of its own
			if closing, err := socket.Receive(); err != nil || slices.ContainsFunc(closing, matters) {
				t.Errorf("the end of %s matters, or: %v", c.script, err)
			}
		}
	}
}
