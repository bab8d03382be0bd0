package hosts

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
)

// These tests are about the host's other programs and other traffic, which the agent must neither harm nor pay for.

// The carrier's router has the address 100.100.0.1, and a narrow link beyond it.
func TestPathDiscoveryWorksThroughARouterInTheMeshsRange(t *testing.T) {
	p := newPair(t)
	gateway, carrier, outside := p.add("gateway", 254), p.boot("carrier"), p.boot("outside")
	gateway.cable("wan", carrier, "customer")
	carrier.cable("narrow", outside, "eth0")
	const route = "echo 1 >/proc/sys/net/ipv4/ip_forward; echo 0 >/proc/sys/net/ipv4/icmp_ratelimit; "
	gateway.run(route + "ip address add 100.100.0.2/24 dev wan; ip link set wan up; ip route add default via 100.100.0.1")
	carrier.run(route + `ip address add 100.100.0.1/24 dev customer; ip link set customer up; ip route add 10.0.0.0/24 via 100.100.0.2
		ip address add 192.0.2.1/24 dev narrow; ip link set narrow up mtu 1400`)
	outside.run("ip address add 192.0.2.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.0.2.1")
	p.a.run("ip route add default via 10.0.0.254")
	for _, state := range []string{"rp_filter 0", "rp_filter 1", "rp_filter 2", "systemctl stop meshlock-agent"} {
		p.a.run("rp_filter() { echo $1 >/proc/sys/net/ipv4/conf/all/rp_filter; }; %s; ip route flush cache", state)
		p.a.run("route=$(ip route get 192.0.2.2); ! grep mtu <<<$route")
		p.a.await("printf '%%-1450s' wide >/dev/udp/192.0.2.2/9; route=$(ip route get 192.0.2.2); grep 'mtu 1400' <<<$route")
	}
	p.a.startServer()
	carrier.run("echo router >/dev/udp/%s/9", p.a.address)
	gateway.run("echo last >/dev/udp/%s/9", p.a.address)
	if strings.Contains(p.a.await("grep -q last server.log; cat server.log"), "router") {
		t.Error("the router's other packets pass the fence too")
	}
}

// agentsShare returns the percentage of a core that the agent takes while a script is repeated.
func (h *host) agentsShare(script string) int {
	const seconds = 5
	ticks := func() int {
		return must(strconv.Atoi(h.run("awk '{print $14 + $15}' /proc/$(cat /run/meshlock-agent.pid)/stat")))
	}
	before, began := ticks(), time.Now()
	h.run("while [ $SECONDS -lt %d ]; do %s; sleep 0.05; done", seconds, script)
	return int(float64(ticks()-before) / time.Since(began).Seconds())
}

func TestOtherProgramsChainsRoutesAndRulesCostTheAgentLittle(t *testing.T) {
	p := newPair(t)
	p.a.run(`(echo 'add table ip other; add set ip other banned { type ipv4_addr; }'; seq 20000 | sed 's/^/add chain ip other c/') | nft -f -
		perl -e 'printf "route add 11.%%d.%%d.0/24 via 10.0.0.1\n", $_ >> 8, $_ & 255 for 1..60000;
			printf "rule add priority 512 to 12.0.%%d.%%d table 5\n", $_ >> 8, $_ & 255 for 1..1000' | ip -batch -`)
	for _, churn := range []string{
		"nft 'add element ip other banned { 192.0.2.1 }'; nft 'delete element ip other banned { 192.0.2.1 }'",
		"ip route add 192.0.2.0/24 via 10.0.0.1; ip route delete 192.0.2.0/24",
		"ip rule add priority 512 from 192.0.2.1 table 5; ip rule delete priority 512 from 192.0.2.1",
		"ip link add va type veth peer name vb; ip link delete va",
	} {
		share := p.a.agentsShare(churn)
		t.Logf("%d%% of a core for: %s", share, churn)
		if share >= 10 {
			t.Error("that is too much")
		}
	}
	p.a.run("ip link set meshlock0 down; nft delete table meshlock")
	p.talk()
	p.a.await("nft list table meshlock")
}

func TestInterfacesThatComeAndGoNeverShutOutTheHostsContainers(t *testing.T) {
	p := newPair(t)
	p.b.run(`ip link add guests up type bridge; ip address add 172.17.0.1/24 dev guests
		for n in {2..41}; do ip netns add c$n; ip link add port$n master guests up type veth peer name eth0 netns c$n
			ip -n c$n address add 172.17.0.$n/24 dev eth0; ip -n c$n link set eth0 up; done
		ip link set guests address 02:00:00:00:00:01; ip -n c2 route add default via 172.17.0.1`)
	own := p.b.meshAddress()
	p.b.await("ip netns exec c2 curl -sS --max-time 2 http://%s/", own)
	const datagrams = 500
	p.b.run(`(while :; do ip link add va type veth peer name vb; ip link delete va; done) &
		(while :; do ip netns add brief; ip link add brief master guests up type veth peer name eth0 netns brief; sleep 0.05
			ip netns delete brief; while ip link show brief; do sleep 0.02; done; done) >/dev/null 2>&1 & trap "kill %%1 %%2" EXIT
		ip netns exec c2 bash -c 'for n in {1..%d}; do echo counted >/dev/udp/%s/9; sleep 0.02; done; echo last >/dev/udp/172.17.0.1/9'`, datagrams, own)
	if got := p.b.await("grep -q last server.log; grep -c counted server.log"); got != fmt.Sprint(datagrams) {
		t.Errorf("%s of %d datagrams arrived", got, datagrams)
	}
}

func TestAnUpgradeRestartsOnlyWhatTheHostsPolicyAllows(t *testing.T) {
	need(t)
	t.Parallel()
	h := installed(t)
	h.run(`mkdir -p stubs /run/systemd/system; printf '#!/bin/sh\necho "$*" >>%s/calls\n' >stubs/systemctl
		printf '#!/bin/sh\ncase $1 in *replica*) exit 101;; esac\n' >/usr/sbin/policy-rc.d; chmod +x stubs/* /usr/sbin/policy-rc.d
		export PATH=$HOME/stubs:$PATH; dpkg -i meshlock_*.deb; dpkg --remove meshlock`, h.dir)
	calls := h.run("grep -v disable calls")
	contains(t, calls, "restart meshlock-fence", "try-restart meshlock-agent", "try-restart meshlock-signer", "stop meshlock-agent")
	if strings.Contains(calls, "replica") {
		t.Errorf("the replica was restarted or stopped:\n%s", calls)
	}
}

// Recent kernels forbid rules that change packets in such a container.
func TestTheFenceIsSetInAContainerWithUsersOfItsOwn(t *testing.T) {
	need(t, "nft")
	t.Parallel()
	h := installed(t)
	h.run("mkdir -p own/data; touch own/data/keys")
	rules := h.run("unshare --user --map-root-user --net sh -ec 'ip link set lo up; meshlock agent fence --dir own; nft list table meshlock'")
	contains(t, rules, "destination-unreachable", "ip saddr 100.64.0.0/10 drop")
}
