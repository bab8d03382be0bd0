package feed_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A chunkCheat offers an object again and again, and answers a request for it after each offer.
type chunkCheat struct {
	env     node.Env
	summary wire.SyncSummary
	gap     time.Duration
	object  func() *fetch.Object
	// shared makes it claim to be fetching the object for its depot.
	shared bool
	// spoil may change a true answer, and reports whether to send it.
	spoil func(*wire.Piece) bool

	shelf fetch.Shelf
	asked []*wire.Get
}

var spoilers = map[string]func(*wire.Piece) bool{
	"is silent":         func(*wire.Piece) bool { return false },
	"drips true pieces": func(*wire.Piece) bool { return true },
	"drips false ones":  func(p *wire.Piece) bool { p.Bytes = make([]byte, len(p.Bytes)); return true },
	"drips empty ones":  func(p *wire.Piece) bool { p.Bytes = nil; return true },
}

func (c *chunkCheat) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: c.summary})
	node.Every(c.env, c.gap, c.gap+1, func() {
		c.offer(link)
		if len(c.asked) == 0 {
			return
		}
		answer := c.shelf.Answer(c.env.Uptime(), c.asked[0])
		c.asked = c.asked[1:]
		piece, _ := answer.(*wire.Piece)
		if ofDenial, is := answer.(*wire.DenialPiece); is {
			piece = &ofDenial.Piece
		}
		if c.spoil(piece) {
			node.Send(link, answer)
		}
	})
}

func (c *chunkCheat) offer(link node.Link) {
	object := c.object()
	c.shelf.Put(c.env.Uptime(), object)
	manifest := *object.Manifest
	manifest.Shared = c.shared
	node.Send(link, &manifest)
}

func (c *chunkCheat) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Pull:
		c.offer(link)
	case *wire.Get:
		c.asked = append(c.asked, m)
	}
}

func (*chunkCheat) Closed(node.Link, error) {}

// lastBlock returns the newest block as a true object.
func (w *world) lastBlock() *fetch.Object { return fetch.OfBlocks(w.Blocks[len(w.Blocks)-1:]) }

func eachSpoiler(t *testing.T, test func(w *world, seed uint64, spoil func(*wire.Piece) bool)) {
	for name, spoil := range spoilers {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 3)
				w.World = sim.NewWorld(seed)
				test(w, seed, spoil)
			})
		}
	}
}

func TestASourceThatCheatsWithChunksCostsLessThanAMinute(t *testing.T) {
	eachSpoiler(t, func(w *world, seed uint64, spoil func(*wire.Piece) bool) {
		n := w.add(w.State)
		n.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
		w.Enrol(0, "oslo", 400)
		honest, address := w.source(), netip.MustParseAddrPort("127.8.0.1:1")
		w.Add("cheat", address, trust.PublicKey{2}, func(env node.Env) error {
			env.Accept(&chunkCheat{env: env, summary: honest.Feed.SyncSummary(), gap: time.Second, object: w.lastBlock, spoil: spoil})
			return nil
		})
		w.Run(5 * time.Second)
		n.Feed.Attach(n.Env().Dial(address.String(), trust.PublicKey{}, n), feed.Visit)
		w.awaitGet()
		w.Run(time.Duration(seed) * time.Second)
		n.Link(honest, feed.Visit)
		w.awaitHead(n, 45*time.Second)
	})
}

// awaitGet shows that a lie is believed, and so that the test still has its fault.
func (w *world) awaitGet() {
	asked := false
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, gets := m.(*wire.Get)
		asked = asked || gets
		return true
	}
	if !w.RunUntil(5*time.Second, func() bool { return asked }) {
		w.t.Fatal("the liar is asked for nothing")
	}
}

func TestATrueManifestWithoutChunksDoesNotHoldAMachineForEver(t *testing.T) {
	w := newWorld(t, 3)
	n := w.belowALiar(20_000, func(env node.Env, summary wire.SyncSummary) node.Handler {
		return &chunkCheat{env: env, summary: summary, gap: 300 * time.Millisecond, object: w.lastBlock, shared: true, spoil: spoilers["is silent"]}
	})
	w.Enrol(0, "oslo", 800)
	w.Run(time.Second)
	n.Link(w.source(), feed.Visit)
	w.awaitHead(n, time.Minute)
}

func TestEndlessOffersOfFalseDenialsKeepNoMachineFromItsHead(t *testing.T) {
	eachSpoiler(t, func(w *world, _ uint64, spoil func(*wire.Piece) bool) {
		n := w.belowALiar(20_000, func(env node.Env, summary wire.SyncSummary) node.Handler {
			return &chunkCheat{env: env, summary: summary, gap: 300 * time.Millisecond, spoil: spoil, object: func() *fetch.Object {
				junk := make([]byte, 30_000)
				for i := range junk {
					junk[i] = byte(env.Rand().Uint32())
				}
				return fetch.OfDenial(trust.Hash(junk), junk)
			}}
		})
		w.awaitGet()
		w.Enrol(0, "oslo", 800)
		n.Link(w.source(), feed.Visit)
		w.awaitHead(n, time.Minute)
	})
}

func TestAStrangerWhoseDenialWasGarbageIsAskedForNoMore(t *testing.T) {
	w := newWorld(t, 3)
	n, gets := w.source(), 0
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Get); is {
			gets++
		}
		return true
	}
	w.Add("cheat", netip.MustParseAddrPort("127.8.0.1:1"), trust.PublicKey{2}, func(env node.Env) error {
		env.Dial(n.Address().String(), trust.PublicKey{}, &chunkCheat{env: env, gap: time.Second, spoil: spoilers["drips true pieces"], object: func() *fetch.Object {
			junk := fmt.Appendf(nil, "%100d", env.Uptime())
			return fetch.OfDenial(trust.Hash(junk[68:]), junk)
		}})
		return nil
	})
	w.Run(time.Minute)
	if gets == 0 || gets > 5 {
		t.Errorf("%d of its 60 denials were asked for", gets)
	}
}

func TestAContactsProofWaitsForNoDownload(t *testing.T) {
	w := newWorld(t, 3)
	n := w.add(w.State)
	n.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
	n.Feed.SetRank(2000)
	contact := w.source()
	link := n.Env().Dial(contact.Address().String(), trust.PublicKey{}, n)
	n.Feed.Attach(link, feed.Patient)
	w.Enrol(0, "oslo", 800)
	n.Link(w.source(), feed.Visit)
	w.awaitGet()
	w.Run(2 * time.Second)
	proved := false
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, proves := m.(*wire.Front)
		proved = proved || proves && from == contact.Node
		return true
	}
	n.Feed.AskProof(link, 0)
	w.Run(time.Second)
	if !proved || n.Height() == w.State.Height() {
		t.Errorf("the proof has come: %t; the machine is at height %d of %d", proved, n.Height(), w.State.Height())
	}
}
