package census_test

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

func TestAMachinesReleaseIsItsOwnWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		machines, head := n.Enrol(0, "oslo", 3), n.State.Head()
		poll := census.Poll{Network: n.ID, Asked: time.Now(), Height: head.Height}
		reports := make([]wire.Report, 3)
		for slot, release := range []wire.Release{{1, 20, 255}, {}, {}} {
			r := &reports[slot]
			r.Slot, r.Height, r.Head = uint32(slot), head.Height, [8]byte(head.Hash[:])
			r.PutRelease(release)
			r.Signature = machines[slot].Identity.Sign(r.Statement(n.ID, poll.Nonce))
		}
		reports[2].PutRelease(wire.Release{0, 9, 0}) // by its relay
		c := census.New()
		c.Sent(poll)
		c.Take(poll, reports, n.Directory)
		synctest.Wait()

		fleet := c.Sum(control.FleetQuery{Height: head.Height, Limit: 10}, serverOf(n))
		if want := map[string]int{"1.20.255": 1, "0.8.0 or older": 1}; !maps.Equal(fleet.Releases, want) || fleet.Confirmed != 2 || fleet.Unreached != 1 {
			t.Errorf("the fleet is %+v", fleet)
		}
		if len(fleet.Listed) != 2 || fleet.Listed[0].Release != "0.8.0 or older" || fleet.Listed[0].Height != head.Height {
			t.Errorf("the old machine and the silent one should be listed: %+v", fleet.Listed)
		}
	})
}
