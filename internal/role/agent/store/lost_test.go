package store

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestALostHeadJudgesOnlyWhileItsRemovalMayYetCome(t *testing.T) {
	begin := func() (*trusttest.Network, *trust.Credential) {
		n := trusttest.New(1, 7)
		return n, n.Credential(n.Enrol(1, "north", 1)[0])
	}
	n, k := begin()
	restored := n.State
	n.Enrol(0, "north", 1)
	between := n.State
	n.Commit(n.Remove(1, 0, 0, true))
	n.Enrol(0, "north", 1)
	lost := newLostHead(n.State, 0, nil)
	if lost.refuses(&restored.Sight, k) == nil || lost.refuses(&between.Sight, k) == nil {
		t.Fatal("a head from before the removal lets its machine in")
	}

	n, _ = begin()
	if newcomer := n.Credential(n.Enrol(1, "south", 1)[0]); lost.refuses(&n.State.Sight, newcomer) != nil {
		t.Error("it refuses a machine of another branch")
	}
	if n.Enrol(0, "south", 1); lost.refuses(&n.State.Sight, k) != nil {
		t.Error("it judges a branch that has passed the removal's height")
	}
	n, _ = begin()
	if n.Commit(n.Change(func(*trust.Change) {})); lost.refuses(&n.State.Sight, k) != nil {
		t.Error("it judges a branch with another change of authority")
	}
}
