package hosts

import (
	"testing"
	"time"
)

func TestAPairBehindNATsGoesDirectAndItsTransferOutlivesEachPath(t *testing.T) {
	need(t, "conntrack")
	s := found(t, "10.0.0.1")
	core, hub := s.hosts["core"], s.add("hub", 2)
	s.prepare(hub)
	hub.run("meshlock join --depot hub <token")
	core.run("meshlock relay add --yes hub")
	server, client := s.hide("leeds", 4, 3)[2], s.hide("york", 5, 1)[0]
	leeds, york := s.hosts["leeds"], s.hosts["york"]
	for _, router := range []*host{leeds, york} { // as real routers do; a Linux router that takes the datagram itself keeps the port
		router.run(`nft 'add chain ip router in { type filter hook input priority filter; iifname "eth0" ct state new drop; }'`)
	}
	server.startServer()
	hub.awaitPath(server, ", direct")
	// A relay asks itself at its own address and by loopback, and either copy may come first.
	hub.run(`nft 'add table ip own; add chain ip own in { type filter hook input priority filter; ip saddr 10.0.0.2 udp dport 7413 drop; }'`)
	hub.awaitPath(client, ", direct")
	hub.run("nft delete table ip own")
	core.run("systemctl stop meshlock-replica; systemctl stop meshlock-signer")

	client.run("curl -sS http://%s/endless >stream 2>&1 &", server.meshAddress())
	goesOn := func(after, path string) {
		t.Helper()
		began := time.Now()
		client.await("sleep 0.1; was=$(stat -c %%s stream); sleep 0.1; [ $(stat -c %%s stream) -gt $((was + 20000)) ]")
		t.Logf("after %s, the transfer went on within %v", after, time.Since(began))
		client.awaitPath(server, path)
		server.awaitPath(client, path)
	}
	const direct, relayed = ", direct", "through the relay hub"
	goesOn("the servers stopped", direct)

	york.run(`nft 'add chain ip router block { type filter hook forward priority filter; ip saddr 10.0.0.4 drop; }'`)
	goesOn("the direct path was blocked one way", relayed)
	for range 10 {
		contains(t, client.run("sleep 0.3; meshlock ping %s", server.meshAddress()), relayed)
	}
	york.run("nft flush chain ip router block")
	goesOn("the block was lifted", direct)

	leeds.run(`nft 'insert rule ip router out oifname "eth0" meta l4proto udp masquerade to :40000-40100'; conntrack -D -p udp`)
	goesOn("the NAT forgot its mappings, and chose other ports", "answer from")

	leeds.run(`nft 'flush chain ip router out; add rule ip router out oifname "eth0" masquerade'
		ip address flush dev eth0; ip address add 10.0.0.44/24 dev eth0; conntrack -F`)
	goesOn("the depot moved to another line", "answer from")
}
