package feed_test

import (
	"errors"
	"net/netip"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/sim"
)

// longLog takes six answers to pull.
var longLog = sync.OnceValues(func() (*trusttest.Network, []trust.Applied) {
	n := trusttest.New(1, 4)
	m := n.NewMachine("north")
	applied := []trust.Applied{n.Commit(n.Admit(0, m))}
	for range 4000 {
		applied = append(applied, n.Commit(n.Rotate(m)))
	}
	return n, applied
})

type rebuilding struct {
	*sim.World
	server *feedtest.Node
	nodes  byte
}

func newRebuilding() *rebuilding {
	n, _ := longLog()
	r := &rebuilding{World: sim.NewWorld(1)}
	r.server = r.addServer(n.Begin())
	return r
}

func (r *rebuilding) addServer(head *trust.State) *feedtest.Node {
	r.nodes++
	added := feedtest.Add(r.World, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, r.nodes}), 1), trust.PublicKey{r.nodes}, head, nil)
	added.WholeLog = true
	added.Restart()
	r.Run(time.Millisecond)
	return added
}

// addSource gives the server a source of the whole log. The block at a height is spoiled there, unless that is 0.
func (r *rebuilding) addSource(spoiled int) *feedtest.Node {
	n, applied := longLog()
	source, applied := r.addServer(n.Begin()), append([]trust.Applied(nil), applied...)
	if spoiled > 0 {
		applied[spoiled-1].Body = applied[spoiled].Body
	}
	trusttest.Must(0, source.Store.Append(n.State, applied))
	r.server.Link(source, feed.Upstream)
	return source
}

func (r *rebuilding) reaches(height uint64, limit time.Duration) bool {
	return r.RunUntil(limit, func() bool { return r.server.Height() >= height })
}

func TestAServerThatIsFarBehindCatchesUpThroughEachFault(t *testing.T) {
	n, _ := longLog()
	for name, fault := range map[string]func(r *rebuilding, source *feedtest.Node){
		"none": func(*rebuilding, *feedtest.Node) {},
		"its store refuses for a moment": func(r *rebuilding, _ *feedtest.Node) {
			r.server.Store.Err = errors.New("too many blocks wait")
			r.Run(100 * time.Millisecond)
			r.server.Store.Err = nil
		},
		"its source crashes": func(r *rebuilding, source *feedtest.Node) {
			source.Crash()
			r.addSource(0)
		},
		"its source freezes": func(r *rebuilding, source *feedtest.Node) {
			source.Pause()
			r.addSource(0)
		},
	} {
		r := newRebuilding()
		source := r.addSource(0)
		if !r.reaches(1, time.Second) || r.server.Height() > n.State.Height()/3 {
			t.Fatalf("%s: the first answer led to height %d", name, r.server.Height())
		}
		fault(r, source)
		if !r.reaches(n.State.Height(), 2*time.Second) || r.server.Store.Head.Head() != n.State.Head() {
			t.Errorf("%s: it is at height %d", name, r.server.Height())
		}
	}
}

func TestAServerThatIsFarBehindTakesNothingAfterAFalseBlock(t *testing.T) {
	const spoiled = 1000
	n, _ := longLog()
	r := newRebuilding()
	r.addSource(spoiled)
	if r.reaches(spoiled, 5*time.Second) || r.server.Height() == 0 {
		t.Fatalf("it is at height %d", r.server.Height())
	}
	r.addSource(0)
	if !r.reaches(n.State.Height(), 2*time.Second) {
		t.Fatalf("with an honest source it is at height %d", r.server.Height())
	}
}
