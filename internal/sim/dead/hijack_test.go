package dead

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// period lies between two roll calls of one signer.
const period = limit / 32

func (w *world) part(m *machine, others []*machine) {
	for _, other := range others {
		w.Cut(m.Node, other.Node)
		w.Cut(other.Node, m.Node)
	}
}

func TestAMachineThatWasLastSeenOnlyThroughTheCoordinatorIsLeftToPeople(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim, dead := w.leeds[7], w.leeds[6]
		w.part(victim, w.all)
		w.Run(2 * period) // it finds a replica, and each signer polls it there
		w.Intercept = w.hideFromPolls(victim)
		dead.PowerOff()
		w.Run(limit / 2)
		for _, s := range w.signers {
			s.Crash()
			s.Restart()
			w.Run(time.Second)
		}
		w.Run(limit)
		w.wantExpired(dead)
		w.wantSpared("[{Depot:leeds Machines:1 Cause:unsummoned}]")
	})
}

func TestAMachineThatReachesARelayButNotItsDepotOutlivesAHijackedCoordinator(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim := w.leeds[7]
		w.part(victim, w.leeds)
		w.Intercept = w.hideFromPolls(victim)
		w.Run(limit * 3 / 2)
		w.wantExpired()
	})
}

func TestTheCoordinatorCannotLureAMachineAwayFromSummonses(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim := w.leeds[7]
		for _, replica := range w.replicas {
			for _, m := range w.leeds[:6] {
				w.Cut(replica, m.Node)
			}
		}
		w.Intercept = w.hideFromPolls(victim)
		w.Run(limit * 3 / 2)
		w.wantExpired()
	})
}

// The till runs every day. The coordinator spoils the roll calls by day, and lets those of the night count.
func TestTheCoordinatorCannotChooseWhenAMachineIsAsked(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"by hiding the depot": func(w *world) { w.Intercept = w.hideFromPolls(w.leeds...) },
		"by ignoring the signers": func(w *world) {
			for _, replica := range w.replicas {
				for _, s := range w.signers {
					w.Cut(replica, s.Node)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				till := w.leeds[7]
				for range 6 {
					till.PowerOff()
					w.Heal()
					w.Intercept = w.hideFromPolls(till)
					w.Run(8 * period)
					spoil(w)
					w.Run(period * 2 / 3)
					till.Restart()
					w.Run(period * 3 / 2)
				}
				w.wantExpired()
			})
		})
	}
}

// expectFailure is for the tests that docs/known-issues.md lists.
func (w *world) expectFailure(victim *machine) {
	w.t.Helper()
	switch s := w.signers[1]; {
	case s.Ledger().State().Holds(victim.target) && !s.Denials().Blocks(victim.target):
		w.t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		w.t.Error("a running machine expired")
	default:
		w.t.Log("expected failure: a running machine expired")
	}
}

// Every other machine of the depot lies, so it is no help to take other parents.
func TestAHiddenMachineOutlivesALyingCoordinatorAndLyingParents(t *testing.T) {
	for name, dropped := range map[string]wire.Message{"that drop its answers": &wire.Here{}, "that drop its summonses": &wire.Summons{}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				victim := w.leeds[7]
				coordinator := w.hideFromPolls(victim)
				w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
					withMate := slices.ContainsFunc(w.leeds, func(mate *machine) bool {
						return from == victim.Node && to == mate.Node || from == mate.Node && to == victim.Node
					})
					return coordinator(from, to, m) && (!withMate || m.Kind() != dropped.Kind())
				}
				w.Run(limit * 5 / 4)
				w.wantExpired()
			})
		})
	}
}

func TestAMachineThatSignersHearKeepsNoLinkToARelayThoughOneSignerIsOffForAWhile(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			isLeaf := slices.ContainsFunc(slices.Concat(w.leeds[2:], w.york[2:]), func(leaf *machine) bool { return leaf.Node == to })
			if _, summons := m.(*wire.Summons); summons && isLeaf && from == w.public[0].Node {
				w.t.Errorf("at %v, the relay summons %s itself", w.Elapsed(), to.Name)
			}
			return true
		}
		w.Run(limit / 4)
		w.signers[3].PowerOff()
		w.Run(limit / 4)
	})
}

// This is an expected failure. Every node that the machine can reach drops its answers, so signers see just what they would if it were switched off.
func TestAHiddenMachineOutlivesALyingCoordinatorAndLyingParentsAndRelays(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim := w.leeds[7]
		coordinator := w.hideFromPolls(victim)
		w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			_, answers := m.(*wire.Here)
			return coordinator(from, to, m) && (!answers || from != victim.Node)
		}
		w.Run(limit * 5 / 4)
		w.expectFailure(victim)
	})
}
