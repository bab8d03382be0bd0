package hosts

import "testing"

// relay joins a machine at 10.0.0.n, and names it as a relay.
func (s *site) relay(name string, n int, addresses string) *host {
	hub := s.add(name, n)
	s.prepare(hub)
	hub.run("echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start; meshlock join --depot hub <token")
	s.hosts["core"].run("meshlock relay add --yes %s %s", name, addresses)
	return hub
}

func (h *host) fetchesFrom(server *host) {
	h.t.Helper()
	contains(h.t, h.await("curl -sS --max-time 2 http://%s/", server.meshAddress()), "hello "+h.meshAddress())
}

// The second lease is of the whole range, with a gateway that has the relay's mesh address.
func TestAMachineOnACarriersNATJoinsAndRoamsWithNoFlag(t *testing.T) {
	s := found(t, "10.0.0.1")
	need(t, "socat")
	hub, office, carrier, van := s.relay("hub", 2, ""), s.add("office", 3), s.add("carrier", 4), s.add("van", 5)
	s.prepare(office)
	office.run("meshlock join --depot office <token")
	van.run("ip link delete eth0; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; mkdir -p /run/systemd/netif/leases")
	carrier.cable("radio", van, "wwan0")
	carrier.run(`ip link set radio up; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip carrier { chain out { type nat hook postrouting priority srcnat; oifname "eth0" masquerade random; }; }'
		socat UDP4-RECVFROM:67,fork PIPE >/dev/null 2>&1 &`)
	lease := func(address, gateway string, bits int) {
		carrier.run("ip address flush dev radio; ip address add %s/%d dev radio", gateway, bits)
		van.run(`ip address flush dev wwan0; ip link set wwan0 up; ip address add %s/%d dev wwan0; ip route add default via %[3]s
			echo SERVER_ADDRESS=%[3]s >/run/systemd/netif/leases/2`, address, bits, gateway)
	}
	works := func(address, gateway string) {
		s.hosts["core"].await("meshlock show van | grep %s", address)
		office.fetchesFrom(van)
		van.fetchesFrom(office)
		van.fetchesFrom(hub)
		van.await("echo renewal | socat -t1 - UDP4:%s:67,bind=%s:68 | grep renewal", gateway, address)
		for _, h := range []*host{van, office, hub} {
			h.untroubled()
		}
	}
	lease("100.72.0.3", "100.72.0.1", 24)
	s.prepare(van)
	van.run("meshlock join --depot vans <token")
	for _, h := range []*host{van, office, hub} {
		h.startServer()
	}
	works("100.72.0.3", "100.72.0.1")
	lease("100.99.7.7", hub.meshAddress(), 10)
	works("100.99.7.7", hub.meshAddress())

	t.Log("the ports of DHCP are no way to the mesh address")
	van.run("socat -u UDP4-RECV:68 CREATE:heard >/dev/null 2>&1 &")
	carrier.run("ip route add %s via 100.99.7.7", van.meshAddress())
	carrier.await(`for to in %s 100.99.7.7; do printf '\0\103\0\104\0\30\0\0%%-16s' $to | socat -u - IP4-SENDTO:$to:17; done; grep 100.99.7.7 ../van/heard`, van.meshAddress())
	van.refuse("grep %s heard", van.meshAddress())
}

// connectProxy is run by socat for each client. Like most proxies it wants a password, and allows only some ports.
const connectProxy = `read -r _ target _
while read -r header && [ ${#header} -gt 1 ]; do [[ $header != *ZGVwb3Q6czNjcmV0* ]] || known=1; done
[ "$known" ] || exec printf "HTTP/1.1 407 Who\r\n\r\n"
[[ $target =~ :(443|7410)$ ]] || exec printf "HTTP/1.1 403 No\r\n\r\n"
printf "HTTP/1.1 200 OK\r\n\r\n"
exec socat - TCP:$target,nodelay`

func TestASiteWithOnlyAProxyJoinsCallsAndIsCalled(t *testing.T) {
	s := found(t, "10.0.0.1")
	need(t, "socat")
	s.relay("hub", 2, "--address :7413 --address :443")
	office, proxy, till := s.add("office", 3), s.add("proxy", 4), s.add("till", 5)
	s.prepare(office)
	office.run("meshlock join --depot office <token")
	till.run("ip link delete eth0")
	proxy.cable("inside", till, "eth0")
	proxy.run(`ip address add 192.168.1.1/24 dev inside; ip link set inside up; echo 0 >/proc/sys/net/ipv4/ip_forward; echo '%s' >connect
		socat TCP-LISTEN:3128,fork,nodelay 'EXEC:bash connect' >/dev/null 2>&1 &`, connectProxy)
	till.run("ip address add 192.168.1.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1")
	s.prepare(till)
	const setProxy = "echo HTTPS_PROXY=http://depot:%s@192.168.1.1:3128 >/etc/default/meshlock; systemctl restart meshlock-agent"

	till.run(setProxy, "wrong")
	contains(t, till.refuse("meshlock join --depot shop --timeout 8s <token"), "the proxy at 192.168.1.1:3128", "407")
	till.run(setProxy, "s3cret")
	till.run("meshlock join --depot shop <token")
	office.startServer()
	till.startServer()
	office.fetchesFrom(till)
	till.fetchesFrom(office)
	contains(t, till.run("meshlock ping office"), "through the relay hub at 10.0.0.2:443, by TLS")
	till.run("meshlock rotate; set -a; . /etc/default/meshlock; meshlock doctor")

	s.hosts["core"].run("meshlock revoke --yes --wait office")
	contains(t, till.refuse("meshlock ping %s", office.meshAddress()), "revoked")
}

func TestARelayWithBothIPVersionsJoinsHostsThatHaveOne(t *testing.T) {
	s := found(t, "core")
	hub, both, four, six := s.add("hub", 3), s.add("both", 2), s.add("four", 4), s.add("six", 6)
	for n, h := range map[int]*host{1: s.hosts["core"], 2: both, 3: hub, 6: six} {
		h.run("ip address add 2001:db8::%d/64 dev eth0 nodad", n)
	}
	six.run("ip -4 address flush dev eth0")
	s.joinNamed(hub, "--depot hub")
	s.hosts["core"].run("meshlock relay add --yes hub --address 10.0.0.3:7413 --address [2001:db8::3]:7413")
	for _, h := range []*host{both, four, six} {
		s.joinNamed(h, "--depot "+h.name)
		h.startServer()
	}
	six.fetchesFrom(both)
	four.fetchesFrom(six)
	six.untroubled()
	four.untroubled()
}
