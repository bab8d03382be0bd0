package hosts

import "testing"

func TestP7CurlFollowsTheRulesThroughARelay(t *testing.T) {
	s := found(t, "10.0.0.1")
	hub := s.add("hub", 2)
	s.prepare(hub)
	hub.run("meshlock join --depot hub <token")
	s.hosts["core"].run("meshlock relay add --yes hub --address :7413")
	p := &pair{s, s.hosts["core"], s.hide("york", 5, 1)[0], s.hide("leeds", 4, 1)[0]}
	s.hosts["york"].run(`nft 'insert rule ip router through ip saddr 10.0.0.4 drop'`)
	p.b.startServer()
	p.tag()
	p.followRules("curl -sS http://" + p.b.meshAddress())
	p.a.awaitPath(p.b, "through the relay hub")
}

func TestP7AContainerHasItsHostsAccess(t *testing.T) {
	p := newTaggedPair(t)
	container, server := p.boot("container"), p.b.meshAddress()
	p.a.cable("port0", container, "eth0")
	p.a.run(`ip link add docker0 type bridge; ip address add 172.17.0.1/24 dev docker0; ip link set docker0 up; ip link set port0 master docker0 up
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip docker { chain out { type nat hook postrouting priority srcnat; ip saddr 172.17.0.0/24 masquerade; }
			chain in { type nat hook prerouting priority dstnat; iifname meshlock0 tcp dport 8080-8081 dnat to 172.17.0.2:80; }; }'`)
	container.run("ip address add 172.17.0.2/24 dev eth0; ip link set eth0 up; ip route add default via 172.17.0.1")
	container.startServer()
	container.await("curl -sS --max-time 2 http://%s/", server)
	p.b.await("curl -sS --max-time 2 http://%s:8081/", p.a.meshAddress())
	container.run("(curl -sSN http://%s/endless >download || touch reset) >/dev/null 2>&1 &", server)
	container.grows("download")

	const published = `{"from": ["wms"], "to": ["scanner"], "allow": ["tcp:8080"]},`
	p.setRules("[" + mayBrowse + published + "]")
	container.grows("download")
	p.b.await("curl -sS --max-time 2 http://%s:8080/", p.a.meshAddress())
	p.b.isRefused("curl -sS http://%s:8081", p.a.meshAddress())
	p.setRules("[" + published + "]")
	container.await("test -e reset")
	container.isRefused("curl -sS http://%s", server)
	p.b.run("! grep forbidden server.log ../container/server.log")
}
