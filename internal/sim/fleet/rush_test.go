package fleet

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"meshlock/internal/sim"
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

func TestW3ABusyMachineIsNoSourceAndDoesLittleForEachCaller(t *testing.T) {
	variants(t, throng, []string{"far behind", "a little behind"}, func(f *fleet, behind string) {
		const framesEach, bytesEach = 12, 16 << 10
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
		frames, bytes := 0, 0
		f.Meter = func(from, to *sim.Node, what sim.Traffic, size int) {
			if from == busy.Node && what == sim.Frame && f.machineAt(to) != nil {
				frames, bytes = frames+1, bytes+size
			}
		}
		f.within(talkTime, "W3", func() error { return f.allSend(callers, []*machine{busy}) })
		f.run(3 * time.Second)
		served := len(slices.DeleteFunc(slices.Clone(callers), func(m *machine) bool { return m.tunnel.whole < f.newest().height }))
		f.require(served <= len(callers)/4, "W3: a busy machine brought %d of %d callers up to date", served, len(callers))
		f.require(frames <= framesEach*len(callers) && bytes <= bytesEach*len(callers), "W3: it sent %d frames and %d bytes to %d callers", frames, bytes, len(callers))
		f.Network = calm
	})
}

func errorUnless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}
