package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// These tests judge downloads by their outcomes alone: the time taken, the bytes that cross the uplink, and the dials across it.
// They name no message, so they can compare schedulers.

const roundTrip = 60 * time.Millisecond

// A depotRun is one depot behind a line whose router queues half a second. The signers have links to half of its machines.
type depotRun struct {
	*site
	t       *simtest.Trial
	line    *sim.Uplink
	members []*machine

	began           time.Duration
	earlier, dialed int
	// looked is the last height of the log that holdsThousand has read, and sealed the first that has none of the thousand.
	looked, sealed uint64
	// known lists the limits that docs/known-issues.md says this case can miss.
	known []string
}

// worstKnown bounds each known miss, as a multiple of its limit, so that a case which gets much worse still fails.
var worstKnown = map[string]float64{"burst": 1.5, "single": 2, "deadline": 1.5, "copies": 1.25, "dials": 4, "drip": 8}

// expect fails the test if a figure is over its limit, unless that is a known miss.
func (r *depotRun) expect(what string, got, limit float64) {
	r.t.Helper()
	switch {
	case got <= limit:
	case got > limit*worstKnown[what]:
		r.t.Errorf("missed: %s, at %.2f times the limit, which is worse than any known miss", what, got/limit)
	case slices.Contains(r.known, what) && !simtest.Strict():
		simtest.ExpectedFailure(r.t)("missed: %s, at %.2f times the limit", what, got/limit)
	default:
		r.t.Miss("missed: %s, at %.2f times the limit", what, got/limit)
	}
}

const runMembers = 70

// newDepotRun starts the depot on a wide line. Its machines miss some blocks, each of which changes one entry.
func newDepotRun(t *simtest.Trial, absent, missed int) *depotRun {
	r := &depotRun{site: emptySite(t.Seed), t: t, line: &sim.Uplink{BytesPerSecond: 8 * thin, Queue: 500 * time.Millisecond}}
	r.Network.Delay = roundTrip / 2
	members, elsewhere := r.network.Enrol(0, "depot", runMembers), r.network.Enrol(0, "depot", absent)
	held := r.network.State
	for i := range missed {
		r.network.Commit(r.network.Rotate(elsewhere[i*absent/missed]))
	}
	r.startServers()
	newest := r.network.State
	r.network.State = held
	for _, member := range members {
		m := r.startMember(member)
		m.Uplink, r.members = r.line, append(r.members, m)
	}
	r.network.State = newest
	r.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
		if what == sim.Handshake && from.Uplink != nil && to.Uplink == nil {
			r.dialed++
		}
	}
	return r
}

// begin narrows the line and starts to count.
func (r *depotRun) begin(bytesPerSecond int) {
	r.line.BytesPerSecond = bytesPerSecond
	r.began, r.earlier, r.dialed = r.Elapsed(), r.line.In, 0
}

func (r *depotRun) settle() {
	r.Run(25*time.Second + time.Duration(r.Rand().Int64N(int64(5*time.Second))))
}

func (r *depotRun) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(r.line.BytesPerSecond)
}

// blocks reports whether every running member has a denial of a machine, or a head without it.
func (r *depotRun) blocks(target trust.Target) bool {
	return !slices.ContainsFunc(r.members, func(m *machine) bool {
		return !m.Paused() && !m.agent.Blocklist().Blocks(target) && m.agent.State().Roster.Entry(target.Slot).Occupied()
	})
}

func (r *depotRun) holds(height uint64) bool {
	return !slices.ContainsFunc(r.members, func(m *machine) bool { return !m.Paused() && m.agent.State().Height() < height })
}

// holdsThousand reports whether every running member has all the blocks that revokeThousand has led to.
func (r *depotRun) holdsThousand() bool {
	if head := r.issuer.Ledger().State(); r.sealed == 0 && head.Height() > r.looked {
		r.looked, r.sealed = head.Height(), head.Height()
		for slot := uint32(runMembers); slot < runMembers+1000; slot++ {
			if head.Roster.Entry(slot).Occupied() {
				r.sealed = 0
			}
		}
	}
	return r.sealed > 0 && r.holds(r.sealed)
}

// revokeThousand returns one of the targets, and the bytes of all.
func (r *depotRun) revokeThousand() (last trust.Target, bytes int) {
	var slots []uint32
	for slot := uint32(runMembers); slot < runMembers+1000; slot++ {
		last = r.network.Directory.Slot(slot).Target()
		slots, bytes = append(slots, slot), bytes+len(codec.Encode(&last))
	}
	r.revokeMany(slots)
	return last, bytes
}

// judge holds a download of some bytes to a deadline, to two copies with all else that has crossed, and to a few dials.
func (r *depotRun) judge(bytes int, deadline time.Duration, dials int) {
	r.t.Helper()
	took, copies := r.Elapsed()-r.began, float64(r.line.In-r.earlier)/float64(bytes)
	r.t.Logf("one copy needs %v; it took %v, %.2f copies and %d dials", r.timeFor(bytes), took, copies, r.dialed)
	r.expect("deadline", took.Seconds(), deadline.Seconds())
	r.expect("copies", copies, 2)
	r.expect("dials", float64(r.dialed), float64(dials))
}

// eachOutcomeSeed runs a case on the first three seeds, and on those that are known to show a rare miss.
func eachOutcomeSeed(t *testing.T, name string, missing []uint64, test func(*simtest.Trial)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simtest.Sample{Holding: []uint64{0, 1, 2}[:simtest.Seeds(3)], Missing: missing}.Run(t, test)
	})
}

