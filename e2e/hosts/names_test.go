package hosts

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

// namesVariable turns the test binary into the LAN's resolver at an address, or into a Go program that looks a name up.
const namesVariable = "HOSTS_TEST_NAMES"

func playForNames(job string) {
	if job == "lookup" {
		fmt.Println(must((&net.Resolver{PreferGo: true}).LookupHost(context.Background(), os.Args[1]))[0])
		return
	}
	// It prints each question, and knows three names for the host b. The answer for one fits in no datagram.
	dns.HandleFunc(".", func(w dns.ResponseWriter, query *dns.Msg) {
		reply, q := new(dns.Msg).SetReply(query), query.Question[0]
		fmt.Println(strings.ToLower(q.Name))
		reply.RecursionAvailable = true
		if q.Name != "lan.example." && q.Name != "printer." && q.Name != "large.example." {
			reply.Rcode = dns.RcodeNameError
		} else if q.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(10, 0, 0, 3)}}
		}
		if q.Name == "large.example." && w.LocalAddr().Network() == "udp" {
			reply.Answer, reply.Truncated = nil, true
		}
		check(w.WriteMsg(reply))
	})
	go func() { check(dns.ListenAndServe(net.JoinHostPort(job, "53"), "tcp", nil)) }()
	check(dns.ListenAndServe(net.JoinHostPort(job, "53"), "udp", nil))
}

func (h *host) startResolver(address string) {
	h.run("%s=%s %s >>../resolver.log 2>&1 &", namesVariable, address, must(os.Executable()))
}

// useResolvers replaces the host's own copy of the file, as a DHCP client does.
func (h *host) useResolvers(addresses string) {
	h.run(`printf 'nameserver %%s\n' %s >/etc/resolv.new; mv /etc/resolv.new /etc/resolv.conf`, addresses)
}

func newNamedPair(t *testing.T) *pair {
	need(t, "dig", "gcc", "musl-gcc", "node")
	p := newPair(t)
	p.core.startResolver("10.0.0.1")
	p.a.useResolvers("10.0.0.1")
	p.a.run("gcc -o glibc %s; musl-gcc -static -o musl %[1]s", must(filepath.Abs("testdata/lookup.c")))
	p.a.await("./glibc lan.example; dig +tcp +short lan.example | grep -Fx 10.0.0.3")
	return p
}

// everyProgramResolves looks a name up once with each.
func (h *host) everyProgramResolves(name, address string) {
	h.t.Helper()
	programs := []string{
		"./glibc", "./musl", namesVariable + "=lookup " + must(os.Executable()), "dig +search +short",
		`node -e 'dns.promises.lookup(process.argv[1]).then(a => console.log(a.address))'`,
		`node -e 'dns.promises.resolve4(process.argv[1]).then(a => console.log(a[0]))'`,
	}
	if !strings.HasPrefix(address, "100.64.") { // only the agent's own server gives mesh names over TCP
		programs = append(programs, "dig +search +short +tcp")
	}
	for _, program := range programs {
		if strings.Contains(program, "resolve4") && !strings.Contains(name, ".") && strings.Contains(h.run("cat /etc/resolv.conf"), "search") {
			continue // it takes no search list
		}
		if got, _, _ := strings.Cut(h.run("%s %s", program, name), " "); got != address {
			h.t.Errorf("%s resolves %s to %q, and not to %s", program, name, got, address)
		}
	}
}

func (p *pair) noMeshNameLeft() {
	p.t.Helper()
	for line := range strings.Lines(p.core.run("cat ../resolver.log")) {
		if name := strings.TrimSpace(line); strings.Contains(name, "mesh.internal") {
			p.t.Errorf("the LAN's resolver was asked about %s", name)
		}
	}
}

const signalAgent = "pid=$(cat /run/meshlock-agent.pid); kill -%s $pid"

func (h *host) killAgent() {
	h.run(signalAgent+"; while [ -d /proc/$pid ]; do sleep 0.05; done", "KILL")
}

