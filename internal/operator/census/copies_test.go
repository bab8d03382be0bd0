package census_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

func TestACopyThatHasStoppedDoesNotAnswerForTheOneThatPassesTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		m := n.Enrol(0, "oslo", 1)[0]
		head, poll := n.State.Head(), census.Poll{Network: n.ID, Asked: time.Now(), Height: n.State.Height()}
		behind := wire.Report{SyncSummary: wire.SyncSummary{Head: [8]byte(n.ID[:])}}
		stopped := wire.Report{SyncSummary: wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}, Conditions: wire.CloneAlarm | wire.NoTraffic}
		for _, order := range [][]wire.Report{{behind, stopped}, {stopped, behind}} {
			c := census.New()
			c.Sent(poll)
			for _, r := range order {
				r.Signature = m.Identity.Sign(r.Statement(n.ID, poll.Nonce))
				c.Take(poll, []wire.Report{r}, n.Directory)
				synctest.Wait()
			}
			got := c.Sum(control.FleetQuery{Height: head.Height, All: true, Limit: 1}, serverOf(n)).Listed[0]
			if got.Answer != control.Behind || !slices.Equal(got.Conditions, []string{"clone alarm"}) {
				t.Errorf("it is %s, and reports %q", got.Answer, got.Conditions)
			}
		}
	})
}
