package fleet

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// mustBlock requires some machines all to enforce a revocation within a limit.
func (f *fleet) mustBlock(limit time.Duration, machines []*machine, target trust.Target) {
	f.within(limit, "D8", func() error {
		lacking := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.blocks(target) })
		return errorUnless(len(lacking) == 0, "%v do not block slot %d", nodesOf(lacking), target.Slot)
	})
}

// Nothing can be sealed, so the roster goes on naming them as the roots.
func TestADepotWhoseRootsAreRevokedInAnOutageStillHearsDenials(t *testing.T) {
	variants(t, crowd, []string{"they relay", "they are off", "they only show signs of life"}, func(f *fleet, roots string) {
		revoked := []*machine{f.machines[0], f.machines[3]}
		rest := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return slices.Contains(revoked, m) })
		revoke := func(s *server, target trust.Target) {
			s.signer.Revoke([]trust.Target{target}, f.receipts(s))
			f.mustBlock(2*time.Second, rest, target)
		}
		f.await("progress", f.recovered)
		f.run(10 * time.Second)
		f.stopReplicas()
		for _, m := range revoked {
			m.doomed = true
			revoke(f.signers[1], m.tunnel.own.Target())
		}
		switch roots {
		case "they are off":
			for _, m := range revoked {
				m.cutPower()
				f.reviveAfter(m.Node, 2*deadline)
			}
		case "they only show signs of life":
			f.lieTo(rest, nodesOf(revoked), func(message wire.Message) bool {
				_, mark := message.(*wire.Have)
				return !mark
			})
		}
		for i := range 6 {
			f.run(time.Duration(i) * 2 * time.Second)
			revoke(f.signers[i%len(f.signers)], f.extraTarget(i))
		}
		f.mustTalk("P6", f.machines[6], f.machines[7], f.machines[9], f.machines[21])
	})
}

func TestFortyLargeDenialsInARowAllArriveAtOnce(t *testing.T) {
	variants(t, mostlyOff, []string{"together", "over 10 s"}, func(f *fleet, pace string) {
		const denials, each = 40, 70
		n := f.network
		f.sealNothing()
		var extras, own []trust.Target
		for slot := range n.State.Summary.Slots {
			if k := n.Directory.Slot(slot); f.chronicle.extras[k.Identity] != nil {
				extras = append(extras, k.Target())
			}
		}
		for i := range denials {
			// All name the same machines, and one more that no other does.
			targets := append(slices.Clone(extras[:each-1]), extras[each+i])
			own = append(own, extras[each+i])
			f.deny(f.order(targets...), f.machines[1])
			if pace == "over 10 s" {
				f.run(250 * time.Millisecond)
			}
		}
		f.run(2 * time.Second)
		for _, target := range own {
			f.mustBlock(0, f.machines, target)
		}
	})
}