// followNames takes the commands by which a asks for names, asks the agent's own server, and calls b. It ends with b denied, and the replica down.
func (p *pair) followNames(dig, digAgent, curl string) {
	t, server := p.t, p.b.meshAddress()
	var addresses []string
	for i, name := range []string{"Till 7", "Web1.Example.com"} {
		odd := p.add(fmt.Sprint("odd", i), 4+i)
		p.prepare(odd)
		odd.run("meshlock join --name '%s' <token", name)
		label := p.core.await(`meshlock show '%s' | grep -o '[^ ]*\.mesh\.internal'`, name)
		addresses = append(addresses, odd.meshAddress())
		p.a.await("%s +short %s | grep -Fx %s", dig, label, addresses[i])
	}
	p.a.await("%s +short -x %s | grep -Fx web1.example.com.mesh.internal.", digAgent, addresses[1])
	p.core.run("meshlock suspend --yes Web1.Example.com")
	p.a.await("%s web1.example.com.mesh.internal | grep NXDOMAIN", dig)
	p.core.run("meshlock resume --yes Web1.Example.com")
	p.a.await("%s +short web1.example.com.mesh.internal | grep -Fx %s", dig, addresses[1])
	p.core.run("meshlock rename --yes Web1.Example.com printer")
	p.a.await("%s +short printer.mesh.internal | grep -Fx %s", dig, addresses[1])
	p.a.run("%s +short printer | grep -Fx 10.0.0.3", dig)
	contains(t, p.a.run("%s web1.example.com.mesh.internal", dig), "NXDOMAIN")

	p.core.run("systemctl stop meshlock-replica; systemctl stop meshlock-signer")
	contains(t, p.a.await("%s --max-time 2 http://b.mesh.internal/", curl), "hello")
	contains(t, p.a.run("meshlock ping b.mesh.internal"), server)
	for _, dig := range []string{dig, digAgent, digAgent + " +tcp"} {
		contains(t, p.a.run("%s B.Mesh.Internal", dig), "\t0\tIN\tA\t"+server)
		contains(t, p.a.run("%s b.mesh.internal AAAA", dig), "NOERROR", "ANSWER: 0")
		contains(t, p.a.run("%s nobody.mesh.internal", dig), "NXDOMAIN")
		contains(t, p.a.run("%s +short lan.example", dig), "10.0.0.3")
	}
	contains(t, p.a.run("%s +tcp +short -x %s", digAgent, server), "b.mesh.internal.")

	p.core.run("systemctl start meshlock-replica; systemctl start meshlock-signer")
	p.core.await("meshlock token create >/dev/null")
	p.core.run("systemctl stop meshlock-replica; meshlock revoke --yes b >revoke.log 2>&1 &")
	p.a.await("%s b.mesh.internal | grep NXDOMAIN", dig)
	contains(t, p.a.run("%s -x %s", digAgent, server), "NXDOMAIN")
	p.noMeshNameLeft()
}

func TestA5NamesFollowTheMachinesWithAnInterface(t *testing.T) {
	p := newNamedPair(t)
	container := p.masqueraded()
	container.useResolvers("100.64.0.0")
	container.run("cp ../a/glibc ../a/musl .")
	container.everyProgramResolves("b.mesh.internal", p.b.meshAddress())
	container.everyProgramResolves("lan.example", "10.0.0.3")
	p.a.run("nft flush ruleset") // so that it forwards for the LAN, and masquerades nobody
	p.core.run("ip route add 100.64.0.0/32 via %s", p.a.address)
	p.core.refuse("dig @100.64.0.0 +tries=1 +time=1 b.mesh.internal")
	port := p.a.run(`nft list ruleset | sed -n 's/.*udp dport \([0-9]*\) iifname.*/\1/p'`)
	p.core.refuse("dig @%s -p %d +tries=1 +time=1 b.mesh.internal", p.a.address, must(strconv.Atoi(port)))
	p.core.refuse("dig @%s -p %d +tries=1 +time=1 stranger || grep stranger ../resolver.log", p.a.address, must(strconv.Atoi(port)))

	p.followNames("dig", "dig @100.64.0.0", "curl -sS")
	p.a.run("meshlock agent configure --dns off; systemctl restart meshlock-agent")
	p.a.refuse("./glibc a.mesh.internal")
}

