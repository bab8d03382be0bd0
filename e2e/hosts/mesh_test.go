package hosts

import (
	"strings"
)

// A mesh is the guide's two machines, and a host on their network that runs
// Debian's wireguard-go and no agent.
type mesh struct {
	*site
	web, laptop, outsider *host
	webIP, laptopIP       string
}

func (h *host) meshAddress() string {
	return h.await(`ip -4 -o address show meshlock0 | grep -o '100\.[0-9.]*' | head -n 1`)
}

func (m *mesh) talk() {
	contains(m.t, m.laptop.run("curl -sS http://%s/", m.webIP), "hello "+m.laptopIP)
}

func (m *mesh) show() {
	laptopKey := m.laptop.run("wg show meshlock0 public-key")
	contains(m.t, m.web.run("wg show"), "interface: meshlock0", "listening port: 7412", "peer: "+laptopKey,
		"endpoint: "+m.laptop.address+":7412", "allowed ips: "+m.laptopIP+"/32", "latest handshake")
	contains(m.t, m.web.refuse("setpriv --reuid nobody --regid nogroup --clear-groups wg show meshlock0"), "Permission denied")
}

// startOutsider runs wireguard-go with the key in the file "key", as a peer of
// web1 that claims the laptop's mesh address.
func (m *mesh) startOutsider() {
	m.outsider.run(`
		wireguard-go --foreground wg0 >/dev/null 2>&1 &
		until wg show wg0 >/dev/null 2>&1; do sleep 0.05; done
		wg set wg0 private-key key peer %s endpoint %s:7412 allowed-ips %s/32
		ip address add %s/10 dev wg0
		ip link set wg0 up`, m.web.run("wg show meshlock0 public-key"), m.web.address, m.webIP, m.laptopIP)
}

func (m *mesh) stopOutsider() {
	m.outsider.run("ip link delete wg0; while test -e /run/wireguard/wg0.sock; do sleep 0.05; done")
}

// outsiderGetsNothing also checks that it really tried.
func (m *mesh) outsiderGetsNothing() {
	m.t.Helper()
	m.startOutsider()
	defer m.stopOutsider()
	m.outsider.run("echo intruder >/dev/udp/%s/9", m.webIP)
	m.outsider.refuse("curl -sS --max-time 2 http://%s/intruder", m.webIP)
	transfer := strings.Fields(m.outsider.run("wg show wg0 transfer"))
	if received, sent := transfer[1], transfer[2]; received != "0" || sent == "0" {
		m.t.Fatalf("the outsider sent %s bytes and received %s", sent, received)
	}
	m.web.run("! grep intruder server.log")
}

func (m *mesh) unsignedKey() {
	key := m.outsider.run("(umask 077; wg genkey >key); wg pubkey <key")
	contains(m.t, m.web.refuse("wg set meshlock0 peer %s allowed-ips %s/32", key, m.laptopIP), "not permitted")
	if peers := m.web.run("wg show meshlock0 peers"); strings.Contains(peers, key) {
		m.t.Fatalf("wg set added a peer:\n%s", peers)
	}
	m.outsiderGetsNothing()
	m.talk()
}

// aroundTheTunnel has a neighbour send plain packets to a mesh address, and
// from one. The last packet shows that the others would have arrived by then.
func (m *mesh) aroundTheTunnel() {
	m.web.run("nft flush ruleset; for conf in all eth0; do echo 0 >/proc/sys/net/ipv4/conf/$conf/rp_filter; done")
	m.outsider.run(`
		curl -sS http://%[1]s/ # so that the neighbour is known
		ip route add %[2]s via %[1]s
		echo intruder to the mesh address >/dev/udp/%[2]s/9
		ip address add %[3]s/32 dev eth0
		ip route add %[1]s dev eth0 src %[3]s
		echo intruder from a mesh address >/dev/udp/%[1]s/9
		ip route delete %[1]s; ip route delete %[2]s
		echo plain neighbour >/dev/udp/%[1]s/9
		ip address delete %[3]s/32 dev eth0`, m.web.address, m.webIP, m.laptopIP)
	m.web.await("grep 'plain neighbour' server.log")
	m.web.run("! grep intruder server.log")

	m.laptop.run("ip route add default via %s; systemctl stop meshlock-agent", m.outsider.address)
	contains(m.t, m.laptop.refuse("ip route get %s", m.webIP), "No route to host")
	m.laptop.run("ip route delete default; systemctl start meshlock-agent")
	m.laptop.meshAddress()
	m.talk()
}

