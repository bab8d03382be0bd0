package sim_test

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// An ear notes what it hears.
type ear struct {
	heard  []byte
	closed error
}

func (e *ear) Opened(node.Link)                {}
func (e *ear) Closed(_ node.Link, cause error) { e.closed = cause }

func (e *ear) Received(_ node.Link, message wire.Message) {
	e.heard = append(e.heard, message.(*wire.RollCall).Nonce[0])
}

type pair struct {
	*sim.World
	client, server *sim.Node
	near, far      ear
	link           node.Link
}

func newPair(seed uint64) *pair {
	p := &pair{World: sim.NewWorld(seed)}
	p.server = p.Add("server", netip.MustParseAddrPort("192.0.2.1:1"), trust.PublicKey{1}, func(env node.Env) error {
		env.Accept(&p.far)
		return nil
	})
	p.client = p.Add("client", netip.AddrPort{}, trust.PublicKey{2}, func(env node.Env) error {
		p.link = env.Dial("server:1", trust.PublicKey{1}, &p.near)
		return nil
	})
	return p
}

func (p *pair) say(numbers ...byte) {
	for _, n := range numbers {
		node.Send(p.link, &wire.RollCall{Nonce: [32]byte{n}})
	}
}

func TestLinkKeepsOrderAndASeedReplays(t *testing.T) {
	run := func(seed uint64) uint64 {
		p := newPair(seed)
		p.Run(time.Second)
		p.Network = sim.Network{Jitter: time.Second, Loss: 0.3}
		p.say(1, 2, 3, 4, 5)
		p.link.Close()
		p.Run(time.Minute)
		if !slices.Equal(p.far.heard, []byte{1, 2, 3, 4, 5}) || !errors.Is(p.far.closed, io.EOF) || p.near.closed != nil {
			t.Fatalf("seed %d: far %+v, near %+v", seed, p.far, p.near)
		}
		return p.Trace()
	}
	if first := run(1); first != run(1) || first == run(2) {
		t.Fatal("the trace does not follow the seed")
	}
}

func TestFaultsOnAnOpenLink(t *testing.T) {
	for name, c := range map[string]struct {
		begin, end func(*pair)
		lasts      time.Duration
		closed     error // nil: the messages arrive after the fault
	}{
		"short cut":  {func(p *pair) { p.Isolate(p.server) }, func(p *pair) { p.Heal() }, time.Second, nil},
		"long cut":   {func(p *pair) { p.Isolate(p.server) }, func(p *pair) { p.Heal() }, time.Minute, sim.ErrTimeout},
		"pause":      {func(p *pair) { p.server.Pause() }, func(p *pair) { p.server.Resume() }, time.Minute, nil},
		"crash":      {func(p *pair) { p.server.Crash() }, func(*pair) {}, time.Second, io.EOF},
		"power loss": {func(p *pair) { p.server.PowerOff() }, func(*pair) {}, time.Minute, sim.ErrTimeout},
	} {
		p := newPair(1)
		p.Run(time.Second)
		c.begin(p)
		p.say(1, 2)
		if p.Run(c.lasts); len(p.far.heard) > 0 {
			t.Errorf("%s: heard %v during the fault", name, p.far.heard)
		}
		c.end(p)
		p.Run(time.Second)
		if !errors.Is(p.near.closed, c.closed) || slices.Equal(p.far.heard, []byte{1, 2}) != (c.closed == nil) {
			t.Errorf("%s: heard %v, closed with %v", name, p.far.heard, p.near.closed)
		}
	}
}

func TestDialChecksTheKey(t *testing.T) {
	p := newPair(1)
	p.server.Key = trust.PublicKey{3}
	p.say(1)
	if p.Run(time.Minute); !errors.Is(p.near.closed, sim.ErrWrongKey) || len(p.far.heard) > 0 {
		t.Fatalf("near %+v, far %+v", p.near, p.far)
	}
}

func TestFailedProgramIsSilencedAndRestarted(t *testing.T) {
	p := newPair(1)
	p.Run(time.Second)
	env := p.client.Env()
	env.After(time.Millisecond, func() { t.Error("a timer outlived its program") })
	env.Fail(io.ErrShortWrite)
	p.say(1)
	if !p.RunUntil(time.Minute, p.client.Up) {
		t.Fatal("no restart")
	}
	p.say(2)
	if p.Run(time.Second); !slices.Equal(p.far.heard, []byte{2}) {
		t.Fatalf("heard %v", p.far.heard)
	}
}

func TestABlockedCallbackHoldsUpWhatFollowsIt(t *testing.T) {
	p := newPair(1)
	p.Run(time.Second)
	env, next := p.client.Env(), time.Duration(0)
	p.say(1)
	env.Post(func() { next = p.Elapsed() })
	p.client.Block(time.Second)
	p.client.Block(time.Second)
	p.say(2)
	if uptime := env.Uptime(); uptime != 3*time.Second {
		t.Errorf("the callback's clock shows %v", uptime)
	}
	if p.Run(1900 * time.Millisecond); !slices.Equal(p.far.heard, []byte{1}) {
		t.Errorf("heard %v during the block", p.far.heard)
	}
	if p.Run(200 * time.Millisecond); !slices.Equal(p.far.heard, []byte{1, 2}) || next != 3*time.Second {
		t.Errorf("heard %v, and the next callback ran at %v", p.far.heard, next)
	}
}

func TestALargeFrameThatIsSentWithTheDialTakesItsTimeAndSharesTheLine(t *testing.T) {
	const line = 100_000
	p, small := newPair(1), new(ear)
	p.server.Uplink = &sim.Uplink{BytesPerSecond: line}
	p.link.Send(bytes.Repeat(wire.Encode(&wire.RollCall{}), line/32))
	p.Run(100 * time.Millisecond)
	p.Add("other", netip.AddrPort{}, trust.PublicKey{3}, func(env node.Env) error {
		node.Send(env.Dial("server:1", trust.PublicKey{1}, small), &wire.RollCall{Nonce: [32]byte{7}})
		return nil
	})
	if p.Run(900 * time.Millisecond); !slices.Equal(p.far.heard, []byte{7}) {
		t.Fatalf("%d messages came in the first second", len(p.far.heard))
	}
	if p.Run(time.Second); len(p.far.heard) != 1+line/32 {
		t.Fatalf("%d messages came in all", len(p.far.heard))
	}
}
