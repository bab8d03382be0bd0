package traffic_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestAReceiptTakesLittleMoreThanTheMessagesThatItNeeds",
		"TestALoneJoinOnASlowPathWaitsForNoTurn",
	)
	turn.Share()
	m.Run()
}
