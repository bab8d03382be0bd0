package cli

import (
	"os"
	"strings"
	"testing"
)

func TestAPlainBuildKnowsItsVersion(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if got := version().Version; err != nil || got == "" || !strings.Contains(string(changelog), "\n## "+got) {
		t.Errorf("the changelog does not have the version %q: %v", got, err)
	}
}
