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

func TestARefusalCountsOnlyIfSignedAndOnlyForItsOwnInquiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		ms, c := n.Enrol(0, "oslo", 3), census.New()
		head := n.State.Head()
		poll := census.Poll{Network: n.ID, Nonce: [16]byte{1}, Asked: time.Now(), Height: head.Height}
		earlier := census.Poll{Asked: poll.Asked.Add(-1), Height: head.Height}
		c.Inquired(earlier, 3)
		c.Inquired(poll, 3)
		c.Sent(poll)
		reports := make([]wire.Report, len(ms))
		for i := range reports {
			r := &reports[i]
			*r = wire.Report{Slot: uint32(i), SyncSummary: wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}, Conditions: wire.Stale}
			if i == 0 {
				r.PutRefuses()
			}
			r.Signature = ms[i].Identity.Sign(r.Statement(n.ID, poll.Nonce))
		}
		reports[2].PutRefuses() // by a relay
		c.Take(poll, reports, n.Directory)
		synctest.Wait()

		sum := func(since time.Time) control.Fleet {
			return c.Sum(control.FleetQuery{Since: since, Height: head.Height + 1, Limit: 1}, serverOf(n))
		}
		if f := sum(poll.Asked); f.Confirmed != 1 || f.Behind != 1 || f.Silent != 1 || f.Listed[0].Answer != control.Behind || f.Unlisted != 2 {
			t.Errorf("the inquiry gives %+v", f)
		}
		if f := sum(earlier.Asked); f.Confirmed != 0 {
			t.Errorf("another inquiry gives %+v", f)
		}
		if slots := c.Unconfirmed(poll.Asked, n.Directory.Credentials()); !slices.Equal(slots, []uint32{1, 2}) {
			t.Errorf("slots %v would be asked again", slots)
		}
	})
}

func TestManySilentChildrenOfASilentParentMayBeOrphans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		ms := n.Enrol(0, "oslo", 10)
		poll := census.Poll{Network: n.ID, Asked: time.Now(), Height: n.State.Height()}
		for _, each := range []struct {
			silent          []int
			called, orphans bool
		}{{[]int{0, 2, 3, 4}, true, true}, {[]int{0, 2}, true, false}, {[]int{0, 2}, false, true}, {[]int{1, 2, 3, 4}, false, false}} {
			c := census.New()
			c.Sent(poll)
			c.Inquired(poll, n.State.Summary.Slots)
			for i, m := range ms {
				r := wire.Report{Slot: uint32(i)}
				r.PutRefuses()
				r.Signature = m.Identity.Sign(r.Statement(n.ID, poll.Nonce))
				if !slices.Contains(each.silent, i) {
					c.Take(poll, []wire.Report{r}, n.Directory)
				}
			}
			synctest.Wait()
			if each.called {
				c.Repeated(poll.Asked, wire.NewSlotSet(c.Unconfirmed(poll.Asked, n.Directory.Credentials())))
			}
			if c.Sum(control.FleetQuery{Since: poll.Asked}, serverOf(n)).Orphans != each.orphans {
				t.Errorf("%+v does not hold", each)
			}
		}
	})
}
