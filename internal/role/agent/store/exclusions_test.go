package store_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/store"
)

func TestAFullDiskCutsOffASignerThatWasAddedAfterItFilled(t *testing.T) {
	const added = 4
	f := newFullDisk(t, 1)
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.admit(added, 1)
	cutOff := f.net.State.Height()
	f.admit(added, 1)
	f.commit(f.net.Remove(added, 0, cutOff, true))
	f.keep(f.applied)
	f.wantDenied(f.disk, 2)
}

func TestAFullDiskKeepsACutOffAndWhomItSparesAmongThousandsOfRotations(t *testing.T) {
	f := newFullDisk(t, 4200)
	f.commit(f.net.Leave(f.machines[0]))
	for batch := range slices.Chunk(f.machines[1:], 200) {
		var rotations []trust.Update
		for _, m := range batch {
			rotations = append(rotations, f.net.Rotate(m))
		}
		f.commit(rotations...)
	}
	gone, unkept := f.credentials[0], f.net.Credential(f.machines[2])
	f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[1])))
	kept := f.net.Credential(f.machines[1])
	f.credentials, f.revouched = []*trust.Credential{gone, kept, unkept}, []trust.Credential{*kept}
	f.keep(nil)
	f.wantDenied(f.disk, 0, 2)
}

func TestARevocationHoldsThoughNewcomersHaveOutgrownTheReserve(t *testing.T) {
	f := newFullDisk(t, 2)
	f.leave(f.admit(0, 4200))
	f.commit(f.net.Revoke(0, f.machines[0]))
	f.keep(f.applied)
	if owed := f.start(f.disk.Clone()).journal.Owed(); owed != (store.Owed{}) {
		t.Fatalf("it owes %+v", owed)
	}
	f.credentials = append(f.credentials[:3], f.credentials[4201])
	f.wantDenied(f.disk, 0, 2, 3)
}

func TestASummaryKeepsTheAuthorityAndOutlastsALowerOne(t *testing.T) {
	f := newFullDisk(t, 3)
	f.loseReserve()
	f.leave(f.machines[:1])
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Rest = 1 }))
	f.leave(f.machines[1:2])
	for _, head := range []*trust.State{f.net.State, f.heads[0]} {
		f.keepHead(head, nil)
		f.wantDenied(f.disk, 0, 1)
		if c := f.start(f.disk.Clone()); c.chain.Sight().Authority().Hash() != f.net.State.Authority().Hash() || c.journal.Owed() != (store.Owed{}) {
			t.Fatalf("it starts in epoch %d, and owes %+v", c.chain.Sight().Authority().Epoch, c.journal.Owed())
		}
	}
}

func TestSettledDenialsNeverFillTheJournalOfADiskThatStoresNoHead(t *testing.T) {
	f := newFullDisk(t, 12)
	f.loseReserve()
	c := f.start(f.disk)
	for n, m := range f.machines[:10] {
		d := f.massDenial(n, trust.MaxItems)
		if !c.deny(d) {
			t.Fatalf("denial %d has no room", n)
		}
		f.leave([]*trusttest.Machine{m})
		c.journal.End([]trust.Hash{d.ID()}, f.net.State.Height())
		c.chain.Advance(f.net.State, nil)
		c.chain.Save()
		c.world.Run(time.Second)
	}
	f.wantDenied(f.disk, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
}
