package host

import (
	"net/netip"
	"testing"
	"time"
)

func TestAnAddressThatAlwaysHasGreetingsTakesOnlyItsShareAfterARush(t *testing.T) {
	for seed := range uint64(4) {
		var failed [2]int
		for flooded := range failed {
			m, flooder := newModel(seed), netip.MustParseAddr("192.0.2.1")
			m.offer(2, 0, 8*time.Second, netip.Addr{})
			for at := time.Duration(0); flooded == 1 && at < 20*time.Second; at += time.Millisecond {
				m.at(at, func() {
					for len(m.lobby.waiting.bySource[flooder]) < 20 {
						m.dial(&modelCall{source: flooder, began: -time.Hour})
					}
				})
			}
			m.run()
			for _, c := range m.calls {
				if c.served == 0 {
					failed[flooded]++
				}
			}
			if failed[1] > failed[0]+len(m.calls)/50 {
				t.Errorf("seed %d: of %d calls, %d fail beside the flood, and %d without it", seed, len(m.calls), failed[1], failed[0])
			}
		}
	}
}

func TestServersGoFirstThoughOthersKeepClaimingToBeOnes(t *testing.T) {
	for seed := range uint64(4) {
		m := newModel(seed)
		m.offer(3, 0, 12*time.Second, netip.Addr{})
		for i, c := range m.calls {
			if i%2 == 0 {
				c.claim, c.source = claimServer, netip.AddrFrom4([4]byte{198, 51, 100, byte(i / 2)})
			}
		}
		var servers []*modelCall
		for i := range byte(12) {
			c := &modelCall{source: netip.AddrFrom4([4]byte{192, 0, 2, i}), claim: claimServer, began: 8 * time.Second}
			servers = append(servers, c)
			m.at(c.began, func() { m.dial(c) })
		}
		m.run()
		for _, c := range servers {
			if c.answered == 0 || c.answered-c.began > 100*time.Millisecond {
				t.Fatalf("seed %d: a call at %v was answered at %v", seed, c.began, c.answered)
			}
		}
	}
}

func TestNewCallersBehindManyNATsAreAnsweredPromptlyAfterARush(t *testing.T) {
	const fall, end = 6 * time.Second, 14 * time.Second
	for seed := range uint64(4) {
		m := newModel(seed)
		m.offer(3, 0, fall, netip.Addr{})
		m.offer(0.3, fall, end, netip.Addr{})
		for _, c := range m.calls {
			c.source = netip.AddrFrom4([4]byte{192, 0, 2, byte(m.random.IntN(4 << (2 * (seed % 4))))})
		}
		m.run()
		for _, c := range m.calls {
			if c.began > fall+5*time.Second && (c.served == 0 || c.served-c.began > time.Second) {
				t.Fatalf("seed %d: a call at %v was served at %v", seed, c.began, c.served)
			}
		}
	}
}