func TestA5NamesFollowTheMachinesInUserspace(t *testing.T) {
	p := newNamedPair(t)
	contains(t, p.a.refuse("meshlock agent configure --dns 0.0.0.0:5300"), "loopback")
	p.a.run("meshlock agent configure --userspace --socks 127.0.0.1:1080 --dns 127.0.0.1:5300; systemctl restart meshlock-agent")
	contains(t, p.a.await("curl -sS --max-time 2 --socks5-hostname 127.0.0.1:1080 http://B/"), "hello")
	p.followNames("dig @127.0.0.1 -p 5300", "dig @127.0.0.1 -p 5300", "curl -sS --socks5-hostname 127.0.0.1:1080")
}

// likeDocker translates the queries for 127.0.0.11 to another resolver.
const likeDocker = `nft 'table ip docker { chain o { type nat hook output priority -100; ip daddr 127.0.0.11 th dport 53 dnat to 127.0.0.1; }; }'`

// publishedPort translates the queries for a's own address, as Docker does for a resolver in a container.
const publishedPort = `nft 'table ip published {
	chain o { type nat hook output priority -100; ip daddr 10.0.0.2 th dport 53 dnat to 10.0.0.1; }
	chain p { type nat hook postrouting priority 100; ip saddr 10.0.0.0/24 oifname != eth0 snat to 10.0.0.22; }
}'; ip address add 10.0.0.22/24 dev eth0`

func TestA5NamesResolveWhereTheHostTranslatesItsQueries(t *testing.T) {
	p := newNamedPair(t)
	p.a.run(publishedPort)
	p.a.useResolvers(p.a.address + " 10.0.0.1")
	p.a.everyProgramResolves("b.mesh.internal", p.b.meshAddress())
	p.a.run("dig +short @%s printer | grep -Fx 10.0.0.3", p.a.address)

	p.core.run("ip address add 10.0.0.53/24 dev eth0")
	p.core.startResolver("10.0.0.53") // which is not listed
	p.a.await("dig +short +tcp @10.0.0.53 lan.example | grep -Fx 10.0.0.3")
	p.a.refuse("dig +tcp +tries=1 @10.0.0.53 %s.mesh.internal", strings.Repeat("b", 63))
	p.noMeshNameLeft()
}

// strictFirewall lets out only DNS, the mesh and answers, and drops what it cannot place.
const strictFirewall = `nft 'table inet strict {
	chain i { type filter hook input priority 0; policy drop; ct state invalid drop; ct state established accept; iif lo accept; meta l4proto icmpv6 accept; th dport 7410-7412 accept; }
	chain o { type filter hook output priority 0; policy drop; ct state invalid drop; ct state established accept; meta l4proto icmpv6 accept; th dport { 53, 7410-7412 } accept; oifname meshlock0 accept; }
}'`

func TestA5EveryProgramResolvesNamesWhicheverResolverItAsks(t *testing.T) {
	p := newNamedPair(t)
	server := p.b.meshAddress()
	p.core.run("ip address add 10.0.0.53/24 dev eth0; ip address add fd00::1/64 dev eth0 nodad; ip address add fe80::1/64 dev eth0 nodad")
	p.a.run("ip address add fd00::2/64 dev eth0 nodad; sysctl -qw net.ipv4.conf.all.rp_filter=1")
	for _, address := range []string{"10.0.0.53", "fd00::1", "fe80::1%eth0"} {
		p.core.startResolver(address)
	}
	p.a.startResolver("127.0.0.1")
	p.b.startResolver(server)
	for _, resolvers := range []string{"10.0.0.1 10.0.0.53", "fd00::1", "127.0.0.1", server, "127.0.0.11", "10.0.0.53"} {
		switch resolvers {
		case "127.0.0.11":
			p.a.run(likeDocker)
		case "10.0.0.53":
			p.a.run(strictFirewall)
		}
		p.a.useResolvers(resolvers)
		p.a.run("./musl b.mesh.internal 50") // at once
		p.a.await("./glibc lan.example")
		for name, address := range map[string]string{"b.mesh.internal": server, "lan.example": "10.0.0.3", "printer": "10.0.0.3"} {
			p.a.everyProgramResolves(name, address)
		}
	}
	p.a.useResolvers("fe80::1%eth0")
	p.a.await("./glibc printer")
	contains(t, p.a.run("./glibc b.mesh.internal; RES_OPTIONS=use-vc ./glibc printer"), server, "10.0.0.3")

	p.a.useResolvers("10.0.0.1")
	p.a.run("printf 'search short.mesh.internal corp.example\\noptions ndots:5\\n' >>/etc/resolv.conf")
	p.a.await("dig nobody.mesh.internal.corp.example | grep 'flags:.* aa'; : >../resolver.log")
	p.a.everyProgramResolves("b.mesh.internal", server)
	p.a.everyProgramResolves("b", server)
	contains(t, p.a.refuse("./glibc nobody.mesh.internal"), "no such name")
	p.noMeshNameLeft()
	t.Logf("glibc's median in µs: %s", p.a.run("./glibc b.mesh.internal. 2000; ./glibc lan.example. 2000"))
}

