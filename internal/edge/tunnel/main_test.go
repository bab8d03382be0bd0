package tunnel_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestC1OnlyTheAddedKeyAtItsOwnAddressGetsIn",
		"TestC4NoPacketPassesOnceRemovePeerHasReturned",
	)
	turn.Take()
	m.Run()
}
