package fleet_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestSeedsKeepEveryPromise",
		"TestSeedsThatOnceFailed",
	)
	turn.Share()
	m.Run()
}
