package observe_test

import (
	"os"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/e2e/short"
)

func TestMain(m *testing.M) {
	short.None(m)
	os.Exit(harness.Main(m))
}
