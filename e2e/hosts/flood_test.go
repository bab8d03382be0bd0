package hosts

import (
	"os"
	"sync"
	"testing"
	"time"
)

// agentVariable names another build of meshlock, to time in place of this one's agent.
const agentVariable = "HOSTS_BENCH_AGENT"

// floodScript sends an address about 10 MB a second of UDP.
const floodScript = `perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(PeerAddr => "%s:9", Proto => "udp");
	while (1) { $s->send("x" x 1000) for 1..100; select undef, undef, undef, 0.01 }' >/dev/null 2>&1 &`

// BenchmarkRevokeOnASlowUplink revokes the peer of a machine whose uplink takes
// 2 Mbit/s and has a deep queue. From the start of the command it times how long
// WireGuard keeps the peer, the uplink stays full, and a new caller waits.
func BenchmarkRevokeOnASlowUplink(b *testing.B) {
	for _, load := range []string{"quiet", "flooded"} {
		b.Run(load, func(b *testing.B) {
			need(b, "tc", "wg")
			totals := map[string]time.Duration{}
			for range b.N {
				for unit, took := range revokeOnASlowUplink(b, load == "flooded") {
					totals[unit] += took
				}
			}
			b.ReportMetric(0, "ns/op")
			for unit, total := range totals {
				b.ReportMetric(float64(total.Milliseconds())/float64(b.N), unit)
			}
		})
	}
}

func revokeOnASlowUplink(b *testing.B, flooded bool) map[string]time.Duration {
	s := found(b, "10.0.0.1")
	depot, thief, caller := s.add("depot", 2), s.add("thief", 3), s.add("caller", 4)
	for _, h := range []*host{depot, thief, caller} {
		h.run(`dpkg -i meshlock_*.deb; other=%q; [ -z "$other" ] || cp "$other" /usr/bin/meshlock
			systemctl start meshlock-agent; meshlock join <../core/token`, os.Getenv(agentVariable))
	}
	thief.startServer()
	key, address := thief.run("wg show meshlock0 public-key"), depot.meshAddress()
	depot.await("meshlock ping thief")
	depot.run("tc qdisc add dev eth0 root tbf rate 2mbit burst 4kb limit 64mb")
	if flooded {
		depot.run(floodScript, thief.meshAddress())
		time.Sleep(3 * time.Second)
	}

	var mu sync.Mutex
	var watchers sync.WaitGroup
	took, start := map[string]time.Duration{}, time.Now()
	watch := func(unit string, h *host, script string, args ...any) {
		watchers.Go(func() {
			if out, err := h.try(script, args...); err != nil {
				b.Errorf("%s: %v: %s", unit, err, out)
			}
			mu.Lock()
			defer mu.Unlock()
			took[unit] = time.Since(start)
		})
	}
	const closed = `while peers=$(wg show meshlock0 peers); grep -qF %s <<<$peers; do :; done`
	watch("closed-ms", depot, closed, key)
	watch("drained-ms", depot, closed+"; until [[ $(tc -s qdisc show dev eth0) == *'backlog 0b'* ]]; do sleep 0.01; done", key)
	s.hosts["core"].run("meshlock revoke --yes thief")
	watch("new-caller-ms", caller, "until meshlock ping %s; do sleep 0.1; done", address)
	watchers.Wait()
	return took
}
