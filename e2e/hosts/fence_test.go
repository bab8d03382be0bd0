package hosts

import (
	"strings"
	"testing"
)

// sendFirstPieces sends the first 1,176 bytes of a UDP datagram of 1,300 for port 9, under each of the first numbers.
const sendFirstPieces = `perl -MSocket -e 'socket S, AF_INET, SOCK_RAW, 255 or die;
	send S, pack("CCnnnCCna4a4n4A1168", 0x45, 0, 0, $_, 0x2000, 64, 17, 0, inet_aton("%s"), inet_aton("%s"), 4000, 9, 1308, 0, "stranger"),
		0, sockaddr_in 0, inet_aton "%s" or die for 1..20'`

func TestAStrangersFragmentIsDroppedBeforeTheKernelCanJoinIt(t *testing.T) {
	p := newPair(t)
	p.b.run("nft 'add table inet own; add chain inet own input { type filter hook input priority 0; }; add rule inet own input ct state established accept'")
	stranger := p.add("stranger", 9)
	stranger.run(sendFirstPieces, p.a.meshAddress(), p.b.meshAddress(), p.b.address)
	stranger.run("echo after >/dev/udp/%s/9", p.b.address)
	p.b.await("grep after server.log")
	contains(t, p.b.run("grep FRAG /proc/net/sockstat"), "inuse 0")

	p.a.run("for n in {1..5}; do printf '%%-1300s' peer$n >/dev/udp/%s/9; done", p.b.meshAddress())
	if log := p.b.await("grep -q peer5 server.log; cat server.log"); strings.Contains(log, "stranger") {
		t.Errorf("a program got the stranger's bytes:\n%s", log)
	}
}

func TestTheAgentRepairsEveryPropertyOfTheFence(t *testing.T) {
	p := newPair(t)
	p.a.run("(%s) >before", settings)
	for _, damage := range []string{
		"nft 'chain ip meshlock fence { policy drop; }'",
		"nft 'add table ip meshlock { flags dormant; }'",
		"nft 'add chain ip meshlock more { type filter hook input priority 0; policy drop; }'",
		"nft list table meshlock | sed 's/priority -450/priority 10/' >late.nft; (echo delete table meshlock; cat late.nft) | nft -f -",
	} {
		p.survives(damage)
	}
}

// Such a file names the chain "fence" at its priority, and nft refuses all of it if the table has that chain at another.
func TestAFirewallThatAnOlderAgentSavedStillLoads(t *testing.T) {
	p := newPair(t)
	p.a.run("(%s) >before", settings)
	p.survives(`nft 'table ip meshlock { chain fence { type filter hook prerouting priority raw; ip saddr 100.64.0.0/10 drop; }; }'`)
}
