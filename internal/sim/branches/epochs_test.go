package branches

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// outgrowAMessage opens more epochs than one wire.Branch shows, and leaves the policy as it was.
func (w *world) outgrowAMessage() {
	budget := w.head().Authority().Policy.Budget
	for left := uint32(wire.MaxBranchCheckpoints + 6); left > 0; left-- {
		w.change(proposal.Edit{Budget: new(budget + left - 1)})
		w.Run(time.Second)
	}
}

func TestABranchOfManyEpochsIsSuperseded(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		c := w.cast()
		w.fork(c, func() {
			w.outgrowAMessage()
			w.revoke(c.victims[0])
		}, w.admitStranger)
		w.awaitTogether()
		w.requireEnded(c, c.victims[:1])
	})
}

func TestAMachineLearnsOfItsLostAdmissionManyEpochsLater(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		var newcomer *machine
		w.fork(w.cast(), func() {
			newcomer = w.join()
			w.Run(time.Second)
			w.awaitTogether()
			newcomer.PowerOff()
		}, w.outgrowAMessage)
		newcomer.Restart()
		w.Run(time.Millisecond)
		w.await(func() error {
			if status := newcomer.agent.Status(); status.Standing != agent.StandingDeparted {
				return fmt.Errorf("the machine that only the lost branch admitted is not told: %+v", status)
			}
			return nil
		})
	})
}
