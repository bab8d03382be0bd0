package hosts

import (
	"fmt"
	"strings"
	"testing"
)

// sendBound sends a datagram from a socket that is bound to eth0, which Linux does even without a route.
const sendBound = `perl -MSocket -e 'socket S, AF_INET, SOCK_DGRAM, 0; setsockopt S, SOL_SOCKET, 25, "eth0" or die;
	send S, "%s", 0, sockaddr_in 9, inet_aton "%s"'`

func TestNoPacketForAMeshAddressLeavesByAnotherInterface(t *testing.T) {
	need(t, "curl", "nft")
	t.Parallel()
	const excluded = "100.100.0.1"
	s := newSite(t)
	h, guest, stranger := s.add("web1", 1), s.add("guest", 2), s.add("stranger", 254)
	h.run(`dpkg -i meshlock_*.deb; ip route add default via 10.0.0.254; cd /proc/sys/net/ipv4; echo 1 >ip_forward
		for conf in all eth0; do echo 0 >conf/$conf/send_redirects; done`)
	guest.run("ip route add default via 10.0.0.1")
	stranger.run("ip address add %s/32 dev eth0; ip address add %s/32 dev eth0", aMeshAddress, excluded)
	stranger.startServer()

	ways := []struct{ name, open, shut string }{
		{"default", "", ""},
		{"lan", "ip address add 100.64.0.200/24 dev eth0", "ip address delete 100.64.0.200/24 dev eth0"},
		{"route", "ip route add 100.64.0.9 via 10.0.0.254", "ip route delete 100.64.0.9"},
		{"rule", "ip route replace default via 10.0.0.254 table 5; ip rule add priority 5 to 100.64.0.0/10 table 5", "ip rule delete priority 5"},
	}
	// The packets for the excluded address come last, and show that the others would have arrived.
	try := func(state string, leaks bool) {
		t.Helper()
		for _, way := range ways {
			h.run("%s", way.open)
			for sender, send := range map[string]func(word, to string){
				"plain":     func(word, to string) { h.run("echo %s >/dev/udp/%s/9 || true", word, to) },
				"bound":     func(word, to string) { h.run(sendBound, word, to) },
				"forwarded": func(word, to string) { guest.run("echo %s >/dev/udp/%s/9 || true", word, to) },
			} {
				word := fmt.Sprintf("%s-%s-%s", state, way.name, sender)
				send(word+"-secret", aMeshAddress)
				send(word+"-last", excluded)
				stranger.await("grep %s-last server.log", word)
				if leaks {
					stranger.await("grep %s-secret server.log", word)
				}
			}
			h.run("%s", way.shut)
		}
	}
	try("unfenced", true)
	h.enrol("--exclude 100.100.0.0/16")
	h.reboot()
	try("booted", false)
	h.run("systemctl start meshlock-agent")
	try("running", false)
	h.run("kill -STOP $(cat /run/meshlock-agent.pid); nft flush ruleset; ip route flush type unreachable")
	try("paused", false)
	h.run("kill -CONT $(cat /run/meshlock-agent.pid)")
	h.await("nft list table meshlock")
	h.run("kill -KILL $(cat /run/meshlock-agent.pid); while ip link show meshlock0; do sleep 0.05; done")
	try("killed", false)
	for line := range strings.Lines(stranger.run("grep secret server.log")) {
		if !strings.Contains(line, "unfenced") {
			t.Errorf("a stranger received: %s", line)
		}
	}

	t.Log("a range that is no longer excluded is fenced again")
	h.run(`meshlock agent configure --exclude ""`)
	h.run("systemctl start meshlock-fence")
	contains(t, h.refuse("echo secret >/dev/udp/%s/9", excluded), "No route to host")
	h.run("test $(ip route show type unreachable | wc -l) = 1")
}

func TestOnlyAPartOfTheMeshCanBeExcluded(t *testing.T) {
	need(t)
	t.Parallel()
	h := installed(t)
	for _, bad := range []string{"100.64.0.0/10", "0.0.0.0/0", "10.0.0.0/24", "100.100.0.1", "100.100.0.1/16", "::ffff:100.100.0.0/112", "lan"} {
		contains(t, h.refuse("meshlock agent configure --exclude %s", bad), "is not a part of 100.64.0.0/10")
	}
	contains(t, h.refuse("meshlock agent configure --exclude=100.100.{0..16}.1/32"), "at most 16")
	h.enrol("--exclude=100.{70..85}.1.1/32")
	h.run("ip route add default via 10.0.0.254; systemctl start meshlock-agent")
	contains(t, h.run("ip route get 100.85.1.1"), "via 10.0.0.254")
	h.refuse("ip route get 100.85.1.0")
	h.refuse("ip route get 100.85.1.2")
}