func TestA5TheHostKeepsItsDNSWhateverBefallsTheAgent(t *testing.T) {
	p := newNamedPair(t)
	const lan = "dig +tries=1 +short lan.example | grep -Fx 10.0.0.3; ./musl lan.example"
	p.a.pauseAgent()
	p.a.run(lan)
	p.a.everyProgramResolves("printer", "10.0.0.3")
	p.a.run("./glibc large.example; RES_OPTIONS=use-vc ./glibc lan.example")
	p.a.refuse("dig +tries=1 +time=1 b.mesh.internal || dig +tries=1 +time=1 +tcp b.mesh.internal")
	p.noMeshNameLeft()
	p.a.run(signalAgent, "CONT")
	p.a.everyProgramResolves("b.mesh.internal", p.b.meshAddress())
	p.a.killAgent()
	p.a.everyProgramResolves("printer", "10.0.0.3")
	p.a.run("systemctl start meshlock-agent")
	p.a.await("./glibc b.mesh.internal; nft list ruleset >saved")
	p.a.run("nft flush ruleset; nft -f saved; ./glibc b.mesh.internal; systemctl stop meshlock-agent; nft flush ruleset; nft -f saved")
	p.a.everyProgramResolves("printer", "10.0.0.3")
	p.a.run(`test "$(cat /etc/resolv.conf)" = 'nameserver 10.0.0.1'`)
}

func TestP6AMemberCannotTakeOverTheShortNameOfAReplica(t *testing.T) {
	need(t, "dig")
	s := newSite(t)
	core, a, b := s.add("core", 3), s.add("a", 1), s.add("b", 2)
	core.startResolver("10.0.0.3")
	for _, h := range []*host{core, a, b} {
		h.useResolvers("10.0.0.3")
	}
	core.await("dig +short printer | grep -Fx 10.0.0.3")
	core.run(`dpkg -i meshlock_*.deb; meshlock replica keygen --address printer:7410 >replica.card; meshlock signer keygen --unencrypted >signer.card
		meshlock init --yes --secrets-dir secrets *.card
		for role in replica signer; do cp -n genesis /var/lib/meshlock/$role/; systemctl start meshlock-$role; done`)
	core.await("meshlock token create --uses 2 >token")
	for h, name := range map[*host]string{a: "a", b: "printer"} {
		s.prepare(h)
		h.run("meshlock join --name %s <token", name)
	}
	a.await("dig +short printer.mesh.internal | grep -Fx %s", b.meshAddress())
	a.run("echo search short.mesh.internal >>/etc/resolv.conf")
	a.run("dig +search +short printer | grep -Fx 10.0.0.3")
}