// One machine is revoked every second or so while the burst crosses.
func TestOutcomeOfABurstOfRevocations(t *testing.T) {
	t.Parallel()
	const lone = 12
	for _, rate := range []int{thin, thin / 5, thin / 10} {
		eachOutcomeSeed(t, fmt.Sprint(rate), nil, func(t *simtest.Trial) {
			r := newDepotRun(t, 1000+lone, 0)
			r.known = map[int][]string{thin / 5: {"single", "deadline", "dials"}, thin / 10: {"single", "deadline", "dials"}}[rate]
			r.settle()
			r.begin(rate)
			before := r.issuer.Ledger().State().Height()
			last, denialBytes := r.revokeThousand()
			r.RunUntil(time.Minute, func() bool { return r.blocks(last) })
			enforced := r.Elapsed() - r.began

			var slowest time.Duration
			for i := 0; i < lone && !r.holdsThousand(); i++ {
				target, began := r.network.Directory.Slot(uint32(runMembers+1000+i)).Target(), r.Elapsed()
				r.issuers[i].Revoke([]trust.Target{target}, func(ledger.Receipt, error) {})
				r.RunUntil(time.Minute, func() bool { return r.blocks(target) })
				slowest = max(slowest, r.Elapsed()-began)
				r.RunUntil(time.Second, func() bool { return r.holdsThousand() })
			}
			r.RunUntil(3*time.Minute, func() bool { return r.holdsThousand() })

			t.Logf("the burst was enforced after %v, of which its bytes need %v; the slowest single revocation took %v", enforced, r.timeFor(denialBytes), slowest)
			// The approvals and the announcement take three round trips on any line.
			r.expect("burst", enforced.Seconds(), (r.timeFor(denialBytes)*3/2 + 3*roundTrip).Seconds())
			r.expect("single", slowest.Seconds(), max(500*time.Millisecond, r.timeFor(thin/10)).Seconds())
			bytes := denialBytes + r.sealedSince(before)
			r.judge(bytes, r.timeFor(bytes)*3/2+2*time.Second, 4)
		})
	}
}

func TestOutcomeOfAFaultInMidDownload(t *testing.T) {
	t.Parallel()
	source := func(r *depotRun) *sim.Node {
		return r.replicas[slices.IndexFunc(r.replicas, func(n *sim.Node) bool { return n.Name == r.members[0].agent.Status().Relay.Source })]
	}
	for name, c := range map[string]struct {
		fault func(*depotRun)
		costs time.Duration
	}{
		"frozen root":      {func(r *depotRun) { r.members[0].Pause() }, 5 * time.Second},
		"frozen replica":   {func(r *depotRun) { source(r).Pause() }, 5 * time.Second},
		"dripping replica": {func(r *depotRun) { source(r).Uplink = &sim.Uplink{BytesPerSecond: 6000} }, 20 * time.Second},
	} {
		eachOutcomeSeed(t, name, map[string][]uint64{"frozen root": {18}}[name], func(t *simtest.Trial) {
			r := newDepotRun(t, 1000, 0)
			r.settle()
			r.begin(thin / 5)
			before := r.issuer.Ledger().State().Height()
			_, denialBytes := r.revokeThousand()
			r.Run(2*time.Second + time.Duration(r.Rand().Int64N(int64(8*time.Second))))
			c.fault(r)
			r.RunUntil(3*time.Minute, func() bool { return r.holdsThousand() })
			bytes := denialBytes + r.sealedSince(before)
			r.judge(bytes, r.timeFor(bytes)*3/2+c.costs, 8)
		})
	}
}

// Each chunk from the roots keeps the others waiting, though their line could carry the block in 3 s. The limit is that of a dripping replica.
func TestOutcomeOfTwoRootsThatDrip(t *testing.T) {
	t.Parallel()
	simtest.Sample{Missing: []uint64{1}}.Run(t, func(t *simtest.Trial) {
		r := newDepotRun(t, 1000, 0)
		r.settle()
		r.begin(thin)
		for _, root := range r.members[:2] {
			root.Uplink = &sim.Uplink{BytesPerSecond: 4000}
		}
		r.members = r.members[2:]
		before := r.issuer.Ledger().State().Height()
		_, denialBytes := r.revokeThousand()
		r.RunUntil(4*time.Minute, func() bool { return r.holdsThousand() })
		took, limit := r.Elapsed()-r.began, r.timeFor(denialBytes+r.sealedSince(before))*3/2+20*time.Second
		t.Logf("the block took %v, and the limit is %v", took, limit)
		r.expect("drip", took.Seconds(), limit.Seconds())
	})
}

// A whole depot starts far behind, and every page of the roster has changed.
func TestOutcomeOfADepotThatWasAway(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{thin, thin / 5} {
		eachOutcomeSeed(t, fmt.Sprint(rate), nil, func(t *simtest.Trial) {
			r := newDepotRun(t, 4000, 600)
			r.begin(rate)
			newest := r.network.State
			r.RunUntil(3*time.Minute, func() bool { return r.holds(newest.Height()) })
			// The limit is half of the roster for each copy, since only a seventh of its entries has changed.
			bytes := int(newest.Roster.Pages()) * len(newest.Roster.Page(0)) / 2
			r.judge(bytes, 2*r.timeFor(bytes)+3*time.Second, 8)
		})
	}
}
