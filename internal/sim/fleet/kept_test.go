package fleet

import (
	"fmt"
	"testing"
)

// A machine that is behind proves a removal and the newer page of a thief's machine, which had rotated.
func TestV2AThiefsMachineDoesNotPassOnTheKeyBeforeItsRotation(t *testing.T) {
	variants(t, mostlyOff, []string{"none kept", "some kept"}, func(f *fleet, variant string) {
		m, kept, thiefs := f.machines[0], f.machines[:3], f.machines[3]
		if variant == "none kept" {
			kept = nil
		}
		old := *thiefs.tunnel.own
		f.island(m)
		f.mustRotate(thiefs)
		f.leapAtRest(func() { f.commitTheft(f.signers[0], f.signers[1], kept...) })
		if kept == nil {
			f.showPages(m, old.Slot) // from one who leaves the removal out
		} else {
			f.lieTo([]*machine{m}, f.nodes(), noWholeHead)
			f.Heal()
			m.tunnel.events.Need(old.MeshAddress())
			f.await("the script", func() error { return m.lacks(old.Slot, f.network.State.Height()) })
			f.mustTalk("V6", kept...)
		}
		head, denials := m.agent.Head(), m.agent.Blocklist()
		f.require(head.Whole().Height() < head.Height(), "the script: %s has a whole head", m.Name)
		f.require(head.Current(&old) != nil || denials.Refuses(&old) != nil, "V2: %s would let the thief's machine in on its old key", m.Name)
	})
}

func (m *machine) lacks(slot uint32, height uint64) error {
	if at := m.agent.Head().At(slot).Height(); at < height {
		return fmt.Errorf("%s knows slot %d at height %d, and not at %d", describe(m), slot, at, height)
	}
	return nil
}
