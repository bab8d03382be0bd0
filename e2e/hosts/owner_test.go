package hosts

import "testing"

func TestWhatRootStartsInAServicesDirectoryRunsAsThatService(t *testing.T) {
	p := newPair(t)
	const runs = `for run in %s; do grep -E '^(Uid|CapEff)' /proc/$(meshlock status --json --dir /var/lib/meshlock/$run | sed -n 's/.*"pid": *\([0-9]*\).*/\1/p')/status; done`
	p.a.run("systemctl stop meshlock-agent; meshlock agent configure --direct; meshlock agent run >agent.log 2>&1 &")
	p.talk()
	p.a.untroubled()
	user := p.a.run("id -u meshlock-agent")
	contains(t, p.a.run(runs, "agent"), "Uid:\t"+user+"\t"+user+"\t"+user, "CapEff:\t0000000000001000")
	p.a.run(`test -z "$(find /var/lib/meshlock/agent /run/wireguard/* ! -user meshlock-agent)"`)

	p.core.run(`meshlock backup --with-keys running.backup; systemctl stop meshlock-signer; meshlock restore --yes running.backup
		meshlock signer run >signer.log 2>&1 &`)
	p.core.await("meshlock token create")
	contains(t, p.core.run(runs, "signer"), "Uid:\t0\t"+p.core.run("id -u meshlock-signer"), "CapEff:\t0000000000000000")
	p.core.run(`meshlock backup by-hand.backup; test -O by-hand.backup; test -z "$(find /var/lib/meshlock/signer ! -user meshlock-signer)"`)
}
