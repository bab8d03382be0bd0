package daemon

import (
	"path/filepath"
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/edgetest"
)

func TestTheNextStartLearnsTheLastMachineInEachSlot(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, strings.Repeat("d", 63), 5)
	first, heir, other := net.Credential(machines[1]), *net.Credential(machines[2]), net.Credential(machines[4])
	heir.Slot, heir.Name = first.Slot, strings.Repeat("n", 63)
	path := filepath.Join(t.TempDir(), "met")
	written := &metFile{path: path}
	written.note(first)
	written.note(other)
	written.note(&heir)
	edgetest.Eventually(t, "both are read back", func() bool {
		met := (&metFile{path: path}).read()
		return len(met) == 2 && *met[0] == heir && *met[1] == *other
	})
}
