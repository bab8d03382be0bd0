package dead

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
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/expiry"
	"meshlock/internal/sim"
)

func TestAPollReachesDepotsBehindNATWithEveryReplicaDead(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		for _, replica := range w.replicas {
			replica.PowerOff()
		}
		w.Run(time.Minute)
		feed, poll, answered := w.signers[0].Feed(), wire.Poll{Nonce: [16]byte{1}}, map[uint32]bool{}
		feed.Poll(poll, func(reports []wire.Report) {
			for _, report := range reports {
				answered[report.Slot] = true
			}
		})
		feed.PollThroughRelays(poll.Nonce)
		w.Run(200 * time.Millisecond)
		if len(answered) != len(w.all) {
			w.t.Errorf("%d of %d machines answered", len(answered), len(w.all))
		}
	})
}

func TestTwelveSignersThatStartTogetherCallTheRollFarApart(t *testing.T) {
	for _, expireAfter := range []time.Duration{0, 30 * 24 * time.Hour} {
		w := &world{World: sim.NewWorld(1), t: t, net: trusttest.New(1, 12)}
		t.Cleanup(w.Close)
		w.net.Enrol(0, "leeds", 8)
		if expireAfter > 0 {
			w.net.Commit(w.net.Set(func(s *trust.Settings) { s.ExpireAfter = uint64(expireAfter / time.Second) }))
		}
		polled := []time.Duration{0}
		for id := range trust.SignerID(12) {
			w.addWatch(bareSigner{id: id, polled: func() { polled = append(polled, w.Elapsed()) }})
		}
		w.Run(24 * time.Hour)
		for i := 1; i < len(polled); i++ {
			if gap := polled[i] - polled[i-1]; gap < 18*time.Minute {
				t.Errorf("poll %d came %v after the start or the last", i, gap)
			}
		}
		if len(polled) < 6*12 {
			t.Errorf("there were %d polls in a day", len(polled))
		}
	}
}

// A bareSigner has a Watch, and no machine answers it.
type bareSigner struct {
	expiry.Signer
	id     trust.SignerID
	polled func()
}

func (s bareSigner) ID() (trust.SignerID, error)          { return s.id, nil }
func (bareSigner) Current() bool                          { return true }
func (bareSigner) SignSummons(*wire.Summons)              {}
func (bareSigner) Summon(*wire.Summons, func(*wire.Here)) {}

func (s bareSigner) Poll(wire.Poll, func([]wire.Report)) bool {
	s.polled()
	return true
}

func (w *world) addWatch(s bareSigner) {
	w.Add(fmt.Sprint("signer-", s.id), netip.AddrPort{}, w.net.Signers[s.id].Sealing.Public(), func(env node.Env) error {
		log := trusttest.Must(ledger.Start(env, kvtest.NewMemory(), func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, w.net.Genesis, w.net.Verifier) }))
		next, applied, err := log.State().Replay(w.net.Verifier, w.net.Blocks)
		w.check(err)
		w.check(log.Append(next, applied))
		_, err = expiry.Open(expiry.Config{Env: env, Ledger: log, Fleet: s, Signer: s})
		return err
	})
}
