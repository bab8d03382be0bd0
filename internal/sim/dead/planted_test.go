package dead

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
)

// plant has a stolen signer admit so many machines to leeds that the true ones are only a quarter. They run at the thief's own site.
func (w *world) plant(stolen trust.SignerID) {
	w.t.Helper()
	s, members := w.signers[stolen], make([]*trusttest.Machine, 3*len(w.leeds))
	for i := range members {
		members[i] = w.net.NewMachine("leeds")
		s.Admit(members[i].Application, func(_ signer.Admitted, err error) { w.check(err) })
	}
	w.Run(2 * time.Second)
	w.net.State, w.net.Directory = s.Ledger().State(), s.Ledger().Directory()
	for _, m := range w.addMachines(members, sim.NewNAT(netip.MustParseAddr("203.0.113.66"))) {
		w.part(m, w.leeds)
	}
}

// The first signer admitted the true machines of leeds too. The straggler was nearly due when the line was cut.
func TestMachinesThatAThiefAdmitsToACutOffDepotDoNotSpeakForIt(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		straggler := w.leeds[7]
		straggler.PowerOff()
		w.Run(limit - 3*period)
		w.cutOff(w.leeds)
		straggler.Restart()
		w.plant(0)
		w.Run(limit * 9 / 8)
		w.wantExpired()
	})
}

func TestAThiefCannotDiluteTheMachinesThatFellSilentTogether(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.cutOff(w.leeds[2:])
		w.plant(0)
		w.Run(limit * 9 / 8)
		w.wantExpired()
		w.wantSpared("[{Depot:leeds Machines:6 Cause:together}]")
	})
}

func TestAThiefsMachinesDoNotSpeakForThoseThatAnotherSignerAdmitted(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.plant(3)
		w.Run(2 * period)
		w.cutOff(w.leeds)
		w.Run(limit * 9 / 8)
		w.wantExpired()
		w.wantSpared("[{Depot:leeds Machines:8 Cause:unwitnessed}]")
	})
}

// This is an expected failure. Signers see just what they would if the depot's own signer had admitted new machines, and the old ones had then been scrapped.
func TestACutOffDepotOutlivesMachinesThatItsOwnSignersThiefPlantedBeforehand(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		w.plant(0)
		w.Run(2 * period)
		w.cutOff(w.leeds)
		w.Run(limit * 9 / 8)
		w.expectFailure(w.leeds[7])
	})
}
