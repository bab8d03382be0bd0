package hosts

import "testing"

// grows waits until a download has gone on.
func (h *host) grows(file string) {
	h.t.Helper()
	h.await("test $(stat -c %%s %s) -gt $((%s + 500000))", file, h.await("stat -c %%s %s", file))
}

func TestADownloadFromBehindNATOutlivesRotationsAndRestartsAndEndsWithItsServer(t *testing.T) {
	s := found(t, "10.0.0.1")
	server := s.add("server", 2)
	s.prepare(server)
	server.run("meshlock join --depot office <token")
	server.startServer()
	client := s.hide("leeds", 3, 1)[0]
	client.run("(curl -sSN http://%s/endless >download || touch reset) >/dev/null 2>&1 &", server.meshAddress())
	for _, h := range []*host{server, client} {
		for _, event := range []string{"meshlock rotate", "systemctl restart meshlock-agent"} {
			client.grows("download")
			t.Log(h.name, event)
			h.run("%s", event)
		}
	}
	client.grows("download")
	s.hosts["core"].run("meshlock revoke --yes server")
	client.await("test -e reset")
}

// The program sends no keep-alives, and only waits.
func TestAConnectionToAUserspaceMachineThatWasKilledIsResetOnceItIsBack(t *testing.T) {
	p := newPair(t)
	server := p.b.meshAddress()
	p.b.run("meshlock agent configure --expose 80=127.0.0.1:80; systemctl restart meshlock-agent")
	p.a.await("curl -sS --max-time 2 http://%s/", server)
	p.a.run("(exec 3<>/dev/tcp/%s/80; touch open; cat <&3 || touch reset) >/dev/null 2>&1 &", server)
	p.a.await("test -e open")
	p.b.await("ss -tnH state established dport = :80 | grep .")
	p.b.run("pid=$(cat /run/meshlock-agent.pid); kill -KILL $pid; while [ -d /proc/$pid ]; do sleep 0.05; done; systemctl start meshlock-agent")
	p.a.await("test -e reset")
}
