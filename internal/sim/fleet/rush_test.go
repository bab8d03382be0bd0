package fleet

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// throng has two depots of forty, in a roster of over 2,048 slots.
var throng = sync.OnceValue(func() *founding {
	return found(26, true, slices.Repeat([]string{"north", "south"}, 40))
})

// allSend offers traffic from each of some machines to each of others, and says who has no answer.
func (f *fleet) allSend(callers, callees []*machine) (err error) {
	var waiting int
	for _, from := range callers {
		for _, to := range callees {
			if !f.send(from, to) {
				waiting++
			}
		}
	}
	if waiting > 0 {
		err = fmt.Errorf("%d of %d pairs still wait", waiting, len(callers)*len(callees))
	}
	return err
}

func TestW3CallersOfABusyMachineBackOffAtRandomAndReturn(t *testing.T) {
	direct(t, crowd, func(f *fleet) {
		const span = 30 * time.Second
		callers, busy := f.machines[:23], f.machines[23:]
		f.run(40 * time.Second)
		busy[0].Sheds = func() bool { return true }
		spent, began := f.meter(), f.Elapsed()
		f.during(span, poll, func() { _ = f.allSend(callers, busy) })
		calls := func(from, to time.Duration) int {
			return spent.count(func(d dial) bool { return d.at >= began+from && d.at < began+to })
		}
		f.require(calls(span/2, span) <= len(callers)*int(span.Seconds())/2*2/3, "W3: callers still make %d dials in %v", calls(span/2, span), span/2)
		for at := 2 * time.Second; at < span; at += poll {
			f.require(calls(at, at+poll) <= len(callers)/3, "W3: %d callers dial together after %v", calls(at, at+poll), at)
		}
		elsewhere := spent.count(func(d dial) bool { return d.address != busy[0].Address().String() })
		f.require(elsewhere <= len(callers)/2, "W3: a busy machine set off %d dials to others", elsewhere)
		busy[0].Sheds = nil
		f.within(5*time.Second, "W3", func() error { return f.allSend(callers, busy) })
	})
}

func TestW3CallersOfBusyReplicasBackOffAndReturn(t *testing.T) {
	direct(t, crowd, func(f *fleet) {
		const span = 30 * time.Second
		f.await("progress", f.recovered)
		for _, r := range f.replicas {
			r.Sheds = func() bool { return true }
		}
		for _, m := range f.machines {
			m.ResetLinks()
			f.rotateOn(m)
		}
		f.run(span / 2)
		spent := f.meter()
		f.run(span / 2)
		calls := spent.count(func(d dial) bool { return f.isReplica(d.address) })
		f.require(calls <= len(f.machines)*int(span.Seconds())/2, "W3: %d machines still make %d dials in %v", len(f.machines), calls, span/2)
		for _, r := range f.replicas {
			r.Sheds = nil
		}
		f.within(5*time.Second+time.Second, "W3, and a second to seal", func() error {
			if i := slices.IndexFunc(f.machines, func(m *machine) bool { return m.tunnel.own.Generation == 0 }); i >= 0 {
				return fmt.Errorf("%s has not rotated", describe(f.machines[i]))
			}
			return nil
		})
	})
}

func TestW3ABusyMachineIsNoSourceAndDoesLittleForEachCaller(t *testing.T) {
	variants(t, throng, []string{"far behind", "a little behind"}, func(f *fleet, behind string) {
		const framesEach, bytesEach, oneCopy = 12, 16 << 10, 128 << 10
		callers, busy := f.machines[:79], f.machines[79]
		f.island(callers...)
		if busy.direct = true; behind == "far behind" {
			f.leapAtRest(nothing)
		} else {
			f.extendAtRest(func() {
				for range 30 {
					f.commitAdmissions(10)
				}
			})
		}
		busy.Restart()
		f.await("P2", func() error {
			return errorUnless(busy.tunnel.whole == f.newest().height, "%s lacks the head", busy.Name)
		})
		f.run(10 * time.Second) // until the blocks are no news
		f.Heal()
		sides := [][]*sim.Node{f.serverNodes()}
		for _, m := range callers {
			sides = append(sides, []*sim.Node{m.Node})
		}
		f.Partition(sides...) // so they have no source to wait for
		busy.Sheds = func() bool { return true }
		f.reboot(callers...)
		f.run(3 * time.Second)
		busy.Sheds = nil
		f.Network.Delay = 30 * time.Millisecond
		framesTo, bytesTo := map[*sim.Node]int{}, map[*sim.Node]int{}
		f.Meter = func(from, to *sim.Node, what sim.Traffic, size int) {
			if from == busy.Node && what == sim.Frame {
				framesTo[to], bytesTo[to] = framesTo[to]+1, bytesTo[to]+size
			}
		}
		f.within(talkTime, "W3", func() error { return f.allSend(callers, []*machine{busy}) })
		f.run(3 * time.Second)
		// A few find it while they search for a source, before or after their call. It must serve those, which have no other.
		served, frames, bytes := 0, 0, 0
		for _, m := range callers {
			if m.tunnel.whole < f.newest().height {
				frames, bytes = frames+framesTo[m.Node], bytes+bytesTo[m.Node]
			} else {
				served++
				f.require(bytesTo[m.Node] <= oneCopy, "W3: it sent %d bytes to bring %s up to date", bytesTo[m.Node], m.Name)
			}
		}
		rest := len(callers) - served
		f.require(served <= len(callers)/4, "W3: a busy machine brought %d of %d callers up to date", served, len(callers))
		f.require(frames <= framesEach*rest && bytes <= bytesEach*rest, "W3: it sent %d frames and %d bytes to %d callers", frames, bytes, rest)
		f.Network = calm
	})
}

