package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A starvedEnv runs its timers late while by is set, as a machine does that has many blocks to replay.
type starvedEnv struct {
	node.Env
	by *time.Duration
}

func (e starvedEnv) After(d time.Duration, f func()) node.Timer { return e.Env.After(d+*e.by, f) }

func (s *site) restartStarved(by *time.Duration) {
	s.m.wrap = func(env node.Env) node.Env { return starvedEnv{env, by} }
	s.m.powerCycle()
}

func TestAMachineWhoseParentsHaveYetToAnswerMakesItsContactsInDatagrams(t *testing.T) {
	t.Parallel()
	for _, calls := range []bool{true, false} {
		t.Run(fmt.Sprint("it calls: ", calls), func(t *testing.T) {
			w := newWAN(t, 83, 3)
			other, booted := w.inner("leeds", "easy"), w.inner("york", "easy")
			booted.m.node.Distance = 80 * time.Millisecond // which slows only its links
			booted.m.powerCycle()
			a, b := other, booted
			if calls {
				a, b = b, a
			}
			w.flows(a, b, 1500*time.Millisecond, "direct")
			w.wantNoContactOnLinks()
		})
	}
}

func TestAStarvedMachineThatHasJustBootedDoesNotWaitOutItsSurvey(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 84, 3)
	a, b := w.inner("leeds", "easy"), w.inner("york", "easy")
	a.restartStarved(new(2 * time.Second))
	if gap := w.stream(a, b, 4*time.Second); gap > time.Second {
		t.Errorf("no reply for %v", gap)
	}
}

// A direct link would admit the two, and leave them no path for their packets.
func TestAStarvedCallerWithoutUDPTriesARelaysLinkBeforeADirectOne(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 85, 3)
	nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, 200}))
	nat.NoSockets = true
	a, b := w.depot("leeds", wire.MaxDoors+1, nat)[wire.MaxDoors], w.leaf("york", "public")
	var late time.Duration
	a.restartStarved(&late)
	w.world.Run(10 * time.Second)
	late = 1500 * time.Millisecond
	if gap := w.stream(a, b, 8*time.Second); gap > 4500*time.Millisecond {
		t.Errorf("no reply for %v", gap)
	}
	w.wantNoContactOnLinks()
}
