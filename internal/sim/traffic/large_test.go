package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A largeDepot has started on a wide line, which has then narrowed to 0.1 Mbit/s.
type largeDepot struct {
	*burst
	line *sim.Uplink
	// Dials and datagrams count what has gone out since then, and earlier is the bytes that had come in.
	dials, datagrams, earlier int
}

func newLargeDepot(seed uint64, members int) *largeDepot {
	d := &largeDepot{burst: newSeededBurst(seed, 0, 1, members, 0, 100*thin)}
	d.Run(15 * time.Second)
	d.line, d.Intercept = d.uplinks[0], nil
	d.line.BytesPerSecond, d.line.Queue, d.earlier = thin/10, 500*time.Millisecond, d.line.In
	d.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
		switch {
		case from.Uplink == nil || to.Uplink != nil:
		case what == sim.Handshake:
			d.dials++
		case what == sim.Probe:
			d.datagrams++
		}
	}
	return d
}

// Too few signers run, so every machine goes stale.
func TestWhatAStaleDepotSendsOutDoesNotGrowWithItsSize(t *testing.T) {
	t.Parallel()
	const outage = 65
	for _, members := range []int{100, 800} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			t.Parallel()
			d := newLargeDepot(1, members)
			d.signersAway((outage + 5) * time.Second)
			d.Run(outage * time.Second)
			t.Logf("%d dials and %d datagrams went out, and %d bytes came in", d.dials, d.datagrams, d.line.In-d.earlier)
			if !d.members[members-1].agent.Status().Stale || d.dials > 2*outage || d.datagrams > 15*outage {
				t.Error("that is too many, or the depot is not stale")
			}
		})
	}
}

// Those that are revoked go on running. Some are roots and parents.
func TestADepotThatLosesHalfOfItsMachinesGetsTheBlocksAndKeepsItsLine(t *testing.T) {
	t.Parallel()
	const members, afterwards = 600, 20
	simtest.Sample{Holding: []uint64{0, 1, 2}[:simtest.Seeds(3)]}.Run(t, func(t *simtest.Trial) {
		d := newLargeDepot(t.Seed, members)
		var slots []uint32
		var staying []*machine
		for slot, m := range d.members {
			if d.Rand().IntN(2) == 0 {
				slots = append(slots, uint32(slot))
			} else {
				staying = append(staying, m)
			}
		}
		began := d.Elapsed()
		d.revokeMany(slots)
		lacks := func(m *machine) bool { return int(m.agent.State().Summary.Machines) > len(staying) }
		for d.Elapsed() < began+time.Minute && slices.ContainsFunc(staying, lacks) {
			d.Run(100 * time.Millisecond)
		}
		took, dials, earlier := d.Elapsed()-began, d.dials, d.line.In
		d.Run(afterwards * time.Second)
		used := float64(d.line.In-earlier) / afterwards / float64(d.line.BytesPerSecond)
		if t.Logf("the blocks took %v and %d dials, and then %.2f of the line was used", took, dials, used); took > 30*time.Second || dials > 30 || used > 0.75 {
			t.Miss("that is too much")
		}
	})
}
