package traffic

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// A stopwatch times updates from their request until their owner reports success.
type stopwatch struct {
	*burst
	made int
	took map[string][]time.Duration
}

const timedMembers, timedRounds = 8, 8

func newStopwatch() *stopwatch {
	return &stopwatch{burst: newBurst(1, timedMembers, timedRounds, 1e9), took: map[string][]time.Duration{}}
}

func (w *stopwatch) begin(kind string) (end func(error)) {
	began := w.Elapsed()
	w.pending++
	return func(err error) {
		w.pending--
		w.took[kind] = append(w.took[kind], trusttest.Must(w.Elapsed()-began, err))
	}
}

func (w *stopwatch) timeRevocation() {
	end, by := w.begin("revocation"), w.issuers[w.made]
	by.Revoke([]trust.Target{w.network.Directory.Slot(uint32(timedMembers + w.made)).Target()}, func(receipt ledger.Receipt, err error) {
		by.AwaitSaved(trusttest.Must(receipt, err).Head.Height, end)
	})
}

func (w *stopwatch) timeRotation() {
	end := w.begin("rotation")
	w.members[w.made].agent.Rotate(func(_ agent.Rotation, err error) { end(err) })
}

func (w *stopwatch) timeJoin() {
	end, d, name := w.begin("join"), disktest.NewMemory(), fmt.Sprint("joiner-", w.made)
	trusttest.Must(d, agent.Enrol(d, agent.Enrolment{Token: w.tokens[w.made], Name: name, Depot: "depot-0"}))
	m := w.start(name, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, 0, byte(w.made + 1)}), 7411), d)
	m.agent.Joined(func(_ agent.Admission, err error) { end(err) })
}

// TestAReceiptTakesLittleMoreThanTheMessagesThatItNeeds counts one-way trips. Each server has a site of its own, and the machines share one.
func TestAReceiptTakesLittleMoreThanTheMessagesThatItNeeds(t *testing.T) {
	t.Parallel()
	const (
		machineTrip = 15 * time.Millisecond
		serverTrip  = 2 * machineTrip
		// To the leader, two rounds of votes, and to a second disk.
		saving = (1 + 4 + 1) * serverTrip
		// TCP, TLS, and a request with its answer.
		asking = 6 * machineTrip
		// To the issuer and back, its question for the time through a replica, and the receipt to it.
		issuing = (2 + 4 + 1) * serverTrip
	)
	w := newStopwatch()
	w.Network.Delay = 100 * time.Microsecond
	for _, server := range slices.AppendSeq(slices.Clone(w.replicas), maps.Keys(w.signers)) {
		server.Distance = machineTrip
	}
	for ; w.made < timedRounds; w.made++ {
		for _, ask := range []func(){w.timeRevocation, w.timeRotation, w.timeJoin} {
			ask()
			w.Run(3 * time.Second)
		}
	}
	for kind, needed := range map[string]time.Duration{"revocation": saving + serverTrip, "rotation": asking + saving, "join": asking + issuing + saving} {
		slowest := slices.Max(w.took[kind])
		t.Logf("a %s needs %v, and takes %v", kind, needed, w.took[kind])
		if w.pending > 0 || slowest > needed*5/4 {
			t.Errorf("that is too slow, and %d are still waiting", w.pending)
		}
	}
}

func TestNoReceiptTakesASecondWhenAnyOneReplicaFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*sim.Node){"killed": (*sim.Node).Crash, "frozen": (*sim.Node).Pause, "without power": (*sim.Node).PowerOff} {
		for failed := range 3 {
			t.Run(fmt.Sprint(name, "/", failed), func(t *testing.T) {
				t.Parallel()
				w := newStopwatch()
				w.Network.Delay = time.Millisecond
				w.Run(time.Second)
				w.After(12*time.Millisecond, func() { fail(w.replicas[failed]) }) // while the first requests are under way
				for ; w.made < timedRounds; w.made++ {
					w.timeRevocation()
					w.timeRotation()
					w.timeJoin()
					w.Run(time.Duration(1<<w.made) * 3 * time.Millisecond)
				}
				w.RunUntil(10*time.Second, func() bool { return w.pending == 0 })
				for kind, took := range w.took {
					t.Logf("the slowest %s took %v", kind, slices.Max(took))
					if w.pending > 0 || slices.Max(took) > time.Second {
						t.Errorf("that is too slow, and %d are still waiting", w.pending)
					}
				}
			})
		}
	}
}
