package tunnel_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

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

// rushed returns a machine with enough silent new peers to be in a rush.
func rushed(t *testing.T) *machine {
	hot := newMachine(t, 1, tunnel.Config{})
	for i := range byte(4) {
		hot.Add(newMachine(t, 10+i, tunnel.Config{}).End)
	}
	return hot
}

func TestAPeerThatIsRemovedWhileItsArithmeticWaitsGetsNothing(t *testing.T) {
	for name, hold := range map[string]func(*tunnel.Tunnel) func(){"record": (*tunnel.Tunnel).HoldRecords, "response": (*tunnel.Tunnel).HoldResponses} {
		t.Run(name, func(t *testing.T) {
			hot, thief := rushed(t), newMachine(t, 2, tunnel.Config{})
			release := hold(hot.Tunnel)
			tunneltest.Contact(thief.End, hot.End)
			thief.send(hot, "stolen")
			edgetest.Eventually(t, "its initiation waits", func() bool {
				return hot.HasEarlyInitiation() && name == "record" || hot.Leaving() == 0 && hot.Waiting() > 0
			})
			hot.RemovePeer(thief.Peer.Address)
			release()
			edgetest.Eventually(t, "nothing waits", func() bool { return hot.Leaving()+hot.Waiting() == 0 })

			honest := newMachine(t, 3, tunnel.Config{})
			tunneltest.Contact(honest.End, hot.End)
			honest.send(hot, "honest")
			if got := edgetest.Next(t, hot.received); got != "honest" {
				t.Errorf("it took %q", got)
			}
			if strings.Contains(must(hot.Status()), thief.Peer.Key.String()) || !strings.Contains(must(thief.Status()), "rx_bytes=0\n") {
				t.Error("WireGuard has kept the peer, or has answered it")
			}
		})
	}
}

func TestANewPeerIsWorkInHandUntilItsFirstPacketOrUntilItSeemsSilent(t *testing.T) {
	a, b := pair(t)
	idle, added := b.Room(), time.Now()
	tunneltest.Contact(a.End, b.End)
	if room := b.Room(); room != idle-1 && time.Since(added) < time.Second {
		t.Errorf("it had room for %d, and has for %d with a new peer", idle, room)
	}
	if exchange(a, b); b.Newcomers() != 0 {
		t.Error("a peer that has been heard still counts")
	}
	b.Add(newMachine(t, 3, tunnel.Config{}).End)
	edgetest.Eventually(t, "a silent peer counts no more", func() bool { return b.Room() > 0 && b.Newcomers() == 0 })
}
