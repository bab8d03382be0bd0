package fleet

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

var (
	first   = flag.Uint64("first", 1, "the first seed")
	seeds   = flag.Uint64("seeds", 200, "how many seeds to run")
	replay  = flag.Uint64("replay", 0, "run only this seed, and print its log")
	maxFail = flag.Int("failures", 1, "stop after so many seeds have failed")
	sought  = flag.String("until", "", "stop at the first failure that says this")
	cases   = flag.Uint64("cases", 1, "how many seeds each directed case runs")
)

func TestSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	if *replay != 0 {
		if err := Run(*replay, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		found   bool
		counts  = map[string]int{}
	)
	report := func(seed uint64, result Result) (goOn bool) {
		mu.Lock()
		defer mu.Unlock()
		for kind, n := range result.Counts {
			counts[kind] += n
		}
		if result.Err != nil {
			t.Errorf("-replay %d: %v", seed, result.Err)
			found = found || *sought != "" && strings.Contains(result.Err.Error(), *sought)
		}
		return !found && counts["failure"] < *maxFail
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < simtest.Seeds(*seeds) && report(*first+i, Run(*first+i, nil)); i = next.Add(1) - 1 {
			}
		})
	}
	workers.Wait()
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%8d %s", counts[kind], kind)
	}
	if t.Failed() || simtest.Seeds(*seeds) < 200 || *first >= firstWideSeed {
		return
	}
	for _, kind := range mustOccur {
		if counts[kind] == 0 {
			t.Errorf("no seed had a %q", kind)
		}
	}
}

// mustOccur keeps the simulation from passing by doing nothing.
var mustOccur = []string{
	"behind NAT", "crash", "power cut", "power cut in a write", "pause", "partition", "bad network", "clock",
	"server disk fault", "machine disk fault", "old replica disk", "old signer disk", "old machine disk",
	"old rack", "servers alone", "confirmed head",
	"coordinator's lie", "signer's lie", "intruder", "no coordinator", "sealed above round 0", "denial", "lock off",
	"join", "update: rotate", "update: hold", "update: leave", "update: authority-change", "traffic amid faults",
}

func TestASeedReplaysExactly(t *testing.T) {
	traces := map[uint64]bool{}
	t.Parallel()
	narrow := simtest.Seeds(20)
	for seed := range narrow + 2 {
		if seed >= narrow {
			seed += firstWideSeed
		}
		quiet, logged := Run(seed, nil), Run(seed, io.Discard)
		if fmt.Sprint(quiet) != fmt.Sprint(logged) {
			t.Errorf("seed %d ran in two ways:\n%v\n%v", seed, quiet, logged)
		}
		traces[quiet.Trace] = true
	}
	if len(traces) < int(narrow)+2 {
		t.Error("two seeds have the same trace")
	}
}

func TestMachinesComeThroughTheirRevouches(t *testing.T) { runHundred(t, firstTheftSeed) }

func TestSlowDisksAmidOtherFaults(t *testing.T) { runHundred(t, firstSlowSeed) }

func TestMachinesThatFallFarBehindInALargeRoster(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	counts := map[string]int{}
	t.Cleanup(func() {
		for _, kind := range mustOccurInWide {
			if counts[kind] == 0 && !t.Failed() {
				t.Errorf("no seed had a %q", kind)
			}
		}
	})
	try := func(name string, run func() Result) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := run()
			if result.Err != nil {
				t.Error(result.Err)
			}
			mu.Lock()
			defer mu.Unlock()
			for kind, n := range result.Counts {
				counts[kind] += n
			}
		})
	}
	for seed := uint64(firstWideSeed); seed < firstWideSeed+60; seed++ {
		try(fmt.Sprint(seed), func() Result { return Run(seed, nil) })
	}
	// Few storms have these by chance, so some begin with one.
	for seed := uint64(firstWideSeed); seed < firstWideSeed+4; seed++ {
		for _, kind := range []string{"crash in mid-fill", "cut in mid-fill"} {
			try(fmt.Sprint(seed, " after a ", kind), func() Result { return stormAfter(seed, kind) })
		}
	}
}

