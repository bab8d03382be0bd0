package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The judge of every run counts what each machine passes on.
func TestG4AFloodIsBoundedNewsAndEndsForGood(t *testing.T) {
	t.Run("of machines that are out", func(t *testing.T) { direct(t, mostlyOut, (*fleet).floodTwiceAndRelease) })
	t.Run("of machines that are in", func(t *testing.T) { direct(t, mostlyOff, (*fleet).floodTwiceAndRelease) })
}

// topUpFlood takes whatever room a random flood has left. A node has one budget for denials of machines
// that are in, and another for those of machines above its head, and a flood may draw few of either kind.
func (f *fleet) topUpFlood() {
	budget := int(f.network.Genesis.Summary.Authority.Policy.Budget)
	var aims []trust.Target
	for slot := uint32(0); slot < f.network.State.Summary.Slots && len(aims) < budget; slot++ {
		if k := f.network.Directory.Slot(slot); k != nil && f.chronicle.extras[k.Identity] != nil {
			aims = append(aims, k.Target())
		}
	}
	for slot := range uint32(budget) {
		aims = append(aims, trust.Target{Slot: slot, Admitted: 1 << 40})
	}
	link := f.stranger().Env().Dial(f.machines[0].Address().String(), f.machines[0].Key, deaf{})
	node.Send(link, &wire.Have{})
	for _, aim := range aims {
		node.Send(link, wire.Deny(f.denialIn(0, thief, aim, 1<<32)))
	}
	f.run(3 * time.Second)
	link.Close()
}

func (f *fleet) floodTwiceAndRelease() {
	victim, honest := f.machines[4], f.machines[5]
	f.sealNothing()
	f.deny(f.denial(1, honest.tunnel.own.Target(), 1), f.machines[0])
	f.floodWith(f.machines, 600, 5*time.Millisecond, []*machine{victim}, 0)
	f.run(10 * time.Second)
	f.require(len(f.machines[0].tunnel.libels) > 0, "the script: the flood did not arrive")
	f.topUpFlood()
	f.reboot(some(f, f.machines)...)
	f.run(5 * time.Second)
	passed := 0
	f.censor(func(from, _ *sim.Node, message wire.Message) bool {
		if d := singleSignerDenialIn(message); d != nil && d.Signer == thief && d.Issued < 1<<32-600 && f.machineAt(from) != nil {
			passed++
		}
		return false
	})
	f.floodWith(f.machines, 100, 5*time.Millisecond, []*machine{victim}, 0)
	f.run(3 * time.Second)
	f.require(passed == 0, "G4: a thief that has filled every machine still makes news, %d times", passed)
	release := trust.Release{Signer: thief, Before: trust.AllEpochs}
	f.deny(trust.NewReleaseDenial(release, f.network.Approve(release.Statement(f.network.ID))), f.machines[0])
	f.mustTalk("G4, after a release", f.machines[:5]...)
	f.mustRefuse("D6", f.machines[1], honest)
}

// A thief that names machines which are out spends no budget, so each denial could be news for nothing.
func TestG4OnlyAMachineThatHasGoneMakesRoomForAnotherDenial(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		n, env := f.network, f.stranger().Env()
		for round := range uint32(20) {
			var targets []trust.Target
			link := env.Dial(f.machines[0].Address().String(), f.machines[0].Key, deaf{})
			node.Send(link, &wire.Have{})
			for i := range uint32(14) {
				f.libels++
				targets = append(targets, n.Directory.Slot(round*14+i).Target())
				node.Send(link, wire.Deny(f.denial(thief, targets[i], f.libels)))
			}
			f.run(500 * time.Millisecond)
			link.Close()
			f.extendAtRest(func() {
				f.commit(n.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: targets, Approvals: n.Approve(trust.RevokeStatement(n.ID, targets))}))
			})
			f.mustKnow(f.machines[0], 0, f.newest().height)
		}
		f.require(len(f.machines[0].tunnel.libels) > 0, "the script: no denial arrived")
	})
}

// An honest signer spends its budget in each of many epochs, and an outsider keeps its denials.
func TestG3NoReplayEndsAnHonestDenial(t *testing.T) {
	open := []string{"of this epoch", "of this epoch, later", "of the last epoch", "of the last epoch, later", "on machines that are behind", "on machines that are behind, later"}
	variants(t, mostlyOff, open, func(f *fleet, open string) {
		n, m, out := f.network, f.machines[0], f.machines[2]
		var kept []*trust.OldDenial
		behind := strings.HasPrefix(open, "on machines that are behind")
		if behind {
			f.island(f.machines...)
		}
		f.extendAtRest(func() {
			for range 16 {
				u := trust.Update{Kind: trust.KindRevoke}
				for range n.State.Budget(1) {
					u.Targets = append(u.Targets, n.Directory.Slot(uint32(len(kept))).Target())
					kept = append(kept, f.denial(1, u.Targets[len(u.Targets)-1], uint64(len(kept))))
				}
				f.commit(n.Sign(1, u))
				f.commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
			}
			f.commit(n.Change(func(*trust.Change) {})) // so the last epoch has some budget left
		})
		honest := f.denial(1, out.tunnel.own.Target(), 1<<20)
		if !behind {
			f.await("progress", f.recovered)
		}
		if open == "on machines that are behind" {
			honest = f.denialIn(0, 1, honest.Targets[0], 0)
		} else if strings.HasPrefix(open, "of the last epoch") {
			honest = f.denialIn(f.newest().authority.Epoch-1, 1, honest.Targets[0], 1<<20)
		}
		if f.sealNothing(); open == "on machines that are behind" {
			f.deny(honest, f.machines...) // there the replays are news, and may leave no room for a later denial
		} else if !strings.HasSuffix(open, "later") {
			f.deny(honest, m)
		}
		link := f.stranger().Env().Dial(m.Address().String(), m.Key, deaf{})
		node.Send(link, &wire.Have{})
		for _, i := range f.random.Perm(len(kept)) {
			node.Send(link, wire.Deny(kept[i]))
			_ = f.machines[1].agent.Deny(kept[i]) // it may refuse one of an old epoch
		}
		f.run(3 * time.Second)
		link.Close()
		if open == "on machines that are behind, later" {
			f.denyOnSignersAndCatchUp(honest) // the replays have left the machines no room until then
		} else {
			f.deny(honest, m)
		}
		f.within(time.Second, "G3", func() error {
			if i := slices.IndexFunc(f.machines, func(m *machine) bool { return !m.agent.Denials().Blocks(out.tunnel.own.Target()) }); i >= 0 {
				return fmt.Errorf("a replay ended an honest denial on %s", describe(f.machines[i]))
			}
			return nil
		})
	})
}

// denyOnSignersAndCatchUp gives a denial only to the signers, and lets the machines reach the head.
func (f *fleet) denyOnSignersAndCatchUp(d *trust.OldDenial) {
	f.deny(d) // this only tells the judge
	for _, s := range f.signers {
		f.require(s.signer.Feed().Deny(d) == nil, "%s refuses the denial", s.Name)
	}
	f.Heal()
	f.await("the head", func() error {
		if i := slices.IndexFunc(f.machines, func(m *machine) bool { return m.agent.State().Height() < f.network.State.Height() }); i >= 0 {
			return fmt.Errorf("%s is behind", describe(f.machines[i]))
		}
		return nil
	})
}
