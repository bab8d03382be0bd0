package kernel

import (
	"testing"

	"meshlock/e2e/short"
)

func TestMain(m *testing.M) {
	short.None(m)
	m.Run()
}
