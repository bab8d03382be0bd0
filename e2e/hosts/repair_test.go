package hosts

import "testing"

// settings prints all that the agent keeps on the host.
const settings = `ip -4 -brief address show up; ip -4 route show table all; ip rule; nft list table meshlock`

// survives runs a script on a, and waits for the settings in the file "before" and for traffic.
func (p *pair) survives(script string) {
	p.t.Log(script)
	p.a.run("%s", script)
	p.a.await("diff before <(%s)", settings)
	p.talk()
}

func TestTheAgentRepairsWhatOthersUndo(t *testing.T) {
	p := newPair(t)
	p.a.run("(%s) >before", settings)
	for _, damage := range []string{
		"ip address flush dev meshlock0",
		"ip address add 100.64.0.77/10 dev meshlock0",
		"ip route delete 100.64.0.0/10 dev meshlock0",
		"ip route flush table 7411",
		"ip route flush type unreachable",
		"ip rule delete priority 741",
		"ip link set meshlock0 down",
		"ip link delete meshlock0",
		"ip link set meshlock0 down name other0",
		"ip netns add away; ip link set meshlock0 netns away",
		"nft flush ruleset",
		"nft flush chain meshlock fence-out",
		"nft insert rule meshlock fence accept",
		"ip link delete meshlock0; nft flush ruleset; ip route flush type unreachable; ip rule delete priority 741",
	} {
		p.survives(damage)
	}
	p.a.untroubled()
	contains(t, p.a.run("meshlock status --json"), `"restarts": 0`)

	t.Log("it changes nothing on a host that is whole")
	p.a.run(`timeout 1 nft monitor >changes & timeout 1 ip -4 monitor address route rule >>changes &
		sleep 0.3; ip link set eth0 alias poked; wait; ! grep . changes`)
}

// pauseAgent returns once every thread of the agent has stopped. A signal is taken by
// one thread, and on a busy host the others run on until that one has had its turn.
func (h *host) pauseAgent() {
	h.t.Helper()
	h.run("kill -STOP $(cat /run/meshlock-agent.pid)")
	h.await(`[ "$(cut -d' ' -f3 /proc/$(cat /run/meshlock-agent.pid)/task/*/stat | sort -u)" = T ]`)
}

func TestWhatCannotBeRepairedIsReported(t *testing.T) {
	p := newPair(t)
	for _, obstacle := range []struct{ put, named, remove string }{
		{"ip link delete meshlock0; ip link add meshlock0 type bridge", `cannot create the interface "meshlock0"`, "ip link delete meshlock0"},
		{"ip rule add priority 5 to 100.64.0.0/10 blackhole", "leads 100.64.0.0/10 elsewhere", "ip rule delete priority 5"},
	} {
		p.a.pauseAgent()
		p.a.run("%s; kill -CONT $(cat /run/meshlock-agent.pid)", obstacle.put)
		contains(t, p.a.await("meshlock status | grep -A9 'not ready: the mesh interface is damaged'"), obstacle.named)
		contains(t, p.a.refuse("meshlock doctor"), obstacle.named)
		contains(t, p.core.run("meshlock fleet || true"), "interface damaged")
		p.a.run("%s", obstacle.remove)
		p.talk()
		p.a.untroubled()
	}
}

func TestASavedFirewallLoadsWhileTheAgentRunsAndAtBoot(t *testing.T) {
	p := newPair(t)
	p.a.run(`nft 'add table inet own; add chain inet own input { type filter hook input priority 0; }; add rule inet own input tcp dport 23 drop'
		nft list ruleset >bare.nft; (echo flush ruleset; cat bare.nft) >saved.nft; (%s) >before`, settings)
	for _, load := range []string{
		"nft -f saved.nft",
		"nft flush ruleset; nft -f bare.nft",
		"systemctl stop meshlock-agent; nft flush ruleset; nft -f saved.nft; systemctl start meshlock-fence; systemctl start meshlock-agent",
		"systemctl stop meshlock-agent; nft flush ruleset; systemctl start meshlock-fence; nft -f bare.nft; systemctl start meshlock-agent",
	} {
		p.survives(load)
		p.a.run("nft list table inet own; test $(nft list tables | wc -l) = 4") // with the two fences and the diversion of names
	}

	t.Log("rules that were saved under other settings give way")
	p.a.run(`meshlock agent configure --tun mesh1; systemctl restart meshlock-agent; nft -f saved.nft`)
	p.a.await("curl -sS --max-time 2 http://%s/", p.b.meshAddress())
}
