package stampbook

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/sim"
)

// Signer 3 stamps far more than it should, and someone replays every old stamp.
func TestTheBookStaysBoundedAndStillAnswers(t *testing.T) {
	defer func(shipped []tier) { tiers = shipped }(tiers)
	tiers = []tier{{8, 4}, {40, 32}}
	const blocks = 200
	n, world := trusttest.New(1, 4), sim.NewWorld(1)
	var live *ledger.Live
	world.Add("server", netip.AddrPort{}, trust.PublicKey{1}, func(env node.Env) (err error) {
		live, err = ledger.Start(env, kvtest.NewMemory(), func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, n.Genesis, n.Verifier) })
		return err
	})
	world.Run(time.Second)
	book := Open(live, n.Verifier)
	var all []stamp.Stamp
	add := func(id trust.SignerID, head trust.Head, seconds uint64) {
		s := stamp.Stamp{Signer: id, Head: head, Time: seconds * 1000}
		s.Signature = n.Signers[id].Sealing.Sign(s.Statement(n.ID))
		all = append(all, s)
		book.Add([]stamp.Stamp{s})
	}
	for height := uint64(1); height <= blocks; height++ {
		applied := n.Commit(n.Admit(0, n.NewMachine("hq")))
		if err := live.Append(n.State, []trust.Applied{applied}); err != nil {
			t.Fatal(err)
		}
		book.Advanced()
		for id := range trust.SignerID(3) {
			add(id, n.State.Head(), 100*height)
			add(id, n.State.Head(), 100*height+99)
		}
		for i := range uint64(5) {
			add(3, n.State.Head(), i*height)
			add(3, trust.Head{Height: 2*maxAhead + 5*height + i}, 0)
		}
	}
	if news := book.Add(all); len(news) > 0 {
		t.Errorf("a replay brought %d stamps back", len(news))
	}
	kept, _ := book.Page(0, math.MaxInt)
	if rows := 160/32 + 32/4 + 9; len(kept) != 4*2*rows {
		t.Errorf("it keeps %d stamps of %d, want %d", len(kept), len(all), 4*2*rows)
	}
	paged := 0
	for from, more := uint64(0), true; more; more = from > 0 {
		var page stamp.List
		page, from = book.Page(from, 3)
		paged += len(page)
	}
	if paged != len(kept) {
		t.Errorf("the pages have %d stamps of %d", paged, len(kept))
	}
	for height, widest := range map[uint64]uint64{195: 0, 170: 4, 50: 32} {
		if span, _ := book.At(time.Unix(int64(100*height+50), 0)); !span.Bounded || span.Low > height || span.High < height || span.High-span.Low > widest {
			t.Errorf("for height %d, %v", height, span)
		}
	}
}
