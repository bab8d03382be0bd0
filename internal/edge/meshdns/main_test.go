package meshdns_test

import (
	"testing"

	"meshlock/e2e/turn"
)

func TestMain(m *testing.M) {
	turn.Take()
	m.Run()
}