func (m *mesh) restart() {
	m.web.run("kill -KILL $(cat /run/meshlock-agent.pid); while ip link show meshlock0; do sleep 0.05; done")
	m.web.run("systemctl start meshlock-agent")
	m.talk()
}

func (m *mesh) rotation() {
	m.laptop.run("curl -sSN http://%s/endless >download 2>/dev/null & echo $! >curl.pid", m.webIP)
	m.laptop.await("test -s download")
	for _, h := range []*host{m.laptop, m.web} {
		old := h.run("wg show meshlock0 public-key")
		h.run("meshlock rotate; test $(wg show meshlock0 public-key) != %s", old)
		size := m.laptop.run("stat -c %%s download")
		m.laptop.await("test $(stat -c %%s download) -gt $((%s + 1000000))", size)
	}
	m.laptop.run("kill $(cat curl.pid)")
}

func (m *mesh) userspace() {
	kiosk := m.add("kiosk", 20)
	kiosk.startServer()
	m.hosts["carol"].run("meshlock token create >kiosk.token; scp kiosk.token kiosk:")
	kiosk.run(`dpkg -i meshlock_*.deb; install -d -o nobody /run/home
		setpriv --reuid nobody --regid nogroup --clear-groups env -C / HOME=/run/home \
		meshlock join --socks 127.0.0.1:1080 --forward 127.0.0.1:8080=%s:80 --expose 81=127.0.0.1:80 <kiosk.token`, m.webIP)
	greeting := kiosk.run("curl -sS --socks5-hostname 127.0.0.1:1080 http://web1/")
	contains(m.t, greeting, "hello 100.")
	contains(m.t, kiosk.run("curl -sS http://127.0.0.1:8080/"), greeting)
	kioskIP := strings.TrimPrefix(greeting, "hello ")
	contains(m.t, m.web.run("curl -sS http://%s:81/", kioskIP), "hello 127.0.0.1")
	m.web.refuse("curl -sS http://%s:80/", kioskIP)
}

func (m *mesh) revocation() {
	// The laptop's key works in plain wireguard-go for as long as it is a peer,
	// so its failure afterwards is the revocation's doing.
	m.talk()
	laptopKey := m.laptop.run("wg show meshlock0 private-key >key; scp key outsider:; wg pubkey <key")
	m.startOutsider()
	contains(m.t, m.outsider.run("curl -sS http://%s/", m.webIP), "hello "+m.laptopIP)

	// The thief does not cooperate, so only web1 can stop this transfer.
	m.laptop.run("systemctl stop meshlock-agent")
	m.outsider.run("curl -sSN http://%s/endless >loot 2>/dev/null &", m.webIP)
	m.outsider.await("test $(stat -c %%s loot) -gt 100000")
	m.follow("Revoke a machine")
	m.web.await("peers=$(wg show meshlock0 peers); ! grep -F %s <<<$peers", laptopKey)
	m.outsider.await("before=$(stat -c %%s loot); sleep 2; test $before = $(stat -c %%s loot)")
	m.stopOutsider()
	m.outsiderGetsNothing()
	m.hosts["dave"].run("meshlock dashboard >address 2>/dev/null &")
	m.hosts["dave"].await(`page=$(curl -fsS "$(head -n 1 address)search?q=laptop1"); grep -i revoked <<<$page`)
	m.hosts["dave"].await(`page=$(curl -fsS "$(head -n 1 address)"); grep -F '<strong>laptop1</strong>, by bob' <<<$page`)

	m.web.run("systemctl restart meshlock-agent")
	m.laptop.run("systemctl start meshlock-agent")
	m.web.meshAddress()
	contains(m.t, m.laptop.refuse("meshlock ping %s", m.webIP), "revoked")
	m.outsiderGetsNothing()
}
