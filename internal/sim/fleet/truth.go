package fleet

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// A truth is the judge's own reading of the log up to one block.
type truth struct {
	height    uint64
	authority *trust.Authority
	signers   []trust.SignerID
	slots     map[uint32]occupant
	updates   map[trust.Hash]uint64 // the height of each
	// absent counts the machines that never run, which slots leaves out.
	absent int
	// revoked has the last admission of each machine that runs, and that has been revoked.
	revoked map[trust.PublicKey]trust.Target
	purses  map[trust.SignerID]purse
}

type occupant struct {
	identity   trust.PublicKey
	key        trust.NodeKey
	generation uint32
	voucher    trust.SignerID
	vouched    uint64
	admitted   uint64
	suspended  bool
	// issuer is that of its token, if another signer admitted it and none has vouched for it since.
	issuer trust.Backers
}

func (o occupant) cutOffIn(a *trust.Authority) bool {
	for i, id := range append([]trust.SignerID{o.voucher}, o.issuer.IDs()...) {
		if h := a.Signers[id].HandOver; h != nil && (i == 0 || h.Stolen) && o.vouched > h.CutOff.Height {
			return true
		}
	}
	return false
}

// knowHistory takes the log from before the run.
func (f *fleet) knowHistory(members []*trusttest.Machine) {
	genesis := &f.network.Genesis.Summary.Authority
	f.truths[f.network.ID] = &truth{
		authority: genesis, signers: genesis.ActiveIDs(), slots: map[uint32]occupant{}, updates: map[trust.Hash]uint64{},
		purses: map[trust.SignerID]purse{}, revoked: map[trust.PublicKey]trust.Target{},
	}
	f.truths[f.network.ID].grantTickets()
	f.notary.sealed = []trust.Hash{f.network.ID}
	for _, m := range members {
		f.legitimate = append(f.legitimate, m.Identity.Public())
	}
	for i := range f.network.Blocks {
		block := &f.network.Blocks[i].Block
		f.notary.blocks[block.Header.Hash()] = block
		f.notary.sealed = append(f.notary.sealed, block.Header.Hash())
	}
}

func (f *fleet) newest() *truth { return f.truthAt(uint64(len(f.notary.sealed) - 1)) }

func (f *fleet) truthAt(height uint64) *truth {
	hash := f.notary.sealed[height]
	if known := f.truths[hash]; known != nil {
		return known
	}
	t := *f.truthAt(height - 1)
	t.height, t.slots, t.updates = height, maps.Clone(t.slots), maps.Clone(t.updates)
	for _, entry := range trusttest.Must(f.notary.blocks[hash].Entries()) {
		u := &entry.Update
		if _, again := t.updates[u.Hash()]; again {
			f.fail("P2: an update was sealed again at height %d", height)
		}
		t.updates[u.Hash()] = height
		f.result.Counts["update: "+u.Kind.String()]++
		if u.Kind == trust.KindChange {
			t.authority, t.signers = &u.Change.Authority, u.Change.Authority.ActiveIDs()
		}
		f.countTickets(&t, u)
		for item, outcome := range entry.Outcomes {
			if outcome.Refusal == 0 {
				f.apply(&t, u, item, outcome.Slot)
			}
		}
	}
	f.truths[hash] = &t
	return &t
}

