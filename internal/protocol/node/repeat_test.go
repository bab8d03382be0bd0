package node_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

type counter struct{ frames int }

func (*counter) Opened(node.Link)                   {}
func (*counter) Closed(node.Link, error)            {}
func (c *counter) Received(node.Link, wire.Message) { c.frames++ }

func TestARepeatWaitsForTheLastCopyAndThenComes(t *testing.T) {
	for _, bytesPerSecond := range []int{50_000, 125_000, 100_000_000} {
		for _, size := range []int{2_000, 200_000, 1_000_000} {
			w, got, at := sim.NewWorld(1), new(counter), netip.MustParseAddrPort("127.0.0.1:1")
			w.Add("reader", at, trust.PublicKey{1}, func(env node.Env) error { env.Accept(got); return nil })
			sender := w.Add("sender", netip.AddrPort{}, trust.PublicKey{2}, func(node.Env) error { return nil })
			sender.Uplink = &sim.Uplink{BytesPerSecond: bytesPerSecond}
			link, repeater := sender.Env().Dial(at.String(), trust.PublicKey{1}, new(counter)), node.NewRepeater(sender.Env())
			w.Run(time.Second)
			frame := wire.Encode(&wire.Mail{Body: make([]byte, size)})
			repeatUntil := func(copies int) {
				for began := w.Elapsed(); got.frames < copies; w.Run(100 * time.Millisecond) {
					if repeater.Send(link, frame); w.Elapsed()-began > time.Minute {
						t.Fatalf("%d bytes at %d a second: no copy %d", size, bytesPerSecond, copies)
					}
				}
				if w.Run(time.Minute / 2); got.frames != copies {
					t.Fatalf("%d bytes at %d a second: %d copies came, not %d", size, bytesPerSecond, got.frames, copies)
				}
			}
			repeatUntil(1)
			repeatUntil(2)
			for range 2 {
				repeater.Answered(link, frame)
				repeater.Send(link, frame)
			}
			if w.Run(time.Minute); got.frames != 4 {
				t.Fatalf("%d bytes at %d a second: a copy waited for one that was answered", size, bytesPerSecond)
			}
		}
	}
}
