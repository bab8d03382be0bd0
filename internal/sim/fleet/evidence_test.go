package fleet

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

func nothing() {}

func TestV1AHeadWithoutPagesIsNotReportedAndPartsNoPair(t *testing.T) {
	variants(t, mostlyOff, []string{"from an outsider", "from the servers"}, func(f *fleet, from string) {
		all, whole := f.machines, f.newest().height
		f.mustTalk("P6", all[:3]...)
		if from == "from an outsider" {
			f.island(all...)
		} else {
			f.lieTo(all, f.serverNodes(), noPages)
		}
		f.leapAtRest(func() { f.commit(f.network.Change(func(*trust.Change) {})) })
		if from == "from an outsider" {
			for _, m := range all {
				f.show(m, f.network.State)
			}
		}
		dropped := f.RunUntil(5*time.Second, func() bool { return !all[0].passes(all[1].slot()) || !all[2].passes(all[0].slot()) })
		f.require(!dropped, "V2: a missing page ended a live peer")
		for range 2 {
			f.mustTalk("V2", all...)
			for _, m := range all {
				s := m.agent.Status()
				f.require(s.Head.Height == whole && s.Epoch == 1, "V1: %s reports height %d and epoch %d", m.Name, s.Head.Height, s.Epoch)
			}
			f.island(all...)
			f.reboot(all...)
		}
	})
}

func TestV2AMachineThatIsCutOffInMidFillKeepsItsDepot(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		ahead, behind := f.machines[0], f.machines[1:]
		f.island(behind...)
		f.lieTo(f.machines, f.serverNodes(), noWholeHead)
		f.leapAtRest(nothing)
		f.mustKnow(ahead, ahead.slot(), f.newest().height)
		f.Heal()
		f.island(f.machines...)
		f.mustTalk("V2", f.machines...)
		f.reboot(ahead)
		f.mustTalk("V2", append(slices.Clone(behind), ahead)...)
	})
}

func TestV2WhomAPageShutsOutStaysOutAfterARestart(t *testing.T) {
	variants(t, mostlyOff, []string{"sound disk", "full disk"}, func(f *fleet, disk string) {
		m, peer, out := f.machines[0], f.machines[1], f.machines[2]
		f.mustTalk("P6", m, out)
		f.island(out)
		if f.lieTo(f.machines, f.serverNodes(), noWholeHead); disk == "full disk" {
			f.fill(m)
		}
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.mustKnow(m, out.slot(), f.newest().height)
		f.run(2 * journalTime)
		f.lieTo([]*machine{out}, f.nodes(), onlyAnnounce) // so it keeps its keys
		f.Heal()
		f.island(m, out)
		f.reboot(m)
		f.mustRefuse("V2", m, out)
		f.Heal()
		f.island(m, peer)
		f.mustTalk("V2", m, peer)
	})
}

func TestV2AHeadThatAFullDiskStoredShutsOutOnlyWhomItDid(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, unchanged, rotated, out := f.machines[0], f.machines[1], f.machines[2], f.machines[3]
		f.fill(m)
		f.island(unchanged, out)
		f.mustRotate(rotated)
		f.island(rotated) // so its head is between the two of m
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.mustKnow(m, 0, f.newest().height)
		f.run(5 * time.Second)
		f.require(m.tunnel.whole == m.reported, "J2: %s has not stored its head", describe(m))
		f.lieTo([]*machine{out}, f.nodes(), onlyAnnounce)
		f.reboot(m)
		for _, peer := range []*machine{out, unchanged, rotated} {
			f.Heal()
			if f.island(m, peer); peer == out {
				f.mustRefuse("V2", m, out)
			} else {
				f.mustTalk("V2", m, peer)
			}
		}
	})
}

func TestV3TheLivePeersPagesAreAskedForAtOnce(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, peer, out := f.machines[2], f.machines[1], f.machines[5]
		f.mustTalk("P6", m, peer, out)
		f.island(out)
		f.lieTo(f.machines, f.nodes(), noWholeHead)
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.require(f.RunUntil(deadline, func() bool { return m.agent.Head().Height() == f.newest().height }), "the script: no head came")
		f.run(poll) // ten round trips
		f.require(!m.passes(out.slot()) && m.passes(peer.slot()), "V3: %s has the peers %v", m.Name, m.tunnel.peers)
	})
}