// useResolved starts systemd-resolved on a, with some services for glibc's look-ups. Installing it replaces a machine's resolver,
// so this takes the packages as files, and unpacks them on that host alone.
func useResolved(t *testing.T, services string) *pair {
	debs := os.Getenv("RESOLVED_DEBS")
	if debs == "" && os.Getenv("CI") != "true" {
		t.Skip("needs RESOLVED_DEBS, a folder with the files from `apt-get download systemd-resolved libnss-resolve`")
	}
	need(t, "dbus-daemon", "pkaction")
	p := newNamedPair(t)
	check(os.CopyFS(filepath.Join(p.a.dir, "debs"), os.DirFS(debs)))
	p.a.run(`for deb in debs/*.deb; do dpkg --fsys-tarfile $deb | tar -xC / --keep-directory-symlink; done; systemd-sysusers
		mkdir -p /run/dbus /run/systemd; dbus-daemon --system --fork
		printf 'DNS=10.0.0.1\nDomains=example\nFallbackDNS=\nLLMNR=no\nMulticastDNS=no\n' >>/etc/systemd/resolved.conf
		ln -sf /run/systemd/resolve/stub-resolv.conf /etc/resolv.conf
		echo 'hosts: files %s' >/etc/nsswitch.conf
		/usr/lib/polkit-1/polkitd >/run/meshlock-polkit.log 2>&1 &
		/lib/systemd/systemd-resolved >/run/meshlock-resolved.log 2>&1 & echo $! >/run/meshlock-resolved.pid`, services)
	p.a.await(`status=$(meshlock status); echo "$status"; grep 'through systemd-resolved' <<<$status`)
	return p
}

// takesNoOtherName has b call itself by a name that the LAN's resolver denies, and then by the short name of a host on the LAN.
func (p *pair) takesNoOtherName() {
	p.core.run("meshlock rename --yes b wpad.example")
	p.a.await("./glibc wpad.example.mesh.internal")
	p.a.refuse("./glibc wpad.example || RES_OPTIONS=ndots:5 %s=lookup %s wpad.example || dig +search +short wpad.example | grep 100", namesVariable, must(os.Executable()))
	p.core.run("meshlock rename --yes wpad.example lan")
	p.a.await("./glibc lan.mesh.internal")
}

func TestA5ResolvedsStubKeepsTheLANsNames(t *testing.T) {
	p := useResolved(t, "dns")
	p.a.everyProgramResolves("b.mesh.internal", p.b.meshAddress())
	p.takesNoOtherName()
	p.a.everyProgramResolves("lan", "10.0.0.3")
	p.a.refuse("grep mesh.internal /run/systemd/resolve/resolv.conf") // which containers copy
	p.a.pauseAgent()
	p.a.run("./musl lan; ./glibc lan")
	p.a.await("dig +tries=1 +time=1 +tcp +short lan.example | grep -Fx 10.0.0.3")
	p.noMeshNameLeft()
}

func TestA5NamesResolveThroughSystemdResolved(t *testing.T) {
	p := useResolved(t, "resolve [!UNAVAIL=return] dns")
	server := p.b.meshAddress()
	p.a.refuse("./glibc b || grep mesh.internal /etc/resolv.conf")
	contains(t, p.a.run("resolvectl status meshlock0"), "-DefaultRoute", "mesh.internal", "100.64.0.0")
	for name, address := range map[string]string{"b.mesh.internal": server, "lan.example": "10.0.0.3"} {
		p.a.everyProgramResolves(name, address)
	}
	contains(t, p.a.run("getent hosts %s", server), "b.mesh.internal")
	p.a.run("printf 'DNSStubListenerExtra=%s\\n' >>/etc/systemd/resolved.conf; kill $(cat /run/meshlock-resolved.pid); sleep 1; /lib/systemd/systemd-resolved >/dev/null 2>&1 &", p.a.address)
	p.a.await("dig +short @127.0.0.53 -x %s | grep b.mesh.internal", server)
	p.core.await("dig +short @%s lan.example | grep -Fx 10.0.0.3", p.a.address)
	for _, question := range []string{"b.mesh.internal", "+tcp b.mesh.internal", "-x " + server, "+tcp -x " + server} {
		p.core.refuse("dig +tries=1 +time=2 @%s %s | grep NOERROR", p.a.address, question)
	}
	p.a.untroubled()
	p.noMeshNameLeft()

	p.a.run("ip link delete meshlock0")
	p.a.await("./glibc b.mesh.internal")
	p.a.killAgent()
	p.a.everyProgramResolves("lan.example", "10.0.0.3")
	p.a.run("systemctl start meshlock-agent")
	p.a.await("./glibc b.mesh.internal")
	p.takesNoOtherName()
	p.core.run("meshlock revoke --yes lan")
	p.a.await("dig @100.64.0.0 lan.mesh.internal | grep NXDOMAIN")
	contains(t, p.a.refuse("./glibc lan.mesh.internal"), "no such name")
}

