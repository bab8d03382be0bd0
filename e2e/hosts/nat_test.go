package hosts

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// hide makes a depot behind a router at 10.0.0.n, which masquerades for it and lets
// nothing else in. Every such depot numbers its machines from 192.168.1.2.
func (s *site) hide(depot string, n, machines int) (hidden []*host) {
	router := s.add(depot, n)
	router.run(`ip link add inside type bridge; ip address add 192.168.1.1/24 dev inside; ip link set inside up
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft -f - <<-END
			table ip router {
				chain out { type nat hook postrouting priority srcnat; oifname "eth0" masquerade; }
				chain through { type filter hook forward priority filter; iifname "eth0" ct state new drop; }
			}
		END`)
	deb := must(buildPackage())
	for i := range machines {
		h := s.boot(fmt.Sprint(depot, i))
		check(os.Symlink(deb, filepath.Join(h.dir, filepath.Base(deb))))
		router.cable(fmt.Sprint("port", i), h, "eth0")
		router.run("ip link set port%d master inside up", i)
		h.run("ip address add 192.168.1.%d/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1", 2+i)
		s.prepare(h)
		h.run("meshlock join --depot %s <token", depot)
		hidden = append(hidden, h)
	}
	return hidden
}

// awaitPath pings another host until the answer matches a pattern. A failure shows the last answer.
func (h *host) awaitPath(to *host, pattern string) {
	h.t.Helper()
	h.await(`answer=$(meshlock ping %s); echo "$answer"; grep -qE '%s' <<<"$answer"`, to.meshAddress(), pattern)
}

func (h *host) awaitStatus(pattern string) {
	h.t.Helper()
	h.await(`meshlock status --json --dir /var/lib/meshlock/agent | tr -d ' \n' | grep -E '%s'`, pattern)
}

func TestDepotsBehindNATHearOfARevocationWithTheCoordinatorDead(t *testing.T) {
	s := found(t, "10.0.0.1")
	core, open := s.hosts["core"], s.add("open", 2)
	s.prepare(open)
	open.run("meshlock join --depot office <token")
	leeds, york := s.hide("leeds", 3, 3), s.hide("york", 4, 2)
	victim, server := leeds[1], leeds[2]
	server.startServer()
	victim.await("curl -sS --max-time 2 http://%s/", server.meshAddress())

	open.awaitStatus(`"reach":"reachable"`)
	for _, head := range []*host{leeds[0], york[0]} {
		head.awaitStatus(`"spares":[1-9].*"reach":"dials-out-only"`)
	}
	contains(t, york[0].run("meshlock status; meshlock doctor || true"), "can only dial out", "must open each tunnel")

	core.run("systemctl stop meshlock-replica")
	contains(t, core.refuse("meshlock revoke --yes --timeout 2s %s", victim.name), "not sealed")
	for _, h := range append(york, leeds[0], server) {
		h.awaitStatus(`"notices":1`)
	}
	victim.refuse("curl -sS --max-time 2 http://%s/", server.meshAddress())
}