func errorUnless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func TestW5NewsPassesTheContactsThatFillAnUplink(t *testing.T) {
	variants(t, throng, bothWays, func(f *fleet, way string) { f.fillUplink(way, 500*time.Millisecond, f.within) })
}

// An expected failure. The same script misses its limit on a few seeds.
func TestW5NewsIsSometimesLateBehindAFullUplink(t *testing.T) {
	t.Parallel()
	simtest.Sample{Missing: []uint64{0}}.Run(t, func(t *simtest.Trial) {
		directSeed(t.T, t.Seed, nil, throng, func(f *fleet) { f.fillUplink("called", 500*time.Millisecond, f.withinOr(t.Miss)) })
	})
}

// An expected failure. A router that drops nothing holds seconds of handshakes, and no packet can pass those.
func TestW5NewsWaitsBehindAnUnboundedQueue(t *testing.T) {
	variants(t, throng, bothWays, func(f *fleet, way string) { f.fillUplink(way, 0, f.withinOr(simtest.ExpectedFailure(t))) })
}

// withinOr is like within, but only reports a check that holds late.
func (f *fleet) withinOr(late func(format string, args ...any)) func(time.Duration, string, func() error) {
	return func(limit time.Duration, promise string, check func() error) {
		began := f.Elapsed()
		f.await(promise, check)
		if took := f.Elapsed() - began; took > limit {
			late("%s took %v, and the limit is %v", promise, took, limit)
		}
	}
}

var bothWays = []string{"calling out", "called"}

// fillUplink has every machine of one depot want every machine of the other. The contacts alone need half a minute of the line.
func (f *fleet) fillUplink(way string, queue time.Duration, newsWithin func(time.Duration, string, func() error)) {
	var inside, outside []*machine
	uplink := &sim.Uplink{BytesPerSecond: 1e6 / 8, Queue: queue}
	for i, m := range f.machines {
		if i%2 == 0 {
			m.Uplink, inside = uplink, append(inside, m)
		} else {
			outside = append(outside, m)
		}
	}
	callers, callees := inside, outside
	if way == "called" {
		callers, callees = outside, inside
	}
	f.Network.Delay = 30 * time.Millisecond
	f.await("progress", f.recovered)
	f.run(5 * time.Second)
	began, target, s := f.Elapsed(), f.extraTarget(0), f.signers[1]
	f.during(8*time.Second, 5*poll, func() { _ = f.allSend(callers, callees) })
	f.require(f.allSend(callers, callees) != nil, "the script: the uplink is not full")
	s.signer.Revoke([]trust.Target{target}, f.receipts(s))
	all := func(has func(*machine) bool) func() error {
		return func() error {
			_ = f.allSend(callers, callees)
			return errorUnless(!slices.ContainsFunc(inside, func(m *machine) bool { return !has(m) }), "it has not reached the whole depot")
		}
	}
	newsWithin(2*time.Second, "W5, a denial", all(func(m *machine) bool { return m.blocks(target) || m.agent.Head().Gone(target) }))
	newsWithin(5*time.Second, "W5, a head", all(func(m *machine) bool { return m.agent.State().Gone(target) }))
	f.within(began+90*time.Second-f.Elapsed(), "W5, the contacts", func() error { return f.allSend(callers, callees) })
	f.Network = calm
}
