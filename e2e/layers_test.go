package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestImportsRunTowardTheCore(t *testing.T) {
	levels := map[string]int{"core": 1, "protocol": 2, "edge": 2, "migrate": 3, "role": 4, "operator": 5, "sim": 6, "lab": 6}
	level := func(path string) int {
		rest, ours := strings.CutPrefix(path, "meshlock/internal/")
		folder, _, _ := strings.Cut(rest, "/")
		if ours && levels[folder] == 0 {
			t.Errorf("%s is in no layer", path)
		}
		if !ours {
			return 0
		}
		if rest == "migrate/notices" || rest == "migrate/notes" { // they read only the core's formats, and the ledger needs them
			return levels["core"]
		}
		return levels[folder]
	}
	out, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "meshlock/cmd/meshlock").Output()
	if err != nil || !strings.Contains(string(out), "meshlock/internal/core/trust") {
		t.Fatalf("listing the binary's packages: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		own := level(paths[0])
		if own == levels["lab"] {
			t.Errorf("%s is in the shipped binary", paths[0])
		}
		for _, imported := range paths[1:] {
			if own > 0 && level(imported) > own || own == levels["core"] && (imported == "os" || imported == "net" || imported == "crypto/rand") {
				t.Errorf("%s imports %s", paths[0], imported)
			}
		}
	}
}
