package hosts

import "testing"

// joinNamed joins a host that knows the replica by name, and returns what join printed.
func (s *site) joinNamed(h *host, flags string) string {
	h.t.Helper()
	if h.name != "core" {
		h.run(`printf '10.0.0.1 core\n2001:db8::1 core\n' >/etc/hosts`)
	}
	s.prepare(h)
	return h.run("meshlock join %s <token", flags)
}

func (s *site) joinWarned(h *host, flags, warning string) {
	h.t.Helper()
	for _, said := range []string{s.joinNamed(h, flags), h.run("meshlock status"), h.run("meshlock doctor || true")} {
		contains(h.t, said, warning)
	}
}

func (s *site) advertises(name, address string) {
	s.t.Helper()
	s.hosts["core"].await("meshlock show %s --json | grep -F '%s'", name, address)
}

func TestAMachineBesideAReplicaAdvertisesNoLoopbackAddress(t *testing.T) {
	s := found(t, "core")
	core, caller := s.hosts["core"], s.add("caller", 2)
	s.joinNamed(core, "")
	s.joinNamed(caller, "")
	s.advertises("core", "10.0.0.1:7411")
	caller.run("meshlock ping --count 1 core")
	core.untroubled()

	t.Log("one that is told to is warned, and so are its callers")
	told := s.add("told", 3)
	const flaw = "at 127.0.0.1:7411, which is a loopback address"
	s.joinWarned(told, "--advertise 127.0.0.1:7411", flaw)
	told.refuse("meshlock doctor")
	core.await("meshlock fleet | grep 'address unusable'")
	caller.await("meshlock doctor | grep 'cannot call 1 machine, .*a loopback address'")

	t.Log("a loopback address in the roster is replaced")
	told.run(`meshlock agent configure --advertise ""; systemctl restart meshlock-agent`)
	s.advertises("told", "10.0.0.3:7411")
	told.untroubled()
	caller.untroubled()
}

func TestANetworkOnLoopbackIsLeftInPeace(t *testing.T) {
	s := found(t, "127.0.0.1")
	s.joinNamed(s.hosts["core"], "")
	s.advertises("core", "127.0.0.1:7411")
	s.hosts["core"].untroubled()
}

func TestAnAddressOnAnInterfaceThatIsDownIsReplacedOrNamed(t *testing.T) {
	p := newPair(t)
	p.b.run("ip link set eth0 down")
	const flaw = "at 10.0.0.3:7411, which is on eth0, and that is down"
	p.b.await("meshlock status | grep '%s'", flaw)
	contains(t, p.b.refuse("meshlock doctor"), flaw)

	p.plug(p.b, "eth1", 33)
	p.advertises("b", "10.0.0.33:7411")
	p.b.untroubled()
	p.talk()

	t.Log("an interface without a carrier is down too")
	p.hub.run("ip link set port33 down")
	p.b.await("meshlock status | grep 'is on eth1, and that is down'")
}

func TestAMachineOfBothVersionsCanBeCalledByIPv4(t *testing.T) {
	s := found(t, "core")
	both, four, six := s.add("both", 2), s.add("four", 4), s.add("six", 6)
	for n, h := range map[int]*host{1: s.hosts["core"], 2: both, 6: six} {
		h.run("ip address add 2001:db8::%d/64 dev eth0 nodad", n)
	}
	six.run("ip -4 address flush dev eth0")
	s.joinNamed(both, "")
	s.joinNamed(four, "")
	four.run("meshlock ping --count 1 both")
	four.untroubled()

	t.Log("a host that lacks a version is told whom it cannot call")
	const lack = "cannot call 2 machines, such as 100.64.0.1 at 10.0.0.2:7411: an IPv4 address is advertised, and this host has none"
	s.joinWarned(six, "", lack)
	four.await("meshlock doctor | grep 'cannot call 1 machine, .*an IPv6 address'")
	both.run("meshlock ping --count 1 six")
	both.untroubled()
}
