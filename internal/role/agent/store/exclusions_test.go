package store_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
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

func TestARevocationIsOwedIfNewcomersHaveOutgrownTheReserve(t *testing.T) {
	f := newFullDisk(t, 2)
	f.leave(f.admit(0, 4200))
	f.commit(f.net.Revoke(0, f.machines[0]))
	f.keep(f.applied)
	if owed := f.start(f.disk.Clone()).journal.Owed(); owed != (store.Owed{Height: f.net.State.Height()}) {
		t.Fatalf("at height %d it owes %+v", f.net.State.Height(), owed)
	}
}
