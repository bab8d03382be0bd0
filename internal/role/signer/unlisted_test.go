package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

func TestASignerThatHasLostRecordsSaysSoUntilTheirTokensEnd(t *testing.T) {
	for _, disk := range []string{"kept", "empty", "old", "restored", "cut"} {
		c := newCluster(t, 4)
		s := c.signers[1]
		s.remember = func(past Past) { s.past = past }
		s.restartWith(s.db)
		c.enrol(0, 1)
		c.settle()
		old := s.db.Clone()
		c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
		if disk != "restored" && disk != "cut" {
			c.enrol(0, 1)
		}
		c.world.Run(time.Second)
		s.past.Restored, s.lostWrites = disk == "restored", disk == "cut"
		s.restartWith(map[string]*kvtest.Memory{"kept": s.db, "empty": kvtest.NewMemory(), "old": old, "restored": old, "cut": old}[disk])
		for range 2 {
			c.settle()
			c.world.Run(time.Second)
			if _, some := s.UnlistedTokens(); some != (disk != "kept") {
				t.Fatalf("%s disk: it lists %d tokens, and some are missing: %t", disk, len(s.Tokens()), some)
			}
			s.restartWith(s.db)
		}
		c.settle()
		withdrawn := expect[ledger.Receipt](c)
		s.WithdrawLabels(nil, []string{AnyLabel}, withdrawn.done)
		withdrawn.must()
		if _, some := s.UnlistedTokens(); some {
			t.Errorf("%s disk: the list is in doubt after the lost tokens have ended", disk)
		}
	}
}

func TestASignerKnowsThatItLostATokensRecordThoughNoBlockHasCome(t *testing.T) {
	for _, lost := range []bool{false, true} {
		c := newCluster(t, 4)
		s := c.signers[1]
		old := s.db.Clone()
		c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
		c.stored(s)
		var apart kv.Batch
		apart.Set([]byte(LastTokenKey), trusttest.Must(s.db.Get([]byte(LastTokenKey))))
		c.check(old.Write(&apart))
		s.restartWith(map[bool]*kvtest.Memory{false: s.db, true: old}[lost])
		c.settle()
		if _, some := s.UnlistedTokens(); some != lost {
			t.Errorf("with a lost record (%t), it says that some are missing: %t", lost, some)
		}
	}
}
