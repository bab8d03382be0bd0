package broadcast

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A timedLink notes when each frame is sent.
type timedLink struct {
	node.Link
	env  node.Env
	sent []time.Duration
}

func (l *timedLink) Send(wire.Frame)        { l.sent = append(l.sent, l.env.Uptime()) }
func (l *timedLink) SendFirst(f wire.Frame) { l.Send(f) }
func (l *timedLink) Backlog() int           { return 0 }

func TestARelaysMobileMachinesGetEveryDenialInTurnsAndFollowersFirst(t *testing.T) {
	const links, denials, gap = 6000, 20, 50 * time.Millisecond
	w := sim.NewWorld(1)
	relay := w.Add("relay", netip.MustParseAddrPort("127.0.0.1:1"), trust.PublicKey{1}, func(node.Env) error { return nil })
	relay.Restart()
	b := &Board{table: &neighbour.Table{Env: relay.Env()}}
	for i := range links {
		b.table.Add(&neighbour.Peer{Link: &timedLink{env: relay.Env()}, Roams: true, Follower: uint8(i % 3 / 2)})
	}
	for range denials {
		for _, p := range b.table.Peers() {
			b.passInTurn(p, denialFrames{{}})
		}
		w.Run(gap)
	}
	w.Run(time.Second)
	packets := 0
	for _, p := range b.table.Peers() {
		sent, limit := p.Link.(*timedLink).sent, 510*time.Millisecond
		if p.Follower != 0 {
			limit = 85 * time.Millisecond
		}
		if len(sent) != denials {
			t.Fatalf("a link got %d denials", len(sent))
		}
		for i, at := range sent {
			if late := at - time.Duration(i)*gap; late > limit {
				t.Fatalf("denial %d took %v on a link whose limit is %v", i, late, limit)
			}
		}
		packets += len(slices.Compact(sent))
	}
	if t.Logf("%d packets", packets); packets > links*denials/3 {
		t.Error("that is too many")
	}
}
