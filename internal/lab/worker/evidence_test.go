package worker

import (
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestProvedPagesOutlastWhatTheAgentForgets(t *testing.T) {
	network := trusttest.New(1, 4)
	machines := network.Enrol(0, "depot", 3*roster.PageSlots)
	old := &network.State.Sight
	first, last := network.Credential(machines[0]).Slot, network.Credential(machines[len(machines)-1]).Slot
	network.Commit(network.Rotate(machines[0]))
	network.Commit(network.Rotate(machines[len(machines)-1]))
	head := network.State.Height()
	proving := func(slot uint32) *trust.Sight {
		return trusttest.Must(old.Learn(network.Verifier, network.State.Prove(slot, old.Height())))
	}

	var pages provedPages
	if pages.add(proving(first)); pages.at(first) != head || pages.at(last) != old.Height() {
		t.Errorf("with the first page, the heights are %v", pages.heights)
	}
	pages.add(proving(last))
	if pages.cover(head - 1); pages.at(first) != head || pages.at(last) != head {
		t.Errorf("with the last page in its place, the heights are %v", pages.heights)
	}
	if pages.cover(head); pages.at(first) != 0 {
		t.Errorf("under a whole head, the heights are %v", pages.heights)
	}
}
