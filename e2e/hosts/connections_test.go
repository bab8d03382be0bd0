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
	p.b.run("meshlock agent configure --userspace --expose 80=127.0.0.1:80; systemctl restart meshlock-agent")
	p.a.await("curl -sS --max-time 2 http://%s/", server)
	p.a.run("(exec 3<>/dev/tcp/%s/80; touch open; cat <&3 || touch reset) >/dev/null 2>&1 &", server)
	p.a.await("test -e open")
	p.b.await("ss -tnH state established dport = :80 | grep .")
	p.b.run("pid=$(cat /run/meshlock-agent.pid); kill -KILL $pid; while [ -d /proc/$pid ]; do sleep 0.05; done; systemctl start meshlock-agent")
	p.a.await("test -e reset")
}

func TestNothingOpenedToARevokedMachineOutlivesIt(t *testing.T) {
	p := newPair(t)
	container, server := p.masqueraded(), p.b.meshAddress()
	const idleThenWrite = `(exec 3<>/dev/%s/%s/%d; touch open; until [ -e go ]; do sleep 0.1; done; trap '' PIPE
		while echo secret >&3; do sleep 0.1; done; touch ended) >/dev/null 2>&1 &`
	container.run(idleThenWrite, "tcp", server, 80)
	p.a.run(idleThenWrite, "udp", server, 9)
	container.await("test -e open")
	p.a.await("test -e open")

	p.a.run("systemctl restart meshlock-agent")
	p.talk()
	p.core.run("meshlock revoke --yes b")
	p.a.await("meshlock ping --count 1 b && exit 1; exit 0")
	for _, h := range []*host{p.a, container} {
		h.run("touch go")
		h.await("test -e ended")
	}
}

func TestAKilledUserspaceMachineResetsAContainersConnectionThroughAStrictFirewall(t *testing.T) {
	p := newPair(t)
	container, server := p.masqueraded(), p.b.meshAddress()
	p.a.run(`nft 'table ip strict { chain c { type filter hook prerouting priority 0; ct state invalid drop; }; }'`)
	p.b.run("meshlock agent configure --userspace --expose 80=127.0.0.1:80; systemctl restart meshlock-agent")
	for _, h := range []*host{p.a, container} {
		h.await("curl -sS --max-time 2 http://%s/", server)
		h.run("(exec 3<>/dev/tcp/%s/80; touch open; cat <&3 || touch reset) >/dev/null 2>&1 &", server)
		h.await("test -e open")
	}
	p.b.await("test $(ss -tnH state established dport = :80 | wc -l) = 2")
	p.b.run("pid=$(cat /run/meshlock-agent.pid); kill -KILL $pid; while [ -d /proc/$pid ]; do sleep 0.05; done; systemctl start meshlock-agent")
	p.a.await("test -e reset")
	container.await("test -e reset")
}

// In a download the server is the first to send afterwards.
func TestAContainersConnectionOutlivesAKilledAgentAndADeletedInterface(t *testing.T) {
	p := newPair(t)
	container := p.masqueraded()
	container.run("curl -sSN http://%s/endless >download 2>/dev/null &", p.b.meshAddress())
	for _, event := range []string{
		"pid=$(cat /run/meshlock-agent.pid); kill -KILL $pid; while [ -d /proc/$pid ]; do sleep 0.05; done; systemctl start meshlock-agent",
		"ip link set meshlock0 down",
		"ip link delete meshlock0",
	} {
		container.grows("download")
		p.a.run("%s", event)
	}
	container.grows("download")
}

func TestADepartedAgentResetsAContainersConnectionAfterARestart(t *testing.T) {
	p := newPair(t)
	container := p.masqueraded()
	container.run(`(exec 3<>/dev/tcp/%s/80; touch open; until [ -e go ]; do sleep 0.1; done; echo secret >&3; cat <&3 || touch reset) >/dev/null 2>&1 &`, p.b.meshAddress())
	container.await("test -e open")
	p.a.run("meshlock leave --yes; systemctl restart meshlock-agent")
	container.run("touch go")
	container.await("test -e reset")
}

// masqueraded gives a a container.
func (p *pair) masqueraded() *host {
	container := p.boot("container")
	p.a.cable("port0", container, "eth0")
	p.a.run(`ip address add 172.17.0.1/24 dev port0; ip link set port0 up; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip n { chain p { type nat hook postrouting priority srcnat; ip saddr 172.17.0.0/24 masquerade; }; }'`)
	container.run("ip address add 172.17.0.2/24 dev eth0; ip link set eth0 up; ip route add default via 172.17.0.1")
	container.await("curl -sS --max-time 2 http://%s/", p.b.meshAddress())
	return container
}
