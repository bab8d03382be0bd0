package fleet

import "testing"

func TestV2AnOlderPageOfAnotherSlotLetsNobodyBackIn(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, out, rotated := f.machines[0], f.machines[2], f.machines[4]
		f.lieTo(f.machines, f.nodes(), noWholeHead)
		f.island(m)
		f.island(out)
		f.leapAtRest(nothing)
		f.mustRotate(rotated)
		f.island(rotated)
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.lieTo([]*machine{out}, f.nodes(), onlyAnnounce) // so it keeps its keys
		f.showPages(m, out.slot())
		f.Heal()
		f.island(m, rotated)
		f.mustTalk("V5", m, rotated)
		f.require(m.agent.Head().At(rotated.slot()).Height() < f.newest().height, "the script: %s has the newest page", m.Name)
		f.Heal()
		f.island(m, out)
		f.mustRefuse("V2", m, out)
	})
}
