package signer_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestC13RetiringABusySignerLocksNobodyOut",
		"TestC16EachRefusalOfATokenHasItsReason",
		"TestC17AJoinInterruptedAtAnyMomentUsesTheTokenOnce",
		"TestC18AChangeThatWouldStrandTheNetworkOrCrossACapIsRefused",
		"TestC23NoVoteLeavesBeforeItIsOnDisk",
		"TestD1EveryRevocationIsOnEveryLinkBeforeItsUpdate",
		"TestG2EveryCommandThatSucceededStandsOnAnyOldDisk",
		"TestG3TheLeaderSealsTheDenialOfASignerThatHasDied",
		"TestG4AFloodOfDenialsRevokesOneBudgetAndLeavesNothingBlocked",
		"TestAForgedApprovalCountsByNoRoute",
		"TestARevokedIdentityCannotJoinAgain",
		"TestUP3TheSwitchNeedsAQuorumOfUpgradedSignersAndMostReplicas",
	)
	turn.Share()
	m.Run()
}
