package hosts

import (
	"strings"
	"testing"
)

const aMeshAddress = "100.64.0.9"

// withGateway returns a host that has the package and a default route.
func withGateway(t *testing.T) *host {
	h := installed(t)
	h.run("ip route add default via 10.0.0.254")
	return h
}

// enrol gives the agent keys, which is when it starts to use a device.
func (h *host) enrol(flags string) {
	h.t.Helper()
	h.run(`meshlock replica keygen --address 10.0.0.1:7410 >replica.card
		echo a long passphrase >passphrase; meshlock signer keygen --passphrase-file passphrase >signer.card
		meshlock init --yes --secrets-dir secrets *.card
		meshlock agent configure --advertise 10.0.0.1:7411 %s; systemctl start meshlock-agent
		meshlock apply --genesis genesis; systemctl stop meshlock-agent`, flags)
}

// reboot forgets the route and the table, and starts what the package has the early boot start.
func (h *host) reboot() {
	h.t.Helper()
	h.run(`ip route flush type unreachable; nft flush ruleset
		for unit in /lib/systemd/system/sysinit.target.wants/meshlock-*; do test -f $unit; systemctl start ${unit##*/}; done`)
}

func (h *host) meshlock(args ...string) string {
	h.t.Helper()
	return h.run("meshlock %s", strings.Join(args, " "))
}

func (h *host) fenced() {
	h.t.Helper()
	contains(h.t, h.refuse("echo secret >/dev/udp/%s/9", aMeshAddress), "No route to host")
}

func (h *host) unfenced() {
	h.t.Helper()
	contains(h.t, h.run("ip route get %s", aMeshAddress), "via 10.0.0.254")
}

func TestMeshAddressesAreUnreachableFromBootUntilTheAgentStarts(t *testing.T) {
	need(t, "nft")
	h := withGateway(t)
	h.enrol("")
	left := h.run("ip route show type unreachable")
	h.reboot()
	h.fenced()
	h.run("systemctl start meshlock-agent; ip link show meshlock0; systemctl stop meshlock-agent")
	h.reboot()
	if set := h.run("ip route show type unreachable"); set != left {
		t.Errorf("the boot sets %q, and the agent %q", set, left)
	}
	contains(t, left, "proto kernel") // which systemd-networkd leaves alone

	t.Log("an upgrade sets the route, though the agent is stopped")
	h.run("ip route delete unreachable 100.64.0.0/10")
	h.unfenced()
	h.run("mkdir -p /run/systemd/system; dpkg -i meshlock_*.deb")
	h.fenced()

	t.Log("an older agent's route is replaced")
	h.run("ip route flush type unreachable; ip route add unreachable 100.64.0.0/10 metric 2147483647; systemctl start meshlock-fence")
	if set := h.run("ip route show type unreachable"); set != left {
		t.Errorf("the routes are %q", set)
	}

	t.Log("damaged settings leak nothing")
	h.run("echo damage >/var/lib/meshlock/agent/config.json")
	h.reboot()
	h.fenced()
}

func TestNoNeighbourSendsFromAMeshAddressWhileTheAgentIsDown(t *testing.T) {
	need(t, "curl", "nft")
	s := newSite(t)
	h, neighbour := s.add("web1", 1), s.add("neighbour", 254)
	h.run(`dpkg -i meshlock_*.deb; ip route add default via 10.0.0.254; ip route add 100.100.0.0/16 via 10.0.0.254
		for conf in all eth0; do echo 0 >/proc/sys/net/ipv4/conf/$conf/rp_filter; done`)
	h.startServer()
	neighbour.run("ip address add %s/32 dev eth0; ip address add 100.100.0.1/32 dev eth0; curl -sS http://10.0.0.1/", aMeshAddress)
	// The second packet, from an excluded range, shows that the first would have arrived.
	arrives := func(word string) bool {
		neighbour.run(`for from in %s 100.100.0.1; do ip route replace 10.0.0.1 dev eth0 src $from; echo %s >/dev/udp/10.0.0.1/9; done`, aMeshAddress, word)
		h.await("grep '100.100.0.1 %s' server.log", word)
		return strings.Contains(h.run("cat server.log"), aMeshAddress+" "+word)
	}
	if !arrives("unfenced") {
		t.Fatal("the neighbour's packets do not arrive even without a fence")
	}
	h.enrol("--exclude 100.100.0.0/16")
	if h.reboot(); arrives("booted") {
		t.Error("a packet arrived before the agent had started")
	}
	if h.run("systemctl start meshlock-agent; nft flush ruleset; systemctl stop meshlock-agent"); arrives("stopped") {
		t.Error("a packet arrived after the agent had stopped")
	}
	h.run(`nft flush ruleset; systemctl start meshlock-agent
		kill -KILL $(cat /run/meshlock-agent.pid); while ip link show meshlock0; do sleep 0.05; done`)
	if arrives("killed") {
		t.Error("a packet arrived after the agent was killed")
	}
}

func TestTheBootLeavesTheRoutesOfOtherHostsAlone(t *testing.T) {
	need(t, "nft")
	h := withGateway(t)
	h.reboot()
	h.unfenced()
	h.run("systemctl start meshlock-agent; systemctl stop meshlock-agent") // it has not joined
	h.reboot()
	h.unfenced()
	h.enrol("--userspace") // and a signer and a replica
	h.reboot()
	h.unfenced()
	contains(t, h.meshlock("agent", "fence"), "No route was set")

	h.run("meshlock agent configure --tun meshlock0")
	h.reboot()
	h.fenced()
}

func TestTheBootFollowsAFlagInTheAgentsUnit(t *testing.T) {
	need(t, "nft")
	h := withGateway(t)
	h.enrol("")
	restartWith := func(flags string) {
		h.run(`sed -i -E 's|^(ExecStart=.*/meshlock/agent).*|\1 %s|' /lib/systemd/system/meshlock-agent.service
			systemctl start meshlock-agent; systemctl stop meshlock-agent`, flags)
		h.reboot()
	}
	restartWith("--userspace")
	h.unfenced()
	restartWith("")
	h.fenced()
	h.run("meshlock agent configure --userspace")
	restartWith("--tun mesh1")
	h.fenced()
	restartWith("")
	h.unfenced()
}

func TestTheFencesUnitIsSoundAndComesBeforeTheNetwork(t *testing.T) {
	need(t, "systemd-analyze")
	h := installed(t)
	if out := h.run("systemd-analyze verify --man=no --recursive-errors=no meshlock-fence.service"); out != "" {
		t.Errorf("the unit has faults:\n%s", out)
	}
	h.run("systemd-analyze security --offline=yes --threshold=25 meshlock-fence.service")
	boot := h.run("SYSTEMD_LOG_LEVEL=debug systemd-analyze verify --man=no sysinit.target systemd-networkd.service 2>&1 || true")
	contains(t, boot, "Installed new job meshlock-fence.service/start", "Installed new job network-pre.target/start")
	if strings.Contains(boot, "ordering cycle") {
		t.Error("the boot has an ordering cycle")
	}
	contains(t, h.run("SYSTEMD_LOG_LEVEL=debug systemd-analyze verify --man=no meshlock-fence.service 2>&1 | grep Before:"), "network-pre.target", "sysinit.target")
}