func TestV3ANewContactWaitsForAPageThatIsOnItsWay(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, out := f.machines[0], f.machines[4]
		f.island(out)
		f.lieTo(f.machines, f.nodes(), noWholeHead)
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.mustKnow(m, m.slot(), f.newest().height)
		f.run(5 * time.Second)
		f.require(m.tunnel.known.at(out.slot()) < f.newest().height, "the script: %s has the page already", m.Name)
		f.Network.Delay = 150 * time.Millisecond
		f.haunt(m, *out.tunnel.own, f.chronicle.states[0])
		f.require(!f.RunUntil(talkTime, func() bool { return m.passes(out.slot()) }), "V3: %s did not wait for the page", m.Name)
		f.mustKnow(m, out.slot(), f.newest().height)
		f.Network = calm
	})
}

func TestV3ACallInDatagramsWaitsForAPageThatIsOnItsWay(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, out := f.machines[0], f.machines[4]
		f.island(out)
		f.lieTo(f.machines, f.nodes(), noWholeHead)
		f.leapAtRest(func() { f.commitRevocation(0, out) })
		f.mustKnow(m, m.slot(), f.newest().height)
		f.run(5 * time.Second)
		f.require(m.tunnel.known.at(out.slot()) < f.newest().height, "the script: %s has the page already", m.Name)
		f.Heal()
		f.Partition([]*sim.Node{out.Node}, slices.DeleteFunc(f.nodes(), func(n *sim.Node) bool { return n == m.Node || n == out.Node }))
		f.Network.Delay = 150 * time.Millisecond
		f.send(out, m)
		f.require(!f.RunUntil(talkTime, func() bool { return m.passes(out.slot()) }), "V3: %s did not wait for the page", m.Name)
		f.mustKnow(m, out.slot(), f.newest().height)
		f.Network = calm
	})
}

func TestV3ANewContactWaitsOneSecondHoweverManyHeadsItIsShown(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		a, b := f.machines[0], f.machines[1]
		f.island(a, b)
		f.leapAtRest(nothing)
		f.showBare(a, b)
		f.extend(func() {
			for i := range 20 {
				head := f.commitRotations()
				f.After(time.Duration(i)*300*time.Millisecond, func() {
					f.show(a, head)
					f.show(b, head)
				})
			}
		})
		f.send(a, b)
		talked := f.RunUntil(time.Second+poll, func() bool { return a.passes(b.slot()) && b.passes(a.slot()) })
		f.require(talked, "V3: %s and %s wait for over a second", describe(a), describe(b))
		f.run(6 * time.Second)
	})
}

// passerBy admits and revokes a machine that never runs, and returns the one head that proves it.
func (f *fleet) passerBy() (trust.Credential, *trust.State) {
	n := f.network
	m := n.NewMachine("north")
	f.legitimate = append(f.legitimate, m.Identity.Public())
	head, credential := f.commit(n.Admit(1, m)), *n.Credential(m)
	f.shown = append(f.shown, credential)
	f.commit(n.Revoke(1, m))
	return credential, head
}

