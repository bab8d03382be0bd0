package observe_test

import (
	"os"
	"testing"

	"meshlock/e2e/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }
