package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The machine enforces a revocation that its disk cannot store, and boots with only the revoked machine in reach.
func TestG6AReadOnlyBootWaitsForTheSignersAndFindsThemWithoutTheCoordinator(t *testing.T) {
	variants(t, crowd, []string{"honest replicas", "no replicas", "replicas that drop the answers"}, func(f *fleet, variant string) {
		m, peer, out := f.machines[9], f.machines[10], f.machines[12]
		f.mustTalk("P6", m, peer, out)
		d := m.disk
		d.SetReadOnly(true)
		m.faulty, f.repairs = true, append(f.repairs, &repair{func() { d.SetReadOnly(false) }})
		f.island(out)
		f.extendAtRest(func() { f.commitRevocation(0, out) })
		f.mustKnow(m, out.slot(), f.newest().height)
		f.run(20 * time.Second) // for the signers, which that has restarted, to catch up

		f.Heal()
		f.island(m, out)
		f.reboot(m)
		f.mustRefuse("G6", m, out)

		for _, r := range f.replicas {
			if variant == "no replicas" {
				r.PowerOff()
				f.repairs = append(f.repairs, &repair{r.Restart})
			}
		}
		f.censor(func(from, _ *sim.Node, message wire.Message) bool {
			_, isAnswer := message.(*wire.Attestation)
			return isAnswer && variant == "replicas that drop the answers" && slices.ContainsFunc(f.replicas, func(r *server) bool { return r.Node == from })
		})
		f.Heal()
		f.await("G6", func() error {
			if !f.send(m, peer) {
				return fmt.Errorf("%s cannot talk to %s", describe(m), describe(peer))
			}
			return nil
		})
		f.mustRefuse("G6", m, out)
	})
}