func TestV4AnOldProofBringsNoRevokedMachineBack(t *testing.T) {
	knows := []string{"a whole head", "a whole head on a full disk", "a page", "a page on a full disk", "its own admission"}
	variants(t, mostlyOff, knows, func(f *fleet, knows string) {
		var (
			ghost trust.Credential
			proof *trust.State
		)
		m := f.machines[5]
		if knows == "a page" || knows == "a page on a full disk" {
			f.lieTo([]*machine{m}, f.nodes(), noWholeHead)
		}
		if knows == "a whole head on a full disk" || knows == "a page on a full disk" {
			f.fill(m)
		}
		f.leapAtRest(func() { ghost, proof = f.passerBy() })
		if knows == "its own admission" {
			ghost, proof = *f.machines[2].tunnel.own, f.chronicle.states[0]
			f.leapAtRest(func() {
				f.commitRevocation(0, f.machines[2])
				// This one takes the freed slot, whose page the newcomer would otherwise have.
				extra := f.network.NewMachine("north")
				f.chronicle.extras[extra.Identity.Public()] = extra
				f.commit(f.network.Admit(0, extra))
			})
			m = f.mustJoin(func(m *machine) { f.lieTo([]*machine{m}, f.nodes(), noWholeHead) })
			f.require(m.tunnel.own.Slot != ghost.Slot, "the script: %s has the revoked machine's slot", describe(m))
		} else if f.run(5 * time.Second); m.tunnel.whole < f.newest().height {
			f.showPages(m, ghost.Slot)
		}
		f.run(2 * journalTime)
		f.island(m)
		for range 2 {
			f.haunt(m, ghost, proof)
			f.require(!f.RunUntil(4*time.Second, func() bool { return m.passes(ghost.Slot) }), "V4: %s lets a revoked machine back in", describe(m))
			f.reboot(m)
			f.run(3 * time.Second)
		}
	})
}

// rotateAboveTheHeads leaves two machines on an island, with a checkpoint of which nobody has the whole roster but the servers.
func (f *fleet) rotateAboveTheHeads(both bool) (a, b *machine) {
	a, b = f.machines[2], f.machines[4]
	f.lieTo(f.machines, f.nodes(), noWholeHead)
	f.island(b)
	f.leapAtRest(nothing)
	if f.mustRotate(a); both {
		f.Heal()
		f.island(a)
		f.mustRotate(b)
	}
	f.run(2 * journalTime)
	f.require(a.tunnel.whole < leapBlocks && b.tunnel.whole < leapBlocks, "the script: a head is whole")
	f.Heal()
	f.island(a, b)
	f.reboot(a, b)
	return a, b
}

func TestV5TwoMachinesThatRotatedAboveTheirHeadsNeedNoThird(t *testing.T) {
	variants(t, mostlyOff, []string{"one rotated", "both rotated"}, func(f *fleet, which string) {
		a, b := f.rotateAboveTheHeads(which == "both rotated")
		if f.oneIn(2) {
			a, b = b, a
		}
		if f.mustTalk("V5", a, b); which == "one rotated" { // the next test has what follows if the servers go before the rosters are whole
			f.repairAll()
			f.await("P2", f.recovered)
		}
	})
}

// A machine judges all its peers by one head. The rotated machine needs the new one, at which nobody has the page of the other.
func TestP6AMachineTalksToARotatedPeerAndToOneWhosePageNobodyHas(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		rotated, behind := f.rotateAboveTheHeads(false)
		third := f.machines[3]
		f.Heal()
		f.island(rotated, behind, third)
		f.reboot(third)
		f.mustTalk("P6", third, behind)
		talks := false
		for end := f.Elapsed() + deadline; !talks && f.Elapsed() < end; f.run(poll) {
			talks = f.send(third, behind) && f.send(third, rotated)
		}
		if !talks {
			simtest.ExpectedFailure(t)("%s talks to only one of %s and %s", third.Name, rotated.Name, behind.Name)
		}
		f.repairAll()
		f.await("P2", f.recovered)
	})
}

func TestV5AMachineThatMissedItsOwnRotationIsHandedTheProof(t *testing.T) {
	variants(t, mostlyOff, []string{"page", "page on a full disk", "whole head", "whole head on a full disk"}, func(f *fleet, knows string) {
		m, unaware := f.machines[0], f.machines[4]
		if knows == "page on a full disk" || knows == "whole head on a full disk" {
			f.fill(m)
		}
		if knows == "page" || knows == "page on a full disk" {
			f.lieTo([]*machine{m}, f.nodes(), noWholeHead)
		}
		f.mustTalk("P6", m, unaware)
		deaf, before := f.lieTo([]*machine{unaware}, f.nodes(), onlyAnnounce), f.newest().height
		f.rotateOn(unaware)
		f.require(f.RunUntil(deadline, func() bool { return f.newest().height > before && f.mayLeap() }), "the script: no rotation")
		f.island(unaware)
		f.leapAtRest(nothing)
		f.run(3 * time.Second)
		f.showPages(m, unaware.slot())
		f.run(2 * journalTime)
		deaf()
		f.Heal()
		f.island(m, unaware)
		f.lieTo(f.machines, f.nodes(), noWholeHead)
		f.reboot(m, unaware)
		f.require(unaware.tunnel.own.Generation == 0, "the script: %s knows of its rotation", unaware.Name)
		if f.oneIn(2) {
			m, unaware = unaware, m
		}
		f.mustTalk("V5", m, unaware)
	})
}

