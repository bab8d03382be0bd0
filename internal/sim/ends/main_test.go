package ends_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestA6AMachineThatStaysAwayIsSuspendedAndNeverRevoked",
		"TestA6AContractorEndsWhenAQuorumsClocksSaySo",
	)
	turn.Share()
	m.Run()
}
