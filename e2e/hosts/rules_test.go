package hosts

import (
	"fmt"
	"testing"
)

const (
	mayBrowse = `{"from": ["scanner"], "to": ["wms"], "allow": ["tcp:80"]},`
	mayEcho   = `{"from": ["scanner"], "to": ["wms"], "allow": ["udp:7"]},`
	answersTo = `{"from": ["wms"], "to": ["scanner"], "allow": ["*"]},`
)

const bothTags = `"tags": {"scanner": [], "wms": []}`

func (p *pair) setRules(list string) {
	p.t.Helper()
	p.setRulesIn("enforce", list)
}

// setRulesIn returns once both machines go by the rules.
func (p *pair) setRulesIn(mode, list string) {
	p.t.Helper()
	p.core.run(`meshlock rules set --yes --mode %s - <<<'{%s, "rules": %s}'`, mode, bothTags, list)
	version := p.core.run(`meshlock rules show | grep -oP '"replaces": *"\K[0-9a-f]+'`)
	for _, h := range []*host{p.a, p.b} {
		h.await("status=$(meshlock status); grep 'access rules.*%s' <<<$status", version)
	}
}

// tag makes a scanner of a, and a wms of b, in a network that stays open.
func (p *pair) tag() {
	p.a.run(`sed -i '1s/{/{"metrics": "127.0.0.1:9100",/' /var/lib/meshlock/agent/config.json; systemctl restart meshlock-agent`)
	p.core.run(`meshlock rules set --yes - <<<'{%s}'; meshlock tag --yes %s --set scanner; meshlock tag --yes %s --set wms`, bothTags, p.a.name, p.b.name)
}

func newTaggedPair(t *testing.T) *pair {
	p := newPair(t)
	p.tag()
	return p
}

// isRefused takes a curl command, which must fail without waiting.
func (h *host) isRefused(curl string, args ...any) {
	h.t.Helper()
	const timedOut = 28
	h.run("%s/forbidden --max-time 20 && exit 1; test $? != %d", fmt.Sprintf(curl, args...), timedOut)
}

func TestP7CurlFollowsTheRulesWithAnInterface(t *testing.T) {
	p := newTaggedPair(t)
	p.followRules("curl -sS http://"+p.b.meshAddress(), "meshlock rotate", "systemctl restart meshlock-agent")
}

func TestP7CurlFollowsTheRulesInUserspace(t *testing.T) {
	p := newTaggedPair(t)
	server := p.b.meshAddress()
	p.a.run("meshlock agent configure --userspace --socks 127.0.0.1:1080; systemctl restart meshlock-agent")
	p.b.run("meshlock agent configure --userspace --expose 80=127.0.0.1:80; systemctl restart meshlock-agent")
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
		p.a.isRefused("%s", curl)
		p.b.run("! grep forbidden server.log")
	}
	download()
	p.setRules("[" + mayBrowse + answersTo + "]")
	for _, h := range []*host{p.a, p.b} {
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
	p.core.run("meshlock tag --yes %s --clear", p.a.name)
	isCutOff()

	// The answers of this download look like calls that the other rule allows.
	p.core.run("meshlock tag --yes %s --add scanner", p.a.name)
	download()
	p.setRules("[" + answersTo + "]")
	isCutOff()
	p.a.run(`metrics=$(curl -sS http://127.0.0.1:9100/metrics); grep '^meshlock_access_refused_connections_total.*outgoing.* [1-9]' <<<$metrics`)
}

func TestAFragmentedAnswerToAnAllowedCallArrivesWhole(t *testing.T) {
	p := newTaggedPair(t)
	p.setRules("[" + mayEcho + "]")
	const echo = `perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(Proto => "udp", LocalPort => %d);
		while ($from = recv($s, $data, 65535, 0)) { open(F, ">heard%[1]d"); send($s, $data, 0, $from) }' >/dev/null 2>&1 &`
	const call = `perl -MIO::Socket::INET -e 'alarm 1; $s = IO::Socket::INET->new(Proto => "udp", PeerAddr => "%s:%d");
		$sent = join(" ", 1..4000); $s->send($sent); $s->recv($got, 65535); exit($got ne $sent)'`
	for _, h := range []*host{p.a, p.b} {
		h.run(echo, 7)
		h.run(echo, 8)
	}
	p.a.await(call, p.b.meshAddress(), 7)
	p.a.refuse(call, p.b.meshAddress(), 8)
	p.b.refuse(call, p.a.meshAddress(), 7)
	p.a.run("test ! -e heard7 -a ! -e ../b/heard8 -a -e ../b/heard7")
}
