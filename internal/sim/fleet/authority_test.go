package fleet

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestV6ANewerAuthorityAloneEndsNoDenial(t *testing.T) {
	changes := []string{"signer retired", "budget spent", "budget cut", "approver retired", "approver stolen"}
	variants(t, mostlyOff, changes, func(f *fleet, change string) {
		n, m, out, signer, successor := f.network, f.machines[0], f.machines[2], f.signers[3], f.signers[1]
		f.mustTalk("P6", m, out)
		f.island(m, out)
		f.lieTo([]*machine{out}, f.nodes(), onlyAnnounce)
		var d trust.Denial = f.hold(signer.id, out.tunnel.own.Target())
		if change == "approver retired" || change == "approver stolen" {
			order := f.order(out.tunnel.own.Target())
			f.require(slices.ContainsFunc(order.Approvals, func(v trust.Vote) bool { return v.Signer == signer.id }), "the script: another approved it")
			d = order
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
		if change == "budget spent" || change == "budget cut" { // the first hold has yet to spend its ticket, and the end of a run revokes one more
			f.extendAtRest(func() {
				f.commit(n.Change(func(c *trust.Change) {
					c.Refill, c.Authority.Policy.Budget = []trust.SignerID{signer.id}, max(2, c.Authority.Policy.Budget)
				}))
			})
		}
	})
}

func TestVR2AHoldThatWasNeverSealedOutlastsItsSignerUntilItsTicketIsBurnt(t *testing.T) {
	variants(t, mostlyOff, []string{"retired", "stolen"}, func(f *fleet, how string) {
		m, denied, signer, successor := f.machines[0], f.machines[2], f.signers[3], f.signers[1]
		f.island(m, denied)
		f.deny(f.hold(signer.id, denied.tunnel.own.Target()), m, denied)
		f.mustRefuse("D1", m, denied)
		f.leapAtRest(func() {
			if how == "stolen" {
				f.commitTheft(signer, successor)
			} else {
				f.commitRetirement(signer, successor)
			}
		})
		for _, to := range []*machine{m, denied} {
			f.showPages(to, denied.slot())
		}
		f.mustRefuse("VR2", m, denied)
		f.reboot(m)
		f.mustRefuse("VR2", m, denied)
		f.Heal()
		f.await("progress", f.recovered)
		f.mustRefuse("VR2, at a whole head", m, denied)
		f.extendAtRest(func() { f.commitRelease(signer) })
		f.await("progress", f.recovered)
		f.mustTalk("VR2, after a release", m, denied)
	})
}

func (f *fleet) commitRelease(of *server) { f.commit(f.network.Burn(of.id)) }

func TestV6TheMachinesThatARemovalKeepsGoOnTalking(t *testing.T) {
	shown := []string{"the authority", "the change and the authority", "their pages", "the change and their pages"}
	variants(t, mostlyOff, shown, func(f *fleet, shown string) {
		kept, dropped := f.machines[:3], f.machines[3]
		f.mustTalk("P6", kept[0], kept[1], dropped)
		f.island(f.machines[:4]...)
		f.lieTo([]*machine{dropped}, f.nodes(), onlyAnnounce)
		var removal trust.Denial
		f.leapAtRest(func() { removal = f.commitTheft(f.signers[0], f.signers[1], kept...) })
		if shown == "the change and the authority" || shown == "the change and their pages" {
			f.deny(removal, kept...)
		}
		f.showBare(kept...)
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

func TestA7AMachineThatJoinedAtAnotherSignerFallsOnlyWithAStolenIssuer(t *testing.T) {
	variants(t, mostlyOff, []string{"retired", "stolen", "stolen, and not yet sealed"}, func(f *fleet, how string) {
		issuer, heir, peer := f.signers[1], f.signers[2], f.machines[0]
		heard := f.censor(func(from, _ *sim.Node, message wire.Message) bool { // it seems away, and still votes, as the liar need not
			_, health := message.(*wire.Health)
			return health && from == issuer.Node
		})
		f.run(20 * time.Second)
		m := f.mustJoin(func(*machine) {})
		f.require(m.tunnel.own.Voucher != issuer.id, "the script: the issuer admitted %s", describe(m))
		heard()
		f.mustTalk("A7", peer, m)
		if how == "retired" {
			f.leapAtRest(func() { f.commitRetirement(issuer, heir) })
			f.mustKnow(peer, m.slot(), f.newest().height)
			f.mustTalk("A7", peer, m)
			return
		}
		f.island(peer, m)
		f.lieTo([]*machine{m}, f.nodes(), onlyAnnounce)
		var removal trust.Denial
		if f.leapAtRest(func() { removal = f.commitTheft(issuer, heir) }); how == "stolen" {
			f.showBare(peer)
		} else {
			f.deny(removal, peer)
		}
		f.run(2 * journalTime)
		for range 2 {
			f.mustRefuse("A7", peer, m)
			f.reboot(peer)
		}
	})
}
