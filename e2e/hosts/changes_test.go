package hosts

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheAgentRepairsOrReportsWhatTakesOnePeer(t *testing.T) {
	p := newPair(t)
	p.a.run("(%s) >before", settings)
	for _, damage := range []string{
		fmt.Sprintf("ip route add %s via 10.0.0.1 table 7411", p.b.meshAddress()),
		fmt.Sprintf("ip route add blackhole %s table 7411", p.b.meshAddress()),
		"ip route add 100.64.0.0/10 dev eth0 table 7411",
		fmt.Sprintf("ip route delete local %s table local", p.a.meshAddress()),
	} {
		p.survives(damage)
	}
	for _, rule := range []string{"to " + p.b.meshAddress() + " blackhole", "table 5"} {
		p.a.run("ip route replace %s via 10.0.0.1 table 5; ip rule add priority 5 %s", p.b.meshAddress(), rule)
		contains(t, p.a.await("meshlock status | grep -A9 'not ready'"), "leads "+p.b.meshAddress()+"/32 elsewhere")
		p.a.run("ip rule delete priority 5; ip route flush table 5")
		p.a.untroubled()
	}
}

func TestAFirewallThatDropsTheWholeMeshIsNamedAndAnOrdinaryOneIsNot(t *testing.T) {
	p := newPair(t)
	p.a.run("nft 'table ip other { chain input { type filter hook input priority 0; ip saddr 100.64.0.0/10 drop; }; }'")
	p.a.await("meshlock status | grep 'firewall drops even the answers'")
	said := p.a.await("curl -sS --max-time 2 http://%s/ && exit 1; said=$(meshlock status); grep 'drops calls from %[1]s,' <<<$said && echo $said", p.b.meshAddress())
	p.a.run("meshlock doctor")
	if strings.Contains(said, "not ready") {
		t.Errorf("nobody has said that b must get in:\n%s", said)
	}
	p.a.run("meshlock agent configure --must-let-in %s; systemctl restart meshlock-agent", p.b.meshAddress())
	p.a.await("curl -sS --max-time 2 http://%s/ && exit 1; meshlock status | grep 'not ready.*firewall'", p.b.meshAddress())
	contains(t, p.a.refuse("meshlock doctor"), "drops calls from "+p.b.meshAddress())
	contains(t, p.core.run("meshlock fleet || true"), "interface damaged")
	p.a.run("nft insert rule ip other input tcp dport 80 accept")
	p.a.startServer()
	p.b.await("curl -sS --max-time 2 http://%s/", p.a.meshAddress())
	p.a.await("said=$(meshlock status); grep 'firewall drops even' <<<$said && ! grep 'not ready' <<<$said")
	p.a.run("nft insert rule ip other input ct state established accept")
	p.a.untroubled()
	p.talk()
}

func TestAPeerIsReachedThoughAGatewayHasItsAddress(t *testing.T) {
	p := newPair(t)
	p.a.run(`echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; ip link add wwan0 type veth peer name away; ip link set wwan0 up; ip link set away up
		ip address add 100.64.0.200/24 dev wwan0; ip route add default via %s dev wwan0 metric 700`, p.b.meshAddress())
	p.a.await("ip rule | grep ^740:")
	p.talk()
	p.a.run("ip link delete wwan0")
	p.a.await("test -z \"$(ip rule list priority 740)\"")
}

