package hosts

import (
	"strconv"
	"testing"
)

func TestPingWhyAndDoctorNameTheCauseOfAFailedCall(t *testing.T) {
	s := found(t, "10.0.0.1")
	core, office := s.hosts["core"], s.add("office", 2)
	s.prepare(office)
	office.run("ip route add default via 10.0.0.3; meshlock join --depot office <token")
	leeds := s.hide("leeds", 3, 2)
	says := func(h *host, command, pattern string) {
		t.Helper()
		h.await("said=$(meshlock %s 2>&1 || true); echo \"$said\"; grep -qE '%s' <<<$(echo $said)", command, pattern)
	}

	t.Log("no relay is named")
	says(office, "ping leeds1", "192.168.1.3:7411: no answer .*no relay is named")
	says(core, "why office leeds1", "depot leeds is behind NAT, and no relay is named")
	says(core, "doctor", "fewer than two relays are linked to 1 depot behind NAT, such as leeds .*name two relays")

	t.Log("two relays work")
	hub1 := s.relay("hub1", 4, "")
	s.relay("hub2", 5, "")
	says(core, "doctor", "2 of 2 have reported, and no depot")
	says(core, "why office leeds1", "Both report that they are well")

	t.Log("the callee's agent is down")
	leeds[1].run("systemctl stop meshlock-agent")
	says(office, "ping leeds1", "did not answer the relay.s call .*a relay reaches its depot")
	says(core, "why office leeds1", "leeds1 gave no report")

	t.Log("the caller's site blocks the relays")
	office.run("nft 'table ip site { chain out { type filter hook output priority 0; meta l4proto { tcp, udp } th dport 7413 drop; }; }'")
	says(office, "ping leeds0", "relay at 10.0.0.4:7413: the relay cannot be reached.*this site blocks their ports")
	office.run("nft delete table ip site")

	t.Log("one relay is down")
	hub1.run("systemctl stop meshlock-agent")
	says(core, "doctor", "fewer than two relays .*gave no report: hub1")
	says(leeds[0], "doctor", "has links to 1 of the 2 relays")

	t.Log("the whole depot is off")
	office.await("meshlock ping leeds0") // so that one of the two is a live peer
	leeds[0].run("systemctl stop meshlock-agent")
	for _, name := range []string{"leeds0", "leeds1"} {
		says(office, "ping "+name, "no link to that machine.s depot.*that depot is off")
	}
}

func TestARelayCountsAndLimitsWhatEachMachineSends(t *testing.T) {
	s := found(t, "10.0.0.1")
	hub := s.relay("hub", 2, "")
	hub.run(`meshlock agent configure --relay-limit 8
		sed -i '1a "metrics": "127.0.0.1:9100",' /var/lib/meshlock/agent/config.json; systemctl restart meshlock-agent`)
	leeds, client := s.hide("leeds", 3, 2), s.hide("york", 4, 1)[0]
	s.hosts["york"].run("nft insert rule ip router through ip daddr 10.0.0.3 drop") // so that no hole is punched
	for _, server := range leeds {
		server.startServer()
		client.fetchesFrom(server)
	}
	metric := func(name string) float64 {
		return must(strconv.ParseFloat(hub.run("curl -sS 127.0.0.1:9100/metrics | awk '/^meshlock_relay_%s/ {print $2}'", name), 64))
	}
	const allowed = 3_000_000 + 256<<10 // for three seconds, and a burst
	for _, way := range []string{"UDP", "TLS"} {
		passed, dropped := metric("passed_bytes_total"), metric("over_limit_bytes_total")
		got := must(strconv.Atoi(client.run("(curl -s --max-time 3 http://%s/endless || true) | wc -c", leeds[0].meshAddress())))
		if got > allowed || got < allowed/10 || metric("passed_bytes_total") < passed+float64(got) || metric("over_limit_bytes_total") == dropped {
			t.Errorf("by %s, %d bytes came, and the relay counts %v passed and %v dropped", way, got, metric("passed_bytes_total"), metric("over_limit_bytes_total"))
		}
		client.fetchesFrom(leeds[1])
		s.hosts["york"].run("nft insert rule ip router through meta l4proto udp drop")
		client.await("meshlock ping %s | grep 'by TLS'", leeds[0].meshAddress())
	}
	if metric("circuits") < 1 || metric("calls_total") < 2 {
		t.Errorf("the relay counts %v circuits and %v calls", metric("circuits"), metric("calls_total"))
	}
}
