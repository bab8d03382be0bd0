package store_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// admit commits machines that the stored head lacks.
func (f *fullDisk) admit(signer trust.SignerID, count int) []*trusttest.Machine {
	added := make([]*trusttest.Machine, count)
	for i := range added {
		added[i] = f.net.NewMachine("south")
	}
	for batch := range slices.Chunk(added, 200) {
		f.commit(f.net.Admit(signer, batch...))
	}
	for _, m := range added {
		f.credentials = append(f.credentials, f.net.Credential(m))
	}
	return added
}

func (f *fullDisk) leave(machines []*trusttest.Machine) {
	for batch := range slices.Chunk(machines, 200) {
		var leaves []trust.Update
		for _, m := range batch {
			leaves = append(leaves, f.net.Leave(m))
		}
		f.commit(leaves...)
	}
}

func TestReserveLetsInALaterHolderOfADepartedNewcomersSlot(t *testing.T) {
	f := newFullDisk(t, 1)
	f.leave(f.admit(0, 1))
	f.keep(f.applied)
	successor := *f.credentials[1]
	successor.Admitted = f.net.State.Height() + 1
	f.credentials = append(f.credentials, &successor)
	f.wantDenied(f.disk, f.stored, 1)
}

func TestReserveCutsOffASignerThatWasAddedAfterTheStoredHead(t *testing.T) {
	const added = 4
	f := newFullDisk(t, 1)
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.admit(added, 1)
	cutOff := f.net.State.Height()
	f.admit(added, 1)
	f.commit(f.net.Remove(added, 0, cutOff, true))
	f.keep(f.applied)
	f.wantDenied(f.disk, f.stored, 2)
}

func TestReserveKeepsACutOffAndWhomItSparesAmongThousandsOfRotations(t *testing.T) {
	const machines = 4200
	f := newFullDisk(t, machines)
	f.commit(f.net.Leave(f.machines[0]))
	for batch := range slices.Chunk(f.machines[1:], 200) {
		var rotations []trust.Update
		for _, m := range batch {
			rotations = append(rotations, f.net.Rotate(m))
		}
		f.commit(rotations...)
	}
	unkept := f.net.Credential(f.machines[2])
	f.credentials[1] = f.net.Credential(f.machines[1])
	f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[1])))
	f.revouched = []trust.Credential{*f.net.Credential(f.machines[1])}
	f.keep(nil)
	excluded := f.start(f.disk).excluded
	if gone, kept := excluded.Denies(&f.stored.Sight, f.credentials[0]), excluded.Denies(&f.stored.Sight, f.credentials[1]); gone == nil || kept != nil || excluded.Denies(&f.stored.Sight, unkept) == nil {
		t.Fatalf("the machine that left: %v; the re-vouched one: %v", gone, kept)
	}
}

func TestDepartedNewcomersDoNotCrowdOthersOutOfTheReserve(t *testing.T) {
	f := newFullDisk(t, 2)
	f.leave(f.admit(0, 4200))
	f.commit(f.net.Revoke(0, f.machines[0]))
	f.keep(f.applied)
	if got := f.denied(f.disk, f.stored); len(got) < 3900 || got[0] != 0 || got[1] != 2 {
		t.Fatalf("denies %d, from %v", len(got), got[:min(2, len(got))])
	}
}
