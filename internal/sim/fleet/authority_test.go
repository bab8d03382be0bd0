package fleet

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func TestV6ANewerAuthorityAloneEndsNoDenial(t *testing.T) {
	changes := []string{"signer retired", "budget spent", "budget cut", "approver retired", "approver stolen"}
	variants(t, mostlyOff, changes, func(f *fleet, change string) {
		n, m, out, signer, successor := f.network, f.machines[0], f.machines[2], f.signers[3], f.signers[1]
		f.mustTalk("P6", m, out)
		f.island(m, out)
		f.lieTo([]*machine{out}, f.nodes(), onlyAnnounce)
		targets := []trust.Target{out.tunnel.own.Target()}
		d := f.denial(signer.id, targets[0], 1)
		if change == "approver retired" || change == "approver stolen" {
			d = &trust.OldDenial{Kind: trust.DenyApproved, Targets: targets, Approvals: n.Approve(trust.RevokeStatement(n.ID, targets))}
			f.require(slices.ContainsFunc(d.Approvals, func(v trust.Vote) bool { return v.Signer == signer.id }), "the script: another approved it")
		}
		f.deny(d, m)
		f.leapAtRest(func() {
			f.commitRevocation(signer.id, out)
			switch change {
			case "budget spent":
				for slot := range uint32(n.State.Budget(signer.id)) {
					f.commit(n.Revoke(signer.id, f.chronicle.extras[n.Directory.Slot(slot).Identity]))
				}
			case "budget cut":
				f.commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 1 }))
			case "approver stolen":
				f.commitTheft(signer, successor)
			default:
				f.commitRetirement(signer, successor)
			}
		})
		f.showBare(m)
		f.mustRefuse("V6", m, out)
		f.reboot(m)
		f.mustRefuse("V6", m, out)
		if change == "budget spent" || change == "budget cut" { // the end of a run revokes one more
			f.extendAtRest(func() { f.commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{signer.id} })) })
		}
	})
}

func TestG3ADenialThatWasNeverSealedOutlastsItsSignerUntilItIsReleased(t *testing.T) {
	variants(t, mostlyOff, []string{"retired, by the page", "stolen, by the change"}, func(f *fleet, how string) {
		m, denied, signer, successor := f.machines[0], f.machines[2], f.signers[3], f.signers[1]
		f.island(m, denied)
		f.deny(f.denial(signer.id, denied.tunnel.own.Target(), 1), m, denied)
		f.mustRefuse("D1", m, denied)
		var removal trust.Update
		f.leapAtRest(func() {
			if how == "stolen, by the change" {
				removal = f.commitTheft(signer, successor)
			} else {
				f.commitRetirement(signer, successor)
			}
		})
		for _, to := range []*machine{m, denied} {
			if removal.Change != nil {
				f.showBare(to)
				f.deny(denialOf(removal), to)
			} else {
				f.showPages(to, denied.slot())
			}
		}
		f.mustRefuse("G3", m, denied)
		f.reboot(m)
		f.mustRefuse("G3", m, denied)
		release := trust.Release{Signer: signer.id, Before: trust.AllEpochs}
		f.deny(trust.NewReleaseDenial(release, f.network.Approve(release.Statement(f.network.ID))), m, denied)
		f.mustTalk("G3, a release without the coordinator", m, denied)
	})
}

func (f *fleet) commitRelease(of *server) {
	release := &trust.Release{Signer: of.id, Before: trust.AllEpochs}
	f.commit(trust.Update{Kind: trust.KindRelease, Release: release, Approvals: f.network.Approve(release.Statement(f.network.ID))})
}

func denialOf(removal trust.Update) *trust.OldDenial {
	return &trust.OldDenial{Kind: trust.DenyRemoval, Change: removal.Change, Approvals: removal.Approvals}
}

func TestV6TheMachinesThatARemovalKeepsGoOnTalking(t *testing.T) {
	shown := []string{"the authority", "the change and the authority", "the authority and the change", "their pages", "the change and their pages"}
	variants(t, mostlyOff, shown, func(f *fleet, shown string) {
		kept, dropped := f.machines[:3], f.machines[3]
		f.mustTalk("P6", kept[0], kept[1], dropped)
		f.island(f.machines[:4]...)
		f.lieTo([]*machine{dropped}, f.nodes(), onlyAnnounce)
		var removal trust.Update
		f.leapAtRest(func() { removal = f.commitTheft(f.signers[0], f.signers[1], kept...) })
		if shown == "the change and the authority" || shown == "the change and their pages" {
			f.deny(denialOf(removal), kept...)
		}
		if f.showBare(kept...); shown == "the authority and the change" {
			f.deny(denialOf(removal), kept...)
		}
		if shown == "their pages" || shown == "the change and their pages" {
			for _, m := range kept[:2] {
				f.showPages(m, kept[0].slot(), kept[1].slot(), kept[2].slot(), dropped.slot())
			}
		}
		f.run(2 * journalTime)
		for range 2 {
			if f.mustTalk("V6", kept...); shown != "the authority" {
				f.mustRefuse("V6", kept[0], dropped)
			}
			f.reboot(kept...)
		}
	})
}

// A page that shows a new vouch is no ground for taking back a key that an earlier page had ended.
func TestV6ARemovalBringsNoOldKeyBack(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		m, peer := f.machines[0], f.machines[2]
		old := *peer.tunnel.own
		f.island(m)
		f.mustRotate(peer)
		f.leapAtRest(nothing)
		f.showPages(m, old.Slot)
		f.leapAtRest(func() { f.commitTheft(f.signers[0], f.signers[1], f.machines...) })
		f.showPages(m, old.Slot)
		f.haunt(m, old, f.chronicle.states[0])
		f.require(!f.RunUntil(talkTime, func() bool { return m.passes(old.Slot) }), "V2: %s lets an old key back in", m.Name)
	})
}

// Its newest page has a vouch that it cannot know, so only an earlier entry shows which key is its own.
func TestV6AKeptMachineStillTakesUpARotationFromBeforeTheRemoval(t *testing.T) {
	direct(t, mostlyOff, func(f *fleet) {
		peer, unaware := f.machines[0], f.machines[4]
		notEvenAReceipt := func(message wire.Message) bool {
			_, receipt := message.(*wire.Proof)
			return receipt || onlyAnnounce(message)
		}
		deaf, before := f.lieTo([]*machine{unaware}, f.nodes(), notEvenAReceipt), f.newest().height
		f.rotateOn(unaware)
		f.require(f.RunUntil(deadline, func() bool { return peer.tunnel.whole > before }), "the script: no rotation")
		f.island(unaware)
		f.island(peer)
		f.leapAtRest(func() { f.commitTheft(f.signers[0], f.signers[1], f.machines...) })
		f.showPages(unaware, unaware.slot())
		f.require(unaware.tunnel.own.Generation == 0, "the script: %s knows of its rotation", unaware.Name)
		deaf()
		f.Heal()
		f.island(peer, unaware)
		f.mustTalk("V6", peer, unaware)
	})
}