func (f *fleet) apply(t *truth, u *trust.Update, item int, slot uint32) {
	switch u.Kind {
	case trust.KindAdmit:
		a := u.Admissions[item]
		if f.chronicle.extras[a.Identity] != nil {
			t.absent++
			return
		}
		if _, taken := t.slots[slot]; taken || !slices.Contains(f.legitimate, a.Identity) {
			f.fail("P1: %s was admitted to slot %d, unasked or over another machine", a.Name, slot)
		}
		f.checkBackers(u.Signer, &a)
		t.slots[slot] = occupant{a.Identity, a.NodeKey, 0, u.Signer, t.height, t.height, false, a.Backers}
	case trust.KindRotate:
		o, present := t.slots[u.Machine.Slot]
		if !present && f.chronicle.extras[u.Machine.Identity] != nil {
			return
		}
		if o.identity != u.Machine.Identity || u.Claim.Generation != o.generation+1 {
			f.fail("P2: the rotation of slot %d at height %d is out of order", u.Machine.Slot, t.height)
		}
		o.key, o.generation = u.Claim.NodeKey, u.Claim.Generation
		t.slots[u.Machine.Slot] = o
	case trust.KindHold:
		t.shutOut(u.Hold.Machine.Slot, u.Hold.Suspend)
	case trust.KindOrder:
		t.shutOut(u.Revocation.Machines[item].Slot, u.Revocation.Suspend)
	case trust.KindHeal:
		if item < len(u.Heal.Ends) && u.Heal.Ends[item].Untag == "" {
			f.checkHealed(t, u.Heal.Ends[item].Machine.Slot)
			t.shutOut(u.Heal.Ends[item].Machine.Slot, u.Heal.Ends[item].Standing.Suspended())
		}
	case trust.KindResume, trust.KindResumption:
		t.setSuspended(u.Resumption.Machines[item].Slot, false)
	case trust.KindReinstate:
		returning := u.Reinstatement.Machines[item]
		_, in := t.find(returning.Identity)
		if _, taken := t.slots[slot]; in || taken || t.revoked[returning.Identity].Admitted != returning.Ended {
			f.fail("VR1: %s is reinstated in slot %d, though it was not the last to be revoked, or the slot is taken", returning.Name, slot)
		}
		t.slots[slot] = occupant{identity: returning.Identity, voucher: returning.Voucher, vouched: t.height, admitted: t.height} // it has no key until it rotates
	case trust.KindLeave:
		delete(t.slots, u.Machine.Slot)
	case trust.KindRevouch:
		t.revouch(u.Revouches[item].Machine.Slot, u.Signer)
	case trust.KindChange:
		t.revouch(u.Change.Revouches[item].Machine.Slot, u.Change.Revouches[item].Voucher)
	default:
	}
}

// checkHealed lets signers vote a machine out only if somebody has asked for that, or for the removal of a signer on which it rests.
func (f *fleet) checkHealed(t *truth, slot uint32) {
	o := t.slots[slot]
	removed := func(id trust.SignerID) bool { return f.signers[id].removed }
	for _, m := range f.machines {
		if m.Key == o.identity && !m.doomed && !removed(o.voucher) && !slices.ContainsFunc(o.issuer.IDs(), removed) {
			f.fail("P6: at height %d a heal shuts out %s, unasked", t.height, m.Name)
		}
	}
}

// checkBackers holds an admission to the signer whose token the machine was really given.
func (f *fleet) checkBackers(voucher trust.SignerID, a *trust.Admission) {
	for _, m := range f.machines {
		if m.Key != a.Identity || m.issuer == nil || m.issuer.id == voucher {
			continue
		}
		f.result.Counts["join at another signer"]++
		if !slices.Equal(a.Backers.IDs(), []trust.SignerID{m.issuer.id}) {
			f.fail("A7: %s joined on a token of %s, and has the backers %v", a.Name, m.issuer.Name, a.Backers.IDs())
		}
	}
}

func (t *truth) shutOut(slot uint32, suspends bool) {
	switch _, runs := t.slots[slot]; {
	case suspends:
		t.setSuspended(slot, true)
	case runs:
		t.revoked = maps.Clone(t.revoked)
		t.revoked[t.slots[slot].identity] = t.target(slot)
		delete(t.slots, slot)
	default:
		t.absent--
	}
}

func (t *truth) target(slot uint32) trust.Target {
	return trust.Target{Identity: t.slots[slot].identity, Slot: slot, Admitted: t.slots[slot].admitted}
}

func (t *truth) setSuspended(slot uint32, suspended bool) {
	if o, present := t.slots[slot]; present {
		o.suspended = suspended
		t.slots[slot] = o
	}
}

func (t *truth) revouch(slot uint32, voucher trust.SignerID) {
	if o, present := t.slots[slot]; present {
		o.voucher, o.vouched, o.issuer = voucher, t.height, 0
		t.slots[slot] = o
	}
}

// find returns the slot of an identity, if it is in the roster.
func (t *truth) find(identity trust.PublicKey) (uint32, bool) {
	for slot, o := range t.slots {
		if o.identity == identity {
			return slot, true
		}
	}
	return 0, false
}

// trusts reports whether a node key may exchange traffic from a slot.
func (t *truth) trusts(slot uint32, key trust.NodeKey) bool {
	o, occupied := t.slots[slot]
	return occupied && !o.suspended && o.key == key && key != trust.NodeKey{} && !o.cutOffIn(t.authority)
}
