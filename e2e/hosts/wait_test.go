package hosts

import "testing"

// A firewall that refuses calls looks to the signer like hosts on which no agent runs.
func TestG8AWaitFailsWhileARunningDepotIsCutOffAndCallsToItAreRefused(t *testing.T) {
	s := found(t, "10.0.0.1")
	core, till, stolen := s.hosts["core"], s.add("till", 2), s.add("stolen", 3)
	s.prepare(till)
	till.run("meshlock join --depot shop <token")
	s.prepare(stolen)
	stolen.run("meshlock join --depot shop <token")
	till.startServer()
	stolen.fetchesFrom(till)

	const cut = `nft 'table ip cut { chain input { type filter hook input priority 0;
		ip saddr 10.0.0.1 meta l4proto tcp reject with tcp reset; ip saddr 10.0.0.1 drop; }; }'`
	till.run(cut)
	stolen.run(cut)
	contains(t, core.refuse("meshlock revoke --yes --wait --timeout 20s stolen"), "no confirmation from 1 machine")
	stolen.fetchesFrom(till)

	till.run("nft delete table ip cut")
	contains(t, core.run("meshlock revoke --yes --wait --timeout 60s stolen"), "1 of 1 machine confirmed")
}
