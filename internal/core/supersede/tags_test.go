package supersede

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestG5TheRivalsChangesOfTagsMustBeRepeated(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.machines = b.Enrol(0, "oslo", 2)
		b.Commit(b.Set(func(s *trust.Settings) { s.Tags = []trust.Tag{{Name: "payroll", Granters: []trust.SignerID{0}}} }))
		b.Commit(b.Retag(0, b.machines[0], 0))
	}
	live.BeginRun("restored")
	lost.Commit()
	live.Commit(live.Retag(0, live.machines[1], 0))
	if got := UnrepeatedTags(live.State, lost.State); got != nil {
		t.Errorf("the rival changed no tags, and got %q", got)
	}
	live.Commit(live.Retag(0, live.machines[1]))
	lost.Commit(lost.Retag(1, lost.machines[0]))
	if got := UnrepeatedTags(live.State, lost.State); !slices.Equal(got, []string{"set the tags of 100.64.0.1 to []"}) {
		t.Errorf("the rival took a tag away, and got %q", got)
	}
	live.Commit(live.Retag(2, live.machines[0]))
	if got := UnrepeatedTags(live.State, lost.State); got != nil {
		t.Errorf("that was repeated, and got %q", got)
	}
	lost.Commit(lost.Retag(0, lost.machines[1], 0))
	live.Commit(live.Remove(0, 1, 1, true))
	if got := UnrepeatedTags(live.State, lost.State); got != nil {
		t.Errorf("a thief gave that tag, and got %q", got)
	}
}
