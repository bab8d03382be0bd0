package hosts

import (
	"net"
	"os"
	"testing"

	"github.com/miekg/dns"
)

// serveLANNames is the resolver that a site has without the mesh. It knows lan.example, which is the host b.
func serveLANNames() {
	check(dns.ListenAndServe("10.0.0.1:53", "udp", dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply, q := new(dns.Msg).SetReply(query), query.Question[0]
		reply.RecursionAvailable = true
		if q.Name != "lan.example." {
			reply.Rcode = dns.RcodeNameError
		} else if q.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(10, 0, 0, 3)}}
		}
		check(w.WriteMsg(reply))
	})))
}

const lanNames = "names"

func newNamedPair(t *testing.T) *pair {
	need(t, "dig")
	p := newPair(t)
	p.core.run("%s=%s %s >resolver.log 2>&1 &", serverVariable, lanNames, must(os.Executable()))
	p.a.useResolvers("10.0.0.1")
	p.a.await(curlTheLAN)
	return p
}

// curlTheLAN fails if a resolver that stays silent comes first, since that costs five seconds.
const curlTheLAN = "curl -sS --max-time 4 http://lan.example/"

const killAgent = "pid=$(cat /run/meshlock-agent.pid); kill -KILL $pid; while [ -d /proc/$pid ]; do sleep 0.05; done"

func (h *host) useResolvers(addresses string) {
	h.run(`rm -f /etc/resolv.conf; printf 'nameserver %%s\n' %s >/etc/resolv.conf`, addresses)
}

// followNames takes the commands by which a asks its agent and calls b. It ends with b denied, and the replica down.
func (p *pair) followNames(dig, curl string) {
	t, server := p.t, p.b.meshAddress()
	odd := p.add("c", 4)
	p.prepare(odd)
	odd.run("meshlock join --name 'Till 7' <token")
	label := p.core.await(`meshlock show 'Till 7' | grep -o 'name-.*\.mesh\.internal'`)
	p.a.await("%s +short %s | grep -Fx %s", dig, label, odd.meshAddress())

	p.core.run("systemctl stop meshlock-replica; systemctl stop meshlock-signer")
	contains(t, p.a.await("%s --max-time 2 http://b.mesh.internal/", curl), "hello")
	for _, transport := range []string{"+notcp", "+tcp"} {
		contains(t, p.a.run("%s %s B.mesh.internal", dig, transport), "\t0\tIN\tA\t"+server)
		contains(t, p.a.run("%s %s +short -x %s", dig, transport, server), "b.mesh.internal.")
		contains(t, p.a.run("%s %s b.mesh.internal AAAA", dig, transport), "NOERROR", "ANSWER: 0")
		contains(t, p.a.run("%s %s nobody.mesh.internal", dig, transport), "NXDOMAIN")
		contains(t, p.a.run("%s %s lan.example", dig, transport), "REFUSED")
	}

	p.core.run("systemctl start meshlock-replica; systemctl start meshlock-signer")
	p.core.await("meshlock token create >/dev/null")
	p.core.run("systemctl stop meshlock-replica; meshlock revoke --yes b >revoke.log 2>&1 &")
	p.a.await("%s b.mesh.internal | grep NXDOMAIN", dig)
	contains(t, p.a.run("%s -x %s", dig, server), "ANSWER: 0")
}

func TestA5CurlAndDigResolveNamesWithAnInterface(t *testing.T) {
	p := newNamedPair(t)
	const dig = "dig @100.64.0.0"
	p.a.run("systemctl restart meshlock-agent; test \"$(cat /etc/resolv.conf)\" = 'nameserver 10.0.0.1'")
	contains(t, p.a.await("meshlock status"), "put `nameserver 100.64.0.0` first in /etc/resolv.conf")
	p.a.useResolvers("100.64.0.0 10.0.0.1")
	p.a.run(curlTheLAN)
	p.a.run(killAgent)
	p.a.run(curlTheLAN)
	p.a.run("systemctl start meshlock-agent")
	p.a.untroubled()

	container := p.masqueraded()
	container.await("%s +short b.mesh.internal | grep -Fx %s", dig, p.b.meshAddress())
	contains(t, container.run("%s b.mesh.internal MX", dig), "NOERROR")
	p.a.run("nft flush ruleset") // so that it forwards for the LAN, and masquerades nobody
	p.core.run("ip route add 100.64.0.0/32 via %s", p.a.address)
	p.core.refuse("%s +tries=1 +time=1 b.mesh.internal", dig)
	p.b.refuse("dig @%s +tries=1 +time=1 b.mesh.internal", p.a.meshAddress())

	p.followNames(dig, "curl -sS")
	p.a.run("meshlock agent configure --dns off; systemctl restart meshlock-agent")
	p.a.refuse("%s +tries=1 +time=1 a.mesh.internal", dig)
}

func TestA5CurlAndDigResolveNamesInUserspace(t *testing.T) {
	p := newNamedPair(t)
	contains(t, p.a.refuse("meshlock agent configure --dns 0.0.0.0:5300"), "loopback")
	p.a.run("meshlock agent configure --socks 127.0.0.1:1080 --dns 127.0.0.1:5300; systemctl restart meshlock-agent")
	p.followNames("dig @127.0.0.1 -p 5300", "curl -sS --socks5-hostname 127.0.0.1:1080")
}

// Installing systemd-resolved replaces a machine's resolver, so this test takes the package as a file and installs it on a host of its own.
func TestSystemdResolvedSendsTheAgentOnlyTheMeshsNames(t *testing.T) {
	deb := os.Getenv("RESOLVED_DEB")
	if deb == "" {
		t.Skip("needs RESOLVED_DEB, the path of the file from `apt-get download systemd-resolved`")
	}
	need(t, "dbus-daemon", "/usr/lib/polkit-1/polkitd")
	p := newNamedPair(t)
	const curlTheMesh = "curl -sS --max-time 2 http://b.mesh.internal/"
	p.a.run(`dpkg -i %s; mkdir -p /run/dbus /run/systemd; dbus-daemon --system --fork
		echo DNS=10.0.0.1 >>/etc/systemd/resolved.conf
		/usr/lib/polkit-1/polkitd >/run/meshlock-polkit.log 2>&1 &
		/lib/systemd/systemd-resolved >/run/meshlock-resolved.log 2>&1 &`, deb)
	p.a.useResolvers("127.0.0.53")
	p.a.await("status=$(meshlock status); echo \"$status\"; grep 'through systemd-resolved' <<<$status")
	contains(t, p.a.run("resolvectl status meshlock0"), "-DefaultRoute", "~mesh.internal", "100.64.0.0")
	p.a.await(curlTheMesh)
	p.a.run(curlTheLAN)
	p.a.untroubled()

	p.a.run("ip link delete meshlock0")
	p.a.await(curlTheMesh)
	p.a.run(killAgent)
	p.a.run(curlTheLAN)
	p.a.run("systemctl start meshlock-agent")
	p.a.await(curlTheMesh)

	p.core.run("meshlock revoke --yes b")
	p.a.await("dig @100.64.0.0 b.mesh.internal | grep NXDOMAIN")
	contains(t, p.a.run("dig b.mesh.internal"), "NXDOMAIN")
}