func TestV5ANewcomerTalksBeforeItsRosterIsWhole(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		stale, current := f.machines[1], f.machines[2]
		f.island(stale)
		f.leapAtRest(nothing)
		m := f.mustJoin(func(m *machine) { f.lieTo([]*machine{m, stale}, f.nodes(), noWholeHead) })
		f.mustTalk("V5", m, current)
		f.send(m, stale) // for which it gets the page
		f.mustKnow(m, stale.slot(), m.tunnel.own.Admitted)
		f.run(2 * journalTime)
		f.Heal()
		f.island(m, stale)
		f.reboot(m)
		f.mustTalk("V5", m, stale)
		f.require(m.tunnel.whole == 0 && stale.tunnel.whole < leapBlocks, "the script: a head is whole")
	})
}

// Anyone can show a machine any number of true heads, and each is a record.
func TestV2EvidenceWithoutEndLeavesAFullDiskRoomForWhoIsOut(t *testing.T) {
	variants(t, mostlyOff, []string{"in a burst", "one by one"}, func(f *fleet, pace string) {
		m, peer, revoked, denied := f.machines[0], f.machines[1], f.machines[2], f.machines[3]
		f.mustTalk("P6", f.machines...)
		f.island(m)
		f.fill(m)
		f.lieTo([]*machine{revoked, denied}, f.nodes(), onlyAnnounce)
		var heads []*trust.State
		f.leapAtRest(nothing)
		f.extendAtRest(func() {
			for range 60 {
				heads = append(heads, f.commitRotations())
			}
			f.commitRevocation(0, revoked)
		})
		const renewal = wave.Round + poll // the longest pause between two
		for _, head := range heads {
			f.show(m, head, f.castSlots()...)
			if pace == "one by one" {
				f.mustKnow(m, m.slot(), head.Height())
				f.run(renewal)
			}
		}
		f.run(renewal)
		f.showPages(m, revoked.slot())
		f.deny(f.hold(1, denied.tunnel.own.Target()), m)
		f.run(2 * journalTime)
		f.Heal()
		f.island(m, revoked, denied)
		f.reboot(m)
		f.mustRefuse("V2", m, revoked)
		f.mustRefuse("J2", m, denied)
		f.Heal()
		f.island(m, peer)
		f.mustTalk("V2", m, peer)
	})
}

// The machines' whole heads are the servers' own, so only their evidence shows that the log goes on.
func TestV1EvidenceKeepsRestoredServersFromSealingARival(t *testing.T) {
	variants(t, mostlyOut, []string{"pages", "no pages"}, func(f *fleet, has string) {
		f.await("progress", f.recovered)
		f.backUp()
		f.lieTo(f.machines, f.nodes(), map[string]lie{"pages": noWholeHead, "no pages": noPages}[has])
		f.leapAtRest(nothing)
		f.run(5 * time.Second)
		f.reboot(f.machines...)
		keeper := f.signers[0]
		keeper.PowerOff()
		f.repairs = append(f.repairs, &repair{keeper.Restart})
		for _, s := range slices.Concat(f.replicas, f.signers[1:]) {
			s.backups = s.backups[1:]
			f.restore(s)
			f.After(f.upTo(time.Second), s.Restart)
		}
		for range 30 {
			f.rotate()
			f.query()
			f.run(time.Second)
		}
	})
}
