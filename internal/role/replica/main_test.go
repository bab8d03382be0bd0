package replica_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestC24AcknowledgedUpdateSurvivesTheLossOfBothCopies",
		"TestC24ReplicaReturnsWithAnEmptyDiskUnderLoad",
		"TestC25AllReplicasAreRestoredFromBackupOrLost",
		"TestC25BlockThatSurvivesOnlyAsLocksIsSealedAgain",
		"TestFarReplicasElectALeaderAfterAnyOutage",
		"TestNoWeakKeyGetsIntoABlock",
		"TestOneReplicaGrowsToThree",
	)
	turn.Share()
	m.Run()
}