func TestALANInTheMeshsRangeIsNamedAndWorksOnceExcluded(t *testing.T) {
	p := newPair(t)
	inside := p.add("inside", 5)
	p.core.run("ip address add 100.90.0.1/20 dev eth0; echo 1 >/proc/sys/net/ipv4/ip_forward")
	p.b.run("ip route add default via %s", p.core.address)
	inside.run("ip address flush dev eth0; ip address add 100.90.0.2/20 dev eth0; ip route add 10.0.0.0/24 via 100.90.0.1") // it is no uplink
	p.prepare(inside)

	const clash = "100.90.0.0/20 on eth0 lies in the mesh's range, 100.64.0.0/10"
	contains(t, inside.refuse("meshlock join <token"), clash, "--exclude")
	contains(t, inside.refuse("meshlock doctor"), clash)
	inside.run("test -z \"$(nft list ruleset)\"; meshlock join --exclude 100.90.0.0/20 <token")

	p.b.await("(meshlock ping inside 2>&1 || true) | grep '100.90.0.2:7411: .*which the mesh uses too'")
	p.b.run("meshlock agent configure --exclude 100.90.0.0/20; systemctl restart meshlock-agent")
	inside.await("curl -sS --max-time 2 http://%s/", p.b.meshAddress())
	p.b.run("meshlock ping --count 1 inside")
	inside.untroubled()
	p.b.untroubled()

	p.b.run("meshlock agent configure --exclude 100.64.0.0/24; systemctl restart meshlock-agent")
	p.b.await("meshlock doctor | grep 'packets for it leave in clear'")
}

// Such a host cannot be told from one on a carrier's NAT until it has joined.
func TestALANInTheMeshsRangeThatIsTheUplinkIsNamedAfterTheJoin(t *testing.T) {
	p := newPair(t)
	inside := p.add("inside", 5)
	p.core.run("ip address add 100.90.0.1/20 dev eth0; echo 1 >/proc/sys/net/ipv4/ip_forward")
	p.b.run("ip route add default via %s", p.core.address)
	inside.run("ip address flush dev eth0; ip address add 100.90.0.2/20 dev eth0; ip route add default via 100.90.0.1")
	p.prepare(inside)

	const cause = "100.90.0.2:7411 lies in the mesh.s range"
	inside.run("meshlock join <token")
	inside.await("meshlock status | grep '%s'", cause)
	contains(t, inside.run("meshlock doctor"), "100.90.0.2:7411 lies in the mesh's range", "--exclude")
	p.b.await("(meshlock ping inside 2>&1 || true) | grep '100.90.0.2:7411: .*which the mesh uses too'")

	const exclude = "meshlock agent configure --exclude 100.90.0.0/20; systemctl restart meshlock-agent"
	inside.run(exclude)
	p.b.run(exclude)
	inside.await("curl -sS --max-time 2 http://%s/", p.b.meshAddress())
	p.b.run("meshlock ping --count 1 inside")
	inside.untroubled()
	p.b.untroubled()
}

func TestAReplicaInTheMeshsRangeIsNamed(t *testing.T) {
	s := found(t, "100.90.0.1")
	h := s.add("a", 2)
	h.run("ip route add default via 10.0.0.1")
	s.prepare(h)
	contains(t, h.refuse("meshlock join <token"), "the replica at 100.90.0.1:7410 lies in the mesh's range", "--exclude 100.90.0.1/32")
	h.run("meshlock join --exclude 100.90.0.1/32 <token")
	h.untroubled()
}

func TestAMachineThatRoamsIntoTheMeshsRangeKeepsItsPeers(t *testing.T) {
	p := newPair(t)
	// Its way to the replica is now a gateway in that range, which has to learn its hardware address.
	p.core.run("ip address add 100.64.0.254/24 dev eth0")
	p.a.run(`echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; ip address add 100.64.0.200/24 dev eth0
		ip route add %s via 100.64.0.254 src %s`, p.core.address, p.a.address)
	p.a.await("meshlock status | grep '100.64.0.0/24 on eth0 lies in the mesh'")
	contains(t, p.a.run("meshlock doctor"), "100.64.0.0/24 on eth0", "--exclude")
	p.core.await(`meshlock fleet | grep "network in the mesh's range"`)
	p.talk()
	p.core.run(`echo 2 >/proc/sys/net/ipv4/conf/all/arp_announce; ip route add %[1]s via 100.64.0.200 src %[2]s
		ip neighbour flush all; : </dev/tcp/%[1]s/7411`, p.a.address, p.core.address)

	p.a.run("ip route delete %s; ip address delete 100.64.0.200/24 dev eth0", p.core.address)
	p.a.untroubled()
}
