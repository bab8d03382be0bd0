package host_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestOnlyAProvedKeyOpensALink",
		"TestBothEndsProveTheirKeysAndFramesKeepTheirOrder",
		"TestAServerWithAnotherKeyGetsNothing",
		"TestC11LinksIgnoreTheClock",
		"TestANestedLinkProvesBothKeysAndHidesItsFrames",
	)
	turn.Take()
	m.Run()
}