func stormAfter(seed uint64, strike string) Result {
	return stage(seed, nil, (*fleet).populateWide, func(f *fleet) {
		f.await("progress", f.recovered)
		f.interruptFillOf(f.machines[0], func() bool { return strike == "crash in mid-fill" })
		f.leapAtRest(func() {})
		f.require(f.RunUntil(deadline, func() bool { return f.result.Counts[strike] > 0 }), "the script: no %s", strike)
		f.wideStorm()
	})
}

var mustOccurInWide = []string{
	"leap", "evidence", "outsider", "old proof", "fill withheld", "pages withheld", "only announced", "crash in mid-fill", "cut in mid-fill",
	"full disk", "flood", "retirement in a leap", "theft in a leap", "talk between two that are behind",
}

func TestARestoredRackNeitherForksNorAnswersFromThePast(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := play(seed, nil, func(f *fleet) {
				for range 3 {
					f.backUp()
					f.rotate()
					f.run(2 * time.Second)
				}
				if f.restoreRack(); f.oneIn(4) {
					f.hijack()
				}
				f.run(longestFault)
			})
			if result.Err != nil || result.Counts["old rack"] != 1 {
				t.Errorf("%d restores, and %v", result.Counts["old rack"], result.Err)
			}
		})
	}
}

// Hijacked replicas ask it again, for a rival block. Few random seeds have a crash so soon after a vote.
func TestASignerThatCrashesAsItsVoteArrivesKeepsItsWord(t *testing.T) {
	t.Parallel()
	crashes := 0
	for seed := range uint64(10) {
		result := play(seed, nil, func(f *fleet) {
			f.await("progress", f.recovered)
			s := f.signers[0]
			s.slowUntil = f.Elapsed() + longestFault
			f.censor(func(from, _ *sim.Node, message wire.Message) bool {
				if reply, is := message.(*wire.SealReply); is && from == s.Node && reply.Outcome == sealing.Signed && reply.Step == sealing.StepPrepare {
					crashes++
					s.Restart()
				}
				return false
			})
			for range 3 {
				f.take(f.replicas)
				f.run(3 * time.Second)
			}
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
	if crashes < 10 {
		t.Errorf("only %d votes were cast", crashes)
	}
}

func runHundred(t *testing.T, first uint64) {
	t.Parallel()
	for seed := first; seed < first+simtest.Seeds(100); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, nil).Err; err != nil {
				t.Error(err)
			}
		})
	}
}

// In the first two seeds a jump lacked a re-vouch: its source was loading its directory, or had a full disk.
// In the third, a machine waited for a denial that it had marked and never stored.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1007205456, 1021701788, 2000021839} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("-replay %d: %v", seed, err)
		}
	}
}

// Any change to the simulator's draws can hide this case, so it says when it has not shown.
func TestAMachineThatIsFarBehindAndHasJustRotatedCatchesUpFromItsPeers(t *testing.T) {
	t.Parallel()
	const seed uint64 = 3070412128
	if err := Run(seed, nil).Err; err != nil {
		t.Errorf("-replay %d: %v", seed, err)
	}
}

func TestEachRestoreAcrossARotationRaisesTheCloneAlarmAndLocksNobodyOut(t *testing.T) {
	t.Parallel()
	result := play(1, nil, func(f *fleet) {
		m := f.machines[0]
		for range 3 {
			f.await("progress", f.recovered)
			f.mustRotate(m) // which acknowledges the last alarm
			m.backups.held = nil
			m.backups.take(m.disk)
			f.rotateOn(m)
			f.run(5 * time.Second)
			f.rollBack(m)
			f.run(longestFault)
		}
	})
	if result.Err != nil || result.Counts["due clone alarm"] != 3 {
		t.Errorf("%d alarms, and %v", result.Counts["due clone alarm"], result.Err)
	}
}
