package hosts

import (
	"testing"
	"time"
)

func TestRelaysCarryTrafficBetweenNATsUntilARevocation(t *testing.T) {
	s := found(t, "10.0.0.1")
	core := s.hosts["core"]
	for i, name := range []string{"hub1", "hub2"} {
		hub := s.add(name, 2+i)
		s.prepare(hub)
		hub.run("echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start; meshlock join --depot hub <token")
		core.run("meshlock relay add --yes %s --address :7413 --address :443", name)
	}
	leeds, york := s.hide("leeds", 4, 3), s.hide("york", 5, 1)
	server, client := leeds[2], york[0]
	// These NATs let a pair go direct if its first datagrams cross, so the way between them is closed.
	s.hosts["york"].run(`nft 'insert rule ip router through ip saddr 10.0.0.4 drop'`)
	server.startServer()
	client.await("curl -sS --max-time 2 http://%s/", server.meshAddress())
	client.awaitPath(server, "through the relay hub[12] at 10.0.0.[23]:7413$")
	contains(t, leeds[0].run("meshlock ping %s", server.meshAddress()), ", direct")

	// The site now lets out only port 443, and the replica's. The transfer goes on.
	client.run("curl -sSN http://%s/endless >stream 2>curl.log &", server.meshAddress())
	grows := func() {
		client.await("was=$(stat -c %%s stream); sleep 0.2; [ $(stat -c %%s stream) -gt $((was + 50000)) ]")
	}
	grows()
	s.hosts["york"].run(`nft 'insert rule ip router through iifname inside meta l4proto udp drop'
		nft 'insert rule ip router through iifname inside tcp dport 7411-7413 drop'`)
	client.awaitPath(server, ":443, by TLS")
	grows()

	// It also outlives its relay.
	used := client.run("meshlock ping %s 2>/dev/null | grep -oE 'hub[12]'", server.meshAddress())
	s.hosts[used].run("systemctl stop meshlock-agent")
	client.awaitPath(server, "through the relay "+map[string]string{"hub1": "hub2", "hub2": "hub1"}[used])
	grows()

	// With the replica dead, the denial reaches the server's depot only through the other relay.
	core.run("systemctl stop meshlock-replica")
	contains(t, core.refuse("meshlock revoke --yes --timeout 1s %s", client.name), "not sealed")
	before := client.run("stat -c %%s stream")
	time.Sleep(time.Second)
	if after := client.run("stat -c %%s stream"); after != before {
		t.Errorf("after the revocation the transfer went from %s to %s bytes", before, after)
	}
	server.awaitStatus(`"notices":1`)
	client.refuse("curl -sS --max-time 2 http://%s/", server.meshAddress())
}
