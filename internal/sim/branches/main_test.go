package branches_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestAHigherBranchThatWasLostWithinOneRunHeals",
		"TestATokenStaysWithdrawnWhenItsBranchIsSuperseded",
		"TestADenialThatFollowedALostRefillIsSealedAfterTheNextRefill",
	)
	turn.Share()
	m.Run()
}
