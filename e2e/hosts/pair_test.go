package hosts

import "testing"

// found starts one replica and one signer on the host "core", at 10.0.0.1. As on
// Debian, that host takes its own name for a loopback address.
func found(t testing.TB, replica string) *site {
	need(t, "curl", "nft")
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	s := newSite(t)
	s.add("core", 1).run(`dpkg -i meshlock_*.deb; echo '127.0.1.1 core' >/etc/hosts
		[[ %[1]s != 100.* ]] || ip address add %[1]s/32 dev eth0
		meshlock replica keygen --address %[1]s:7410 >replica.card; meshlock signer keygen --unencrypted >signer.card
		meshlock init --yes --secrets-dir secrets *.card
		for role in replica signer; do cp -n genesis /var/lib/meshlock/$role/; systemctl start meshlock-$role; done`, replica)
	s.hosts["core"].await("meshlock token create --uses 10 >token")
	return s
}

// prepare leaves a host with a running agent and a token.
func (s *site) prepare(h *host) {
	h.t.Helper()
	h.run("dpkg -i meshlock_*.deb; cp -n ../core/token . || true; systemctl start meshlock-agent")
}

// A pair is two members, of which b serves.
type pair struct {
	*site
	core, a, b *host
}

func newPair(t *testing.T) *pair {
	s := found(t, "10.0.0.1")
	p := &pair{s, s.hosts["core"], s.add("a", 2), s.add("b", 3)}
	for _, h := range []*host{p.a, p.b} {
		s.prepare(h)
		h.run("meshlock join <token")
	}
	p.b.startServer()
	p.talk()
	return p
}

func (p *pair) talk() {
	p.t.Helper()
	contains(p.t, p.a.await("curl -sS --max-time 2 http://%s/", p.b.meshAddress()), "hello "+p.a.meshAddress())
}

// untroubled waits until the agent is ready and finds no fault with the host's network.
func (h *host) untroubled() {
	h.t.Helper()
	h.await(`status=$(meshlock status --json --dir /var/lib/meshlock/agent); grep '"ready": *true' <<<$status; ! grep -A5 troubles <<<$status`)
}
