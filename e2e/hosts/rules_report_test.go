package hosts

import "testing"

func TestA4RulesAreTriedBeforeTheyAreEnforcedAndConnectionsAreLogged(t *testing.T) {
	p := newTaggedPair(t)
	server := p.b.meshAddress()
	contains(t, p.b.refuse("meshlock agent configure --connection-log connections.jsonl"), "not an absolute path")
	const file = "/var/lib/meshlock/agent/connections.jsonl"
	p.b.run("meshlock agent configure --connection-log %s; systemctl restart meshlock-agent", file)
	p.talk()
	p.a.run("(curl -sSN http://%s/endless >download || touch reset) >/dev/null 2>&1 &", server)
	p.a.grows("download")

	p.setRulesIn("report", "["+mayEcho+"]")
	p.a.grows("download")
	p.a.run("curl -sS http://%s/; echo >/dev/udp/%[1]s/7; echo >/dev/udp/%[1]s/9", server)
	fleet := p.core.await(`fleet=$(meshlock fleet); echo "$fleet"; grep -E '^scanner +wms +udp:9 +1 +1 +a to b' <<<$fleet; grep -E '^scanner +wms +tcp:80 +2 +1 ' <<<$fleet; ! grep udp:7 <<<$fleet`)
	contains(t, fleet, "2 of 2 machines said")
	contains(t, p.b.run("meshlock status"), "REPORT ONLY; would have refused 0 outgoing and 3 incoming connections")
	contains(t, p.a.run("meshlock ping b"), "If they were enforced, programs here could call b on udp:7, and be called on no port.")

	p.setRules(`[{"name": "browsing", "from": ["scanner"], "to": ["wms"], "allow": ["tcp:80"]}]`)
	p.a.grows("download")
	p.a.run("curl -sS http://%s/", server)
	p.b.isRefused("curl -sS http://%s:22", p.a.meshAddress())
	contains(t, p.a.run("meshlock ping b"), "Programs here may call b on tcp:80, and be called on no port.")
	p.core.run("! meshlock fleet | grep 'only report'")
	p.setRules("[]")
	p.a.await("test -e reset")

	identity := p.a.run(`meshlock status | awk '$1 == "identity" { print $2 }'`)
	line := func(verdict, direction, rest string) string {
		return `"verdict":"` + verdict + `","direction":"` + direction + `","peer":"a","identity":"` + identity + `","address":"` + p.a.meshAddress() + `","protocol":` + rest
	}
	for _, want := range []string{
		line("accepted", "incoming", `"tcp","port":80,"source_port":[0-9]*}`),
		line("would-refuse", "incoming", `"udp","port":9,`),
		line("accepted", "incoming", `"tcp","port":80,.*"rule":"browsing"}`),
		line("refused", "outgoing", `"tcp","port":22,`),
	} {
		p.b.await("grep '%s' %s", want, file)
	}

	// The agent's own log takes only a share of a scan, and the file all of it.
	p.b.run("mv %s %[1]s.1; for port in $(seq 1000 1199); do echo >/dev/udp/%s/$port; done", file, p.a.meshAddress())
	p.b.await(`test $(grep -c '"refused".*"udp"' %s) = 200`, file)
	p.b.await(`logged=$(grep -c '"refused".*"udp"' /run/meshlock-agent.log); left=$(meshlock status --json | grep -oP '"unlogged_refusals": *\K[0-9]+')
		test $logged -gt 0 -a $left -gt 0 -a $((logged + left)) -ge 200; ! grep '"accepted"' /run/meshlock-agent.log`)
	p.b.run("rm %s; mkdir %[1]s; echo >/dev/udp/%s/9", file, p.a.meshAddress())
	p.b.await("status=$(meshlock status); grep 'the log of connections cannot be written' <<<$status; grep 'not logged *1 conn' <<<$status")
}
