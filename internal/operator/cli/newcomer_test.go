package cli

import (
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestANewServerIsToldOfTheReplicasOnceTheLogCanRunWithoutAFirstOne(t *testing.T) {
	n := trusttest.New(1, 4)
	for i := range n.State.Authority().Coordinators {
		if flags := newcomerFlags(&proposal.Proposal{Proof: n.State.Epochs}); (flags != "") != (i >= 2) {
			t.Fatalf("with %d of three replaced, the flags are %q", i, flags)
		}
		n.Commit(n.Change(func(c *trust.Change) {
			c.Authority.Coordinators = slices.Clone(c.Authority.Coordinators)
			c.Authority.Coordinators[i].Key = trust.GenerateKey(n.Entropy).Public()
		}))
	}
	var named []trust.Coordinator
	for _, flag := range strings.Fields(strings.ReplaceAll(newcomerFlags(&proposal.Proposal{Proof: n.State.Epochs}), "--coordinator", "")) {
		named = append(named, trusttest.Must(new(app).parseCoordinators(flag))...)
	}
	if !slices.Equal(named, n.State.Authority().Coordinators) {
		t.Errorf("the flags name %v", named)
	}
}
