package signer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/admit"
)

// withWrongClocks runs a test with the last signer's clock right, slow and fast. The replicas' clocks err the other way.
func withWrongClocks(t *testing.T, test func(*testing.T, *cluster)) {
	for _, skew := range []time.Duration{0, -10 * time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.signers[3].node.Skew = skew
			for _, r := range c.replicas {
				r.node.Skew = -skew
			}
			test(t, c)
		})
	}
}

func TestAnUnfinishedWithdrawalEndsNoLaterTokenAndAlarmsUntilItIsRepeated(t *testing.T) {
	withWrongClocks(t, func(t *testing.T, c *cluster) {
		s := c.signers[3]
		wantAlarm := func(when string, want bool) {
			t.Helper()
			c.rest()
			if alarms := s.Book().Alarms(); len(alarms) > 0 != want {
				t.Errorf("%s, the alarms are %q", when, alarms)
			}
		}
		known := c.depotToken(0, "york")
		c.rest()
		c.world.Isolate(s.node)
		c.endSoFar(0, admit.Withdrawal{Depots: []string{"york"}}).must() // this looks like a repeat, and is none
		missed, closure := c.depotToken(0, "york"), c.closureNow(3, "York")
		c.end(3, closure)
		c.check(s.Book().Unfinished(admit.Subjects(closure.Depots, nil), closure.Through))
		c.stopAndStart(3)
		c.world.Heal()
		c.world.Run(time.Minute)
		wantAlarm("before the repeat", true)
		c.want(c.judge(0, known).Refusal.Err(), trust.ErrTokenWithdrawn)
		c.check(c.judge(0, missed).Refusal.Err())
		c.endSoFar(1, admit.Withdrawal{Depots: []string{"york"}}).must()
		wantAlarm("after the repeat", false)
		c.stopAndStart(3)
		wantAlarm("after a restart", false)
	})
}

func TestCommandsThatTheLastReleaseKeptBecomeAlarms(t *testing.T) {
	c := newCluster(t, 4)
	s, targets, token := c.signers[3], c.enrol(0, 1), c.depotToken(0, "york")
	c.rest()
	c.stop(3)
	row := func(lead codec.Func, numbers int) []byte {
		return codec.Encode(codec.Func(func(c *codec.Coder) {
			lead(c)
			for range numbers {
				codec.Uint(c, new(uint64(1)))
			}
		}))
	}
	var batch kv.Batch
	batch.Set([]byte("SR1"), row(func(c *codec.Coder) { codec.List(c, &targets, 1) }, 5))
	batch.Set([]byte("SP1"), row(func(c *codec.Coder) {
		for _, texts := range [][]string{{"york"}, {"leaked"}} {
			codec.ListOf(c, &texts, 1, func(c *codec.Coder, text *string) { c.String(text, 99) })
		}
	}, 3))
	c.check(s.db.Write(&batch))
	for range 2 {
		s.restartWith(s.db)
		c.world.Run(time.Minute)
		if said := strings.Join(s.Status().Alarms, "\n"); !strings.Contains(said, "lapsed: ") || !strings.Contains(said, `"york"`) || !strings.Contains(said, `"leaked"`) {
			t.Errorf("the alarms are %q", said)
		}
	}
	c.check(c.gate(targets[0]))
	c.check(c.judge(0, token).Refusal.Err())
}
