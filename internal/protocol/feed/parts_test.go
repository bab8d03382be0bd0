package feed_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A cheat claims a high head, and says something every so often about the answer that it was last allowed.
type cheat struct {
	say    func(c *cheat) wire.Message
	env    node.Env
	gap    time.Duration
	answer uint32
	sent   uint32
}

func (c *cheat) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: 100}})
	node.Every(c.env, c.gap, c.gap+1, func() { node.Send(link, c.say(c)) })
}

func (c *cheat) Received(_ node.Link, message wire.Message) {
	if m, is := message.(*wire.Allow); is && m.Opens {
		c.answer, c.sent = m.Answer, 0
	}
}

func (*cheat) Closed(node.Link, error) {}

func (c *cheat) next(of []byte) wire.Message {
	start := min(int(c.sent)*wire.SliceBytes, len(of))
	c.sent++
	return &wire.Part{Answer: c.answer, Total: uint32(len(of)), First: c.sent - 1, Bytes: of[start:min(start+wire.SliceBytes, len(of))]}
}

func nonsense(c *cheat) wire.Message {
	r := c.env.Rand()
	number := func() uint32 { return []uint32{0, 1, 2, 3, 1200, 2400, 3000, wire.MaxBody, 1<<32 - 1}[r.IntN(9)] }
	return []wire.Message{
		&wire.Part{Answer: c.answer, Total: number(), First: number(), Bytes: make([]byte, min(number(), 2400))},
		&wire.Part{Answer: c.answer, Total: 3000, First: r.Uint32N(3), Bytes: make([]byte, 600*r.IntN(3))},
		&wire.Allow{Opens: r.IntN(2) == 0, Answer: number(), First: number(), Count: number()},
		&wire.Pull{Mode: wire.PullMode(r.IntN(3))},
		&wire.Inventory{Wanted: r.IntN(2) == 0, Names: make([]wire.DenialName, r.IntN(3))},
		&wire.Checkpoints{}, &wire.Revouched{}, &wire.Pages{}, &wire.Even{},
	}[r.IntN(9)]
}

// The line is too slow for two downloads, so the honest source must be given the turn.
func TestASourceThatCheatsWithPartsCostsLessThanAMinute(t *testing.T) {
	endless, noAnswer := make([]byte, wire.MaxBody), wire.Encode(&wire.Revouched{Credentials: make([]trust.Credential, 20)})
	for name, c := range map[string]cheat{
		"drips slices":          {gap: time.Second, say: func(c *cheat) wire.Message { return c.next(endless) }},
		"drips them rarely":     {gap: 9 * time.Second, say: func(c *cheat) wire.Message { return c.next(endless) }},
		"sends another message": {gap: 700 * time.Millisecond, say: func(c *cheat) wire.Message { return c.next(noAnswer) }},
		"talks nonsense":        {gap: 150 * time.Millisecond, say: nonsense},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w, liar := newWorld(t, 3), c
				w.World = sim.NewWorld(seed)
				n := w.add(w.State)
				n.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
				w.Enrol(0, "oslo", 400)
				honest, address := w.source(), netip.MustParseAddrPort("127.8.0.1:1")
				w.Add("cheat", address, trust.PublicKey{2}, func(env node.Env) error {
					liar.env = env
					env.Accept(&liar)
					return nil
				})
				w.Run(5 * time.Second)
				n.Feed.Attach(n.Env().Dial(address.String(), trust.PublicKey{}, n), feed.Visit)
				w.Run(time.Duration(seed) * time.Second)
				n.Link(honest, feed.Visit)
				w.awaitHead(n, 45*time.Second)
			})
		}
	}
}
