package store_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Except(
		"TestTornReserveKeepsTheRecordBefore",
		"TestJ3WhatIsCalledDurableOutlastsFailedSyncsKillsAndPowerCuts",
	)
	turn.Share()
	m.Run()
}
