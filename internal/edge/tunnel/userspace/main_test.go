package userspace_test

import (
	"testing"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	short.Only("TestP7EitherEndAloneEnforcesTheRules")
	turn.Take()
	m.Run()
}
