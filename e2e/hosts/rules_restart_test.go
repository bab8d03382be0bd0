package hosts

import "testing"

// The caller uses a source port that the server may call. Both agents restart, so neither filter remembers who called.
func TestA3ARestartDoesNotSaveAConnectionFromAChangeOfRules(t *testing.T) {
	p := newTaggedPair(t)
	const back = `{"from": ["wms"], "to": ["scanner"], "allow": ["tcp:4433"]},`
	p.setRules("[" + mayBrowse + back + "]")
	p.a.await("curl -sS http://%s/ --max-time 2", p.b.meshAddress())
	p.a.run("(curl -sS --local-port 4433 http://%s/endless -N >download || touch reset) >/dev/null 2>&1 &", p.b.meshAddress())
	for _, h := range []*host{p.a, p.b} {
		p.a.grows("download")
		h.run("systemctl restart meshlock-agent")
	}
	p.a.grows("download")
	p.setRules("[" + back + "]")
	p.a.await("test -e reset")
}

// Only the agent's record says who called, as it does for a guest's listener.
func TestA3AnAllowedConnectionWhoseListenerHasClosedOutlastsARestart(t *testing.T) {
	p := newTaggedPair(t)
	p.setRules(`[{"from": ["scanner"], "to": ["wms"], "allow": ["tcp:80-81"]}]`)
	p.a.await("curl -sS http://%s/ --max-time 2", p.b.meshAddress())
	p.b.run(`perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(Listen => 1, LocalPort => 81); open(F, ">listens"); $c = $s->accept; close $s;
		select(undef, undef, undef, 0.05) while print $c "more" x 25000' >/dev/null 2>&1 &`)
	p.b.await("test -e listens")
	p.a.run("(curl -sS --http0.9 http://%s:81/ -N >download || touch reset) >/dev/null 2>&1 &", p.b.meshAddress())
	p.a.grows("download")
	p.b.run("systemctl restart meshlock-agent")
	p.a.grows("download")
	p.setRules("[" + answersTo + "]")
	p.a.await("test -e reset")
}

// The caller asks once, and then only listens.
func TestA3AStreamOfUDPAnswersOutlastsARestartOfEitherAgentButNotItsRule(t *testing.T) {
	p := newTaggedPair(t)
	p.setRules("[" + mayEcho + "]")
	p.b.run(`perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(Proto => "udp", LocalPort => 7); open(F, ">listens"); $from = recv($s, $data, 9, 0);
		while (1) { send($s, "more" x 2000, 0, $from); select(undef, undef, undef, 0.005) }' >/dev/null 2>&1 &`)
	p.b.await("test -e listens")
	p.a.run(`perl -MIO::Socket::INET -MIO::Select -e '$s = IO::Socket::INET->new(Proto => "udp", PeerAddr => "%s:7"); $| = 1;
		do { $s->send("go") } until IO::Select->new($s)->can_read(0.2); while (1) { $s->recv($got, 65535); print $got }' >stream 2>/dev/null &`, p.b.meshAddress())
	for _, h := range []*host{p.a, p.b} {
		p.a.grows("stream")
		h.run("systemctl restart meshlock-agent")
	}
	p.a.grows("stream")
	p.setRules("[" + answersTo + "]")
	p.a.await("was=$(stat -c %%s stream); sleep 0.5; test $(stat -c %%s stream) = $was")
}
