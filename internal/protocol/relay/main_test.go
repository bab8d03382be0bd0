package relay_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestMachinesFormATreeWhateverOrderTheyStartIn",
		"TestC12GossipGetsRoundACoordinatorThatWithholds",
		"TestACutOffDepotSharesWhatOneOfItsMachinesKnows",
		"TestADenialReachesDepotsBehindNATWithoutTheReplicas",
	)
	turn.Share()
	m.Run()
}
