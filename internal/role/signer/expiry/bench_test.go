package expiry

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/sim"
)

// BenchmarkRollCall times the two steps of a roll call that hold up the signer's loop, with 40,000 machines in 400 depots.
func BenchmarkRollCall(b *testing.B) {
	net, answered := trusttest.New(1, 1), map[uint32]bool{}
	for depot := range 400 {
		for _, m := range net.Enrol(0, fmt.Sprint("depot-", depot), 100)[:60] {
			answered[net.Credential(m).Slot] = true
		}
	}
	net.Commit(net.Set(func(s *trust.Settings) { s.ExpireAfter = 30 * 24 * 60 * 60 }))
	world, w := sim.NewWorld(1), &Watch{cfg: new(Config), counted: func() {}, scheduled: 4 * time.Hour}
	defer world.Close()
	world.Add("signer", netip.AddrPort{}, trust.PublicKey{1}, func(env node.Env) error {
		log := trusttest.Must(ledger.Start(env, kvtest.NewMemory(), func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, net.Genesis, net.Verifier) }))
		w.cfg.Env, w.cfg.Ledger = env, log
		next, applied, err := log.State().Replay(net.Verifier, net.Blocks)
		if err != nil {
			return err
		}
		return log.Append(next, applied)
	})
	world.Run(time.Second)
	called := &roll{polled: answered, summoned: answered}
	w.count(called)
	if len(w.depots) != 400 {
		b.Fatalf("there are %d depots", len(w.depots))
	}
	b.Run("after the poll", func(b *testing.B) {
		for b.Loop() {
			w.slotsBut(nil)
		}
	})
	b.Run("count", func(b *testing.B) {
		for b.Loop() {
			w.count(called)
		}
	})
}