func TestOnlyTheHostsOwnContainersReachItsMeshAddress(t *testing.T) {
	p := newPair(t)
	container, own := p.boot("container"), p.b.meshAddress()
	p.b.cable("port0", container, "eth0")
	p.b.run("ip link add guests type bridge; ip address add 172.17.0.1/24 dev guests; ip link set guests up; ip link set port0 master guests up")
	container.run("ip address add 172.17.0.2/24 dev eth0; ip link set eth0 up; ip route add default via 172.17.0.1")
	contains(t, container.await("curl -sS --max-time 2 http://%s/", own), "hello 172.17.0.2")

	// The packet for the bridge's own address comes last, and shows that the other would have arrived.
	arrives := func(word, source string) bool {
		container.run(`ip route replace %[1]s via 172.17.0.1 src %[2]s; echo %[3]s-mesh >/dev/udp/%[1]s/9; echo %[3]s-last >/dev/udp/172.17.0.1/9`, own, source, word)
		return strings.Contains(p.b.await("grep -q %s-last server.log; cat server.log", word), word+"-mesh")
	}
	if container.run("ip address add %s/32 dev eth0", p.a.meshAddress()); arrives("forged", p.a.meshAddress()) {
		t.Error("a container sent as a peer")
	}
	p.b.run("(echo flush ruleset; nft list ruleset) | nft -f -")

	t.Log("the paused agent takes no look, and yet a new route or port lets nobody in")
	p.b.run("kill -STOP $(cat /run/meshlock-agent.pid); ip route add 192.0.2.0/24 via 172.17.0.2")
	container.run("ip address add 192.0.2.5/32 dev eth0")
	if arrives("routed", "192.0.2.5") || !arrives("own", "172.17.0.2") {
		t.Error("an address behind a gateway was let in, or the container's own was not")
	}
	container = p.boot("neighbour")
	p.b.cable("card", container, "eth0")
	p.b.run("ip link set card master guests up")
	container.run("ip address add 172.17.0.2/24 dev eth0; ip link set eth0 up")
	if arrives("lan", "172.17.0.2") {
		t.Error("a host behind a new port was let in with a container's address")
	}
}

func TestALANBehindTwoBridgesIsNotTakenForContainers(t *testing.T) {
	p := newPair(t)
	neighbour, own := p.boot("neighbour"), p.b.meshAddress()
	p.b.cable("card", neighbour, "eth0")
	p.b.run(`for bridge in lan inner; do ip link add $bridge up type bridge; done; ip link set card master lan up
		ip link add near master inner up type veth peer name far; ip link set far master lan up
		ip address add 192.168.7.1/24 dev inner`)
	neighbour.run("ip address add 192.168.7.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.7.1")
	neighbour.await("curl -sS --max-time 2 http://192.168.7.1/")

	// Once the fence names a later bridge, the agent has seen these.
	container := p.boot("container")
	p.b.cable("port0", container, "eth0")
	container.run("ip address add 172.17.0.2/24 dev eth0")
	p.b.run("ip link add guests up type bridge; ip link set port0 master guests up")
	p.b.await("rules=$(nft list table meshlock); grep guests <<<$rules")
	neighbour.run("echo lan-mesh >/dev/udp/%s/9; echo lan-last >/dev/udp/192.168.7.1/9", own)
	if strings.Contains(p.b.await("grep -q lan-last server.log; cat server.log"), "lan-mesh") {
		t.Error("the LAN reached the mesh address")
	}
}

func TestAnUpgradeRenewsAFenceThatHasRun(t *testing.T) {
	need(t, "nft")
	h := withGateway(t)
	h.enrol("")
	h.run("ip route flush type unreachable; touch /run/meshlock-fence.active; mkdir -p /run/systemd/system; dpkg -i meshlock_*.deb")
	h.fenced()
}

// Some distributions' nftables.service has the default dependencies, and so follows sysinit.target.
func TestTheFenceFollowsEveryKindOfFirewallUnitWithoutACycle(t *testing.T) {
	need(t, "systemd-analyze", "nft")
	h := withGateway(t)
	h.enrol("")
	h.run(`printf '[Unit]\nWants=network-pre.target\nBefore=network-pre.target\n[Service]\nType=oneshot\nExecStart=/bin/true\n' >/lib/systemd/system/nftables.service`)
	boot := h.run("SYSTEMD_LOG_LEVEL=debug systemd-analyze verify --man=no nftables.service 2>&1 || true")
	if contains(t, boot, "Installed new job meshlock-fence.service/start", "meshlock agent fence"); strings.Contains(boot, "ordering cycle") {
		t.Error("the boot has an ordering cycle")
	}
	h.run("nft flush ruleset; $(sed -n 's/^ExecStartPost=-//p' /lib/systemd/system/nftables.service.d/meshlock.conf); nft list table meshlock")
}
