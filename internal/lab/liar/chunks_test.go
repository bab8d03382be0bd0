package liar

import (
	"errors"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/host"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A bait is an impostor that tells no lie unasked. Its counts say which forgery answers the first pull.
type bait struct {
	*impostor
}

func (b bait) Opened(link node.Link) {
	b.impostor.Opened(link)
	node.Send(link, &wire.Have{SyncSummary: b.feed.SyncSummary()})
}

func TestC5ForgedChunksReachTheCheckThatStopsThem(t *testing.T) {
	for name, c := range map[string]struct {
		opened, rosters int
		stoppedBy       error
	}{
		"false chunks of true blocks":    {6, 0, fetch.ErrBadChunk},
		"the manifest of a forged block": {7, 0, trust.ErrBadSignature},
		"false chunks of a true roster":  {0, 0, fetch.ErrBadChunk},
		"the manifest of a false roster": {0, 1, fetch.ErrBadManifest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := trusttest.New(1, 4)
			machines, key := network.Enrol(0, "depot", 2*roster.PageSlots), network.Replicas[0]
			held := network.State
			network.Commit(network.Rotate(machines[1]))
			h := trusttest.Must(host.New(host.Config{Key: key, Listen: "127.0.0.1:0"}))
			t.Cleanup(h.Stop)
			p := &impostor{
				liar: &Liar{config: Config{Mode: scenario.Forge, Genesis: network.Genesis}}, env: h, replica: Replica{Key: key}, address: h.Address(),
				store: newStore(network.State), clients: map[node.Link]*client{}, opened: c.opened, rosters: c.rosters,
			}
			p.store.states, p.store.blocks = []*trust.State{held, network.State}, network.Blocks
			if err := h.Do(func() {
				p.feed = feed.New(h, &p.verifier, p.store, feed.Config{})
				h.Accept(bait{p})
			}); err != nil {
				t.Fatal(err)
			}
			v := newPeer(t, machines[0].Identity, "127.0.0.1:0", held)
			v.do(func() { v.feed.Attach(v.host.Dial(h.Address().String(), key.Public(), v), feed.Upstream) })
			v.await(t, "a refusal or a new head", func() bool { return len(v.refused) > 0 || v.feed.State() != held })
			v.do(func() {
				if v.feed.State() != held || !errors.Is(v.refused[0], c.stoppedBy) {
					t.Errorf("the victim went from height %d to %d, and refused %v", held.Height(), v.feed.State().Height(), v.refused)
				}
			})
		})
	}
}
