package tunnel_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// Callers that have yet to shake hands make it a rush, in which peers are added in the background.
func TestInARushWireGuardEndsWithExactlyThePeersThatWereKept(t *testing.T) {
	for seed := range uint64(4) {
		random, hot := rand.New(rand.NewPCG(seed, 0)), newMachine(t, 1, tunnel.Config{})
		callers, kept := make([]*machine, 16), map[*machine]bool{}
		for i := range callers {
			callers[i] = newMachine(t, byte(2+i), tunnel.Config{})
		}
		for range 200 {
			switch c, draw := callers[random.IntN(len(callers))], random.IntN(100); {
			case draw < 2:
				hot.Rotate()
				clear(kept)
			case draw < 30:
				hot.RemovePeer(c.Peer.Address)
				delete(kept, c)
			case draw < 45:
				c.Rotate()
				fallthrough
			default:
				hot.Add(c.End)
				kept[c] = true
			}
		}
		for c := range kept {
			tunneltest.Contact(c.End, hot.End)
			c.send(hot, fmt.Sprint(c.Peer.Address))
			hot.expect(fmt.Sprint(c.Peer.Address))
		}
		edgetest.Eventually(t, "nothing waits", func() bool { return hot.Leaving() == 0 })
		status := must(hot.Status())
		for _, c := range callers {
			if strings.Contains(status, c.Peer.Key.String()) != kept[c] {
				t.Errorf("seed %d: %s is kept: %v", seed, c.Peer.Address, kept[c])
			}
			c.Close()
		}
		if got := strings.Count(status, "public_key="); got != len(kept) {
			t.Errorf("seed %d: WireGuard has %d peers for %d", seed, got, len(kept))
		}
	}
}