// hostsOfAllKinds are settings that have each kept queries from the agent, or the agent's answers from programs.
var hostsOfAllKinds = map[string]string{
	"a firewall that tracks connections": strictFirewall,
	"a traffic class": `nft 'table ip class {
		chain o { type route hook output priority mangle; th dport 53 meta priority set 0x10010; }
		chain p { type filter hook postrouting priority mangle; th dport 53 meta priority set 0x10010; }
	}'`,
	"a rule against spoofing": `nft 'table ip vpn { chain p { type filter hook prerouting priority raw; iifname != eth0 ip daddr 10.0.0.2 fib saddr type != local drop; }; }'`,
	"a redirected port":       `nft 'table ip there { chain o { type nat hook output priority -100; ip daddr 10.0.0.1 meta l4proto { tcp, udp } th dport 53 dnat to 10.0.0.1:5353; }; }'`,
	"no checksum offload":     `perl -e 'socket S, 2, 2, 0; $off = pack "II", 0x17, 0; ioctl S, 0x8946, pack "a16Px16", "eth0", $off or die $!'`,
}

func TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost(t *testing.T) {
	p := newNamedPair(t)
	p.core.run(`nft 'table ip back { chain p { type nat hook prerouting priority -100; meta l4proto { tcp, udp } th dport 5353 dnat to 10.0.0.1:53; }; }'`)
	p.a.run("ip address add 10.0.0.22/24 dev eth0")
	const outside = `for name in printer b lan.example large.example r1.mesh.internal.example.com '-x 100.64.0.2'; do for how in +notcp +tcp; do
		dig -b 10.0.0.22 +tries=1 +noall +comments +answer $how $name | grep -oE 'status: [A-Z]+|flags: [a-z ]+;|10\.0\.0\.3'; done; done`
	p.a.run("systemctl stop meshlock-agent")
	without := p.a.run(outside)
	p.a.run("systemctl start meshlock-agent")
	for kind, setting := range hostsOfAllKinds {
		p.a.run("nft flush ruleset; %s", setting)
		p.a.await("./glibc b.mesh.internal")
		p.a.everyProgramResolves("b.mesh.internal", p.b.meshAddress())
		p.a.pauseAgent() // so that it can have no part in the answers
		if with := p.a.run(outside); with != without {
			t.Errorf("with %s, outside names give\n%s\nand not\n%s", kind, with, without)
		}
		p.a.run(signalAgent, "CONT")
	}
	p.core.refuse(`grep 'mesh\.internal\.$' ../resolver.log`)
}

func TestA5StatusSaysThatNamesWorkOnlyWhileTheyDo(t *testing.T) {
	p := newNamedPair(t)
	const works, fails = "meshlock status | grep 'for every program'", "meshlock status | grep 'look-up .* has failed' | grep -v 'for every program'"
	p.a.await(works)
	p.a.run(`nft 'table inet narrow { chain i { type filter hook input priority 0; iif lo ip saddr != 127.0.0.0/8 drop; }; }'`)
	p.a.await(fails)
	p.a.run("./glibc printer; nft delete table inet narrow")
	p.a.await(works)
	p.a.run("echo options use-vc >>/etc/resolv.conf")
	p.a.await(fails)
	p.a.run("sed -i '1i nameserver 100.64.0.0' /etc/resolv.conf")
	p.a.await(works)
	p.a.run("./glibc b.mesh.internal; ./glibc printer; systemctl stop meshlock-agent; ./glibc printer")
	p.noMeshNameLeft()
}
