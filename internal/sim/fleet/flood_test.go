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
func TestVR2AFloodIsBoundedNewsAndEndsForGood(t *testing.T) {
	t.Run("of machines that are out", func(t *testing.T) { direct(t, mostlyOut, (*fleet).floodTwiceAndRelease) })
	t.Run("of machines that are in", func(t *testing.T) { direct(t, mostlyOff, (*fleet).floodTwiceAndRelease) })
}

// showHolds has a stranger send holds to a machine.
func (f *fleet) showHolds(m *machine, patience time.Duration, holds ...*trust.Hold) {
	link := f.stranger().Env().Dial(m.Address().String(), m.Key, deaf{})
	node.Send(link, &wire.Have{})
	for _, h := range holds {
		node.Send(link, wire.Deny(h))
	}
	f.run(patience)
	link.Close()
}

// topUpFlood takes whatever tickets a random flood has left.
func (f *fleet) topUpFlood() {
	var holds []*trust.Hold
	for _, ticket := range f.newest().purses[thief].unspent {
		holds = append(holds, f.holdOn(ticket, thief, trust.Ref{Slot: uint32(ticket), Seen: 1 << 40}))
	}
	f.showHolds(f.machines[0], 3*time.Second, holds...)
}

func (f *fleet) floodTwiceAndRelease() {
	n, victim, honest := f.network, f.machines[4], f.machines[5]
	f.sealNothing()
	f.deny(f.hold(1, honest.tunnel.own.Target()), f.machines[0])
	f.floodWith(f.machines, 600, 5*time.Millisecond, []*machine{victim})
	f.run(10 * time.Second)
	f.require(len(f.machines[0].tunnel.libels) > 0, "the script: the flood did not arrive")
	f.topUpFlood()
	f.reboot(some(f, f.machines)...)
	f.run(5 * time.Second)
	known, passed := map[trust.Hash]bool{}, 0
	for _, m := range f.machines {
		for _, d := range m.agent.Blocklist().Open() {
			known[d.ID()] = true
		}
	}
	f.censor(func(from, _ *sim.Node, message wire.Message) bool {
		if h := holdIn(message); h != nil && !known[h.ID()] && f.machineAt(from) != nil {
			passed++
		}
		return false
	})
	f.floodWith(f.machines, 100, 5*time.Millisecond, []*machine{victim})
	f.run(3 * time.Second)
	f.require(passed == 0, "VR2: a thief that has filled every machine still makes news, %d times", passed)
	removal := n.Remove(thief, 1, n.State.Height(), true).Change
	removal.Burn = []trust.SignerID{thief}
	f.deny(n.Denial(n.Approved(removal)), f.machines[0])
	f.mustTalk("VR4, after a removal with a release", f.machines[:5]...)
	f.mustRefuse("D6", f.machines[1], honest)
}

// Approvers revoke each machine that a thief names, so each of its tickets could be news again and again.
func TestVR2AMachineThatHasGoneMakesNoRoomForAnotherHold(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		n := f.network
		for round := range uint32(20) {
			var targets []trust.Target
			var holds []*trust.Hold
			for i := range uint32(14) {
				f.libels++
				targets = append(targets, n.Directory.Slot(round*14+i).Target())
				holds = append(holds, f.holdOn(trust.Ticket(i), thief, targets[i].Ref()))
			}
			f.showHolds(f.machines[0], 500*time.Millisecond, holds...)
			f.extendAtRest(func() { f.commit(n.Approved(trust.NewRevocation(targets))) })
			f.mustKnow(f.machines[0], 0, f.newest().height)
		}
		f.require(len(f.machines[0].tunnel.libels) > 0, "the script: no denial arrived")
	})
}

// An honest signer spends its budget in each of many epochs, and an outsider keeps its holds.
func TestVR2NoReplayEndsAnHonestHold(t *testing.T) {
	open := []string{"at the head", "at the head, later", "on machines that are behind, later"}
	variants(t, mostlyOff, open, func(f *fleet, open string) {
		n, m, out := f.network, f.machines[0], f.machines[2]
		var kept []*trust.Hold
		behind := strings.HasPrefix(open, "on machines that are behind")
		if behind {
			f.island(f.machines...)
		}
		f.extendAtRest(func() {
			for range 16 {
				var updates []trust.Update
				for _, ticket := range n.State.Summary.Tickets(1).Unspent {
					kept = append(kept, f.holdOn(ticket, 1, n.Directory.Slot(uint32(len(kept))).Target().Ref()))
					updates = append(updates, kept[len(kept)-1].Update(nil))
				}
				f.commit(updates...)
				f.commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
			}
		})
		honest := f.hold(1, out.tunnel.own.Target())
		if !behind {
			f.await("progress", f.recovered)
		}
		if f.sealNothing(); !strings.HasSuffix(open, "later") {
			f.deny(honest, m)
		}
		f.random.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
		for _, h := range kept {
			_ = f.machines[1].agent.Deny(h) // it refuses those whose tickets it knows to be spent, or has yet to hear of
		}
		f.showHolds(m, 3*time.Second, kept...)
		if behind {
			f.denyOnSignersAndCatchUp(honest) // the machines have yet to hear of its ticket
		} else {
			f.deny(honest, m)
		}
		f.within(time.Second, "VR2", func() error {
			if i := slices.IndexFunc(f.machines, func(m *machine) bool { return !m.blocks(out.tunnel.own.Target()) }); i >= 0 {
				return fmt.Errorf("a replay ended an honest hold on %s", describe(f.machines[i]))
			}
			return nil
		})
	})
}

// denyOnSignersAndCatchUp gives a denial only to the signers, and lets the machines reach the head.
func (f *fleet) denyOnSignersAndCatchUp(d trust.Denial) {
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
