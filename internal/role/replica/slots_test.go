package replica

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestANewcomerDoesNotInheritTheRotationLimitOfItsSlotsLastMachine(t *testing.T) {
	l := newLimiter(Limits{})
	rotation := func(admitted uint64) *trust.Update {
		return &trust.Update{Kind: trust.KindRotate, Machine: trust.Target{Identity: trust.PublicKey{byte(admitted)}, Slot: 3, Admitted: admitted}}
	}
	for range l.Rotations.Burst {
		l.allowAuthor(0, rotation(1))
	}
	if l.allowAuthor(0, rotation(1)) || !l.allowAuthor(0, rotation(2)) {
		t.Error("the first machine is not limited, or the second is")
	}
}
