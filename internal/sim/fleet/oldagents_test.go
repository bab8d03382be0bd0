package fleet

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// These are expected failures while agents of 0.8.0 are supported, whose roster has no room for a binding. Ending that support must mend each.
func TestG7NoNameOrAddressHasASecondOwnerWhileOldAgentsAreSupported(t *testing.T) {
	t.Parallel()
	for name, givenAgain := range map[string]func(*trusttest.Network, *trusttest.Machine) bool{
		"an address": func(n *trusttest.Network, first *trusttest.Machine) bool {
			address := n.Credential(first).MeshAddress()
			n.Commit(n.Leave(first))
			n.State.Summary.Admissions += 62_000 // the rule reads only this count, and that many would take too long
			return n.Credential(n.Enrol(0, "oslo", 1)[0]).MeshAddress() == address
		},
		"a name": func(n *trusttest.Network, first *trusttest.Machine) bool {
			n.Commit(n.Recover()) // which loses every credential
			second := n.NewMachine("oslo")
			second.Application = trust.NewApplication(n.ID, second.Identity, first.Application.Name, "oslo", second.Application.NodeKey, second.Application.Address)
			n.Commit(n.Admit(0, second))
			return n.Credential(second) != nil
		},
	} {
		for _, ended := range []bool{false, true} {
			n := trusttest.New(1, 4, trusttest.FirstRules)
			n.Commit(n.Switch())
			if ended {
				n.Commit(n.Set(func(s *trust.Settings) { s.Binds = true }))
			}
			switch failed := givenAgain(n, n.Enrol(0, "oslo", 2)[0]); {
			case failed && ended:
				t.Errorf("%s has a second owner; support has ended: %t", name, ended)
			case !ended:
				simtest.ExpectFault(t, failed, name+" has a second owner")
			}
		}
	}
}
