package agent_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestC1C2AlteredCredentialsAreRefusedOnEveryRoute",
		"TestC3DamageToTheLastRecordLetsNoRevokedMachineBackIn",
		"TestC4RevokedMachineStaysOut",
		"TestC8MachinesFarBehindReachTheHead",
		"TestC10CutOffDepotRestartsWeeksLater",
		"TestC12SilentCoordinatorIsNoticedAndBypassed",
		"TestC14ClonesRaiseTheAlarmAndOneKeepsTheSlot",
		"TestC21LockGoesOffAndOnWhileADepotIsOffline",
		"TestP7ARebootOnAFullDiskBringsNoAccessBack",
		"TestVR1ASuspendedMachinePassesNothingUntilItIsResumed",
		"TestARevocationEndsARotationAtAnyStep",
		"TestTrafficOutlivesItsRelay",
	)
	turn.Share()
	m.Run()
}
