package hosts

import "testing"

const (
	mayBrowse = `{"from": ["scanner"], "to": ["wms"], "allow": ["tcp:80"]},`
	mayEcho   = `{"from": ["scanner"], "to": ["wms"], "allow": ["udp:7"]},`
	answersTo = `{"from": ["wms"], "to": ["scanner"], "allow": ["*"]},`
)

// setRules defines the tags alone if it is given no list of rules.
func (p *pair) setRules(list string) {
	p.t.Helper()
	if list != "" {
		list = `"rules": ` + list
	}
	p.core.run(`meshlock rules set --yes - <<<'{"tags": {"scanner": [], "wms": []}, %s}'`, list)
}

func newTaggedPair(t *testing.T) *pair {
	p := newPair(t)
	p.a.run(`sed -i '1s/{/{"metrics": "127.0.0.1:9100",/' /var/lib/meshlock/agent/config.json; systemctl restart meshlock-agent`)
	p.setRules("")
	p.core.run("meshlock tag --yes a --set scanner; meshlock tag --yes b --set wms")
	return p
}

func TestP7CurlFollowsTheRulesWithAnInterface(t *testing.T) {
	p := newTaggedPair(t)
	p.followRules("curl -sS http://"+p.b.meshAddress(), "meshlock rotate", "systemctl restart meshlock-agent")
}

func TestP7CurlFollowsTheRulesInUserspace(t *testing.T) {
	p := newTaggedPair(t)
	server := p.b.meshAddress()
	p.a.run("meshlock agent configure --socks 127.0.0.1:1080; systemctl restart meshlock-agent")
	p.b.run("meshlock agent configure --expose 80=127.0.0.1:80; systemctl restart meshlock-agent")
	p.followRules("curl -sS --socks5 127.0.0.1:1080 http://"+server, "meshlock rotate")
}

// followRules takes the command by which a calls b, and the events that an allowed download must outlive.
func (p *pair) followRules(curl string, events ...string) {
	download := func() {
		p.a.await("%s/ --max-time 2", curl)
		p.a.run("rm -f download reset; (%s/endless -N >download || touch reset) >/dev/null 2>&1 &", curl)
		p.a.grows("download")
	}
	isCutOff := func() {
		p.a.await("test -e reset")
		const timedOut = 28
		p.a.run("%s/forbidden --max-time 5 && exit 1; test $? != %d", curl, timedOut)
		p.b.run("! grep forbidden server.log")
	}
	download()
	p.setRules("[" + mayBrowse + answersTo + "]")
	for _, h := range []*host{p.a, p.b} {
		h.await("status=$(meshlock status); grep 'access rules' <<<$status")
		for _, event := range events {
			p.a.grows("download")
			h.run("%s", event)
		}
	}
	p.setRules("[" + mayBrowse + "]")
	p.a.grows("download")
	p.setRules("[]")
	isCutOff()

	p.setRules("[" + mayBrowse + "]")
	download()
	p.core.run("meshlock tag --yes a --clear")
	isCutOff()

	// The answers of this download look like calls that the other rule allows.
	p.core.run("meshlock tag --yes a --add scanner")
	download()
	p.setRules("[" + answersTo + "]")
	isCutOff()
	p.a.run(`metrics=$(curl -sS http://127.0.0.1:9100/metrics); grep '^meshlock_access_refused_outgoing_connections_total.* [1-9]' <<<$metrics`)
}

func TestAFragmentedAnswerToAnAllowedCallArrivesWhole(t *testing.T) {
	p := newTaggedPair(t)
	p.setRules("[" + mayEcho + "]")
	const echo = `perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(Proto => "udp", LocalPort => %d);
		while ($from = recv($s, $data, 65535, 0)) { open(F, ">heard%[1]d"); send($s, $data, 0, $from) }' >/dev/null 2>&1 &`
	const call = `perl -MIO::Socket::INET -e 'alarm 1; $s = IO::Socket::INET->new(Proto => "udp", PeerAddr => "%s:%d");
		$sent = join(" ", 1..4000); $s->send($sent); $s->recv($got, 65535); exit($got ne $sent)'`
	for _, h := range []*host{p.a, p.b} {
		h.await("status=$(meshlock status); grep 'access rules' <<<$status")
		h.run(echo, 7)
		h.run(echo, 8)
	}
	p.a.await(call, p.b.meshAddress(), 7)
	p.a.refuse(call, p.b.meshAddress(), 8)
	p.b.refuse(call, p.a.meshAddress(), 7)
	p.a.run("test ! -e heard7 -a ! -e ../b/heard8 -a -e ../b/heard7")
}
