package dead

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestDeadMachinesBehindNATExpireOnTimeThoughSignersRestart(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		dead := []*machine{w.leeds[0], w.leeds[5], w.york[7]}
		for _, m := range dead {
			m.PowerOff()
		}
		w.Run(limit / 2)
		for _, s := range w.signers {
			s.Crash()
			s.Restart()
			w.Run(time.Second)
		}
		w.Run(limit * 4 / 10)
		w.wantExpired()
		w.Run(limit * 3 / 10)
		w.wantExpired(dead...)
	})
}

func TestNoClockHastensExpiry(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.york[7].PowerOff()
		w.Run(limit / 4)
		for _, s := range w.signers {
			s.Skew = 365 * 24 * time.Hour
		}
		for _, replica := range w.replicas {
			replica.Skew = 365 * 24 * time.Hour
		}
		w.Run(limit * 2 / 3)
		w.wantExpired()
	})
}

func TestAMachineThatIsSometimesOnDoesNotExpireThoughTheCoordinatorHidesIt(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		laptop, till, dead := w.leeds[6], w.york[0], w.york[3]
		w.Intercept = w.hideFromPolls(laptop, till)
		dead.PowerOff()
		for range 2 {
			laptop.PowerOff()
			w.Run(limit * 3 / 4)
			laptop.Restart()
			w.Run(limit / 8)
		}
		w.wantExpired(dead)
	})
}

func TestNothingExpiresInADepotThatOnlyTheCoordinatorCanReach(t *testing.T) {
	eachSeed(t, 0, func(w *world) {
		w.Intercept = w.hideFromPolls(w.leeds[4])
		w.Run(limit * 3 / 2)
		w.wantExpired()
		w.wantSpared("[{Depot:leeds Machines:1 Cause:unreached}]")
	})
}

func TestAMachineThatCanBeDialledOutlivesALyingCoordinatorAndLyingParents(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		victim := w.public[4]
		coordinator := w.hideFromPolls(victim)
		w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			_, answers := m.(*wire.Here)
			return coordinator(from, to, m) && (!answers || from != victim.Node)
		}
		w.Run(limit * 3 / 2)
		w.wantExpired()
	})
}

func TestOverAQuarterOfADepotIsLeftToPeople(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		for _, m := range w.leeds[5:] {
			m.PowerOff()
			w.Run(limit / 32)
		}
		w.Run(limit * 3 / 2)
		w.wantExpired()
		w.wantSpared("[{Depot:leeds Machines:3 Cause:together}]")
	})
}

// The machines were last seen far apart, so by the calendar they would fall due one at a time.
func TestADepotThatIsCutOffIsNotNibbledAway(t *testing.T) {
	for name, reachable := range map[string]int{"wholly": 0, "but for two machines": 2} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				stragglers := w.leeds[6:]
				for _, m := range stragglers {
					m.PowerOff()
					w.Run(limit / 4)
				}
				w.cutOff(w.leeds[reachable:])
				w.Run(limit * 3 / 2)
				w.Heal()
				w.Run(limit / 8)
				w.wantExpired()
				w.Run(limit)
				w.wantExpired(stragglers...)
			})
		})
	}
}

func TestOneSignerCannotExpireARunningMachine(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim, deaf, asked := w.leeds[3], w.signers[0], 0
		hide := w.hideFromPolls(victim)
		w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			if _, asks := mailed(m).(*wire.AskExpiry); asks {
				asked++
			}
			here, answers := m.(*wire.Here)
			return to != deaf.Node || hide(from, to, m) && (!answers || here.Slot != victim.target.Slot)
		}
		w.york[2].PowerOff()
		w.Run(limit * 3 / 2)
		w.wantExpired(w.york[2])
		asked = 0
		if w.Run(limit / 8); asked == 0 {
			w.t.Error("the signer that cannot hear the machine does not ask for its expiry")
		}
	})
}

func TestARelayDoesNotExpire(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.public[0].PowerOff()
		w.public[7].PowerOff()
		w.Run(limit * 3 / 2)
		w.wantExpired(w.public[7])
	})
}

func TestTheCoordinatorCannotKeepApprovalsForAMachineThatComesBack(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		late, withheld := w.leeds[3], 0
		w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			reply, approves := mailed(m).(*wire.ExpiryApproval)
			if !approves {
				return true
			}
			statement := trust.ExpiryStatement(w.net.ID, []trust.Target{late.target}, reply.Lease)
			withheld++
			for _, keys := range w.net.Signers {
				if approval := keys.Signing.Sign(statement); bytes.Contains(wire.Encode(m), approval[:]) {
					w.t.Error("the coordinator can read an approval")
				}
			}
			return false
		}
		late.PowerOff()
		w.Run(limit * 5 / 4)
		late.Restart()
		w.Run(5 * time.Second)
		w.Intercept = nil
		w.Run(limit / 4)
		if w.wantExpired(); withheld == 0 {
			w.t.Error("no signer approved")
		}
	})
}

// Signers that were off for different times count differently.
func TestSignersWhoseCountsDifferExpireWhatEnoughAgreeOn(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		dead := slices.Concat(w.leeds[6:], w.york[6:])
		for i, m := range dead {
			m.PowerOff()
			w.signers[i].PowerOff()
			w.Run(limit / 16)
			w.signers[i].Restart()
			w.Run(time.Second)
		}
		w.Run(limit * 5 / 4)
		w.wantExpired(dead...)
	})
}

// mailed returns what one signer writes to another, or nil.
func mailed(m wire.Message) wire.Message {
	mail, is := m.(*wire.Mail)
	if !is {
		return nil
	}
	body, _ := wire.Read(bytes.NewReader(mail.Body))
	return body
}

func TestAHiddenMachineOutlivesALyingCoordinatorAndOneLyingParent(t *testing.T) {
	for liar := range 2 {
		t.Run(fmt.Sprint("root ", liar), func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				victim := w.leeds[5]
				coordinator := w.hideFromPolls(victim)
				w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
					here, answers := m.(*wire.Here)
					return coordinator(from, to, m) && (!answers || from != w.leeds[liar].Node || here.Slot != victim.target.Slot)
				}
				w.Run(limit / 4)
				for range 4 {
					w.Run(limit / 32)
					if idle := w.signers[0].Watch().Sightings([]trust.Target{victim.target})[0].Idle; idle > limit/32+time.Second {
						w.t.Fatalf("the machine has missed a roll call, and is idle for %v", idle)
					}
				}
			})
		})
	}
}

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// This is an expected failure. The machine loses its other links only once the coordinator lies, so signers see just what they would if it were switched off.
func TestAMachineThatReachesOnlyAHijackedCoordinatorDoesNotExpire(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		victim := w.leeds[7]
		for _, m := range w.all {
			w.Cut(m.Node, victim.Node)
			w.Cut(victim.Node, m.Node)
		}
		w.Intercept = w.hideFromPolls(victim)
		w.Run(limit * 5 / 4)
		w.expectFailure(victim)
	})
}
