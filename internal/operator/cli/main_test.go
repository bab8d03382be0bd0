package cli_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Except(
		"TestNeitherCommandPassesADamagedFile",
		"TestRestoreMendsEachFileAndErasesNone",
		"TestABackupThatGetsNoSnapshotGivesTheNodesReason",
		"TestAnApprovalThatWasNotStoredSucceedsOnlyIfItsProposalIsSealed",
		"TestASignerThatIsRunByHandFindsItsServicesPassphrase",
		"TestAFleetThatIsPolledTooOftenIsBusyAndNotSilent",
		"TestNoSumMakesRestoreReplaceSoundKeys",
		"TestDamagedKeysWithNoSumAreFound",
		"TestBackupPassesNoKeysThatItCouldNotCheck",
		"TestNoPassphraseMakesRestoreReplaceSoundKeys",
		"TestAMachineThatMissedOnePollIsNotCalledSilent",
	)
	turn.Take()
	m.Run()
}
