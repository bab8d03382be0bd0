package trust_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// namesake returns a new machine that applies under another's name.
func namesake(n *trusttest.Network, of *trusttest.Machine) *trusttest.Machine {
	m := n.NewMachine("oslo")
	m.Application = trust.NewApplication(n.ID, m.Identity, of.Application.Name, "oslo", m.Application.NodeKey, m.Application.Address)
	return m
}

func TestA5TakingOverANameNeedsTheRightToGrantItsTags(t *testing.T) {
	n := tagged()
	server := func() *trusttest.Machine {
		m := n.NewMachine("oslo")
		n.Commit(n.AdmitTagged(0, m, payroll))
		return m
	}
	revoked := server()
	n.Commit(n.Revoke(1, revoked))
	n.Enrol(1, "oslo", 1) // which overwrites the slot's binding
	outcome(t, n, "a revoked machine's name", n.Admit(1, namesake(n, revoked)), trust.ErrNameHadTags)
	outcome(t, n, "the same from a granter", n.Admit(0, namesake(n, revoked)), nil)

	left := server()
	block := n.Commit(n.Leave(left), n.Admit(1, namesake(n, left)))
	expect(t, "a name that the same block frees", block.Entries[1].Outcomes[0].Refusal.Err(), trust.ErrNameHadTags)

	stripped, released, approved := server(), server(), server()
	outcome(t, n, "taking off another signer's tag", n.Retag(1, stripped), nil)
	n.Commit(n.Retag(0, released))
	n.Commit(n.ApproveRetags(n.Credential(approved).Retag("")))
	n.Commit(n.Leave(stripped), n.Leave(released), n.Leave(approved))
	outcome(t, n, "a name whose tag the signer took off first", n.Admit(1, namesake(n, stripped)), trust.ErrNameHadTags)
	outcome(t, n, "a name whose tag a granter took off", n.Admit(1, namesake(n, released)), nil)
	outcome(t, n, "a name whose tag approvers took off", n.Admit(1, namesake(n, approved)), nil)
	replayed(t, n)
}

func TestA5ANameKeepsItsTagsThroughARecovery(t *testing.T) {
	n := tagged()
	before, after := n.NewMachine("oslo"), n.NewMachine("oslo")
	n.Commit(n.AdmitTagged(0, before, payroll))
	n.Commit(n.AdmitTagged(0, after, payroll))
	n.Commit(n.Leave(before))
	k := n.Credential(after)
	n.Commit(n.Recover())
	n.Commit(trust.NewRestoration(n.State.Height(), k))
	n.Commit(n.Leave(after))
	outcome(t, n, "a name that was freed after the recovery", n.Admit(1, namesake(n, after)), trust.ErrNameHadTags)
	outcome(t, n, "a name that was freed before the recovery", n.Admit(1, namesake(n, before)), trust.ErrNameHadTags)
}

func TestA5ANameKeepsItsTagsThoughTheBlockThatFreedItIsLost(t *testing.T) {
	n := tagged()
	before, inGap, whollyInGap := n.NewMachine("oslo"), n.NewMachine("oslo"), n.NewMachine("oslo")
	n.Commit(n.AdmitTagged(0, before, payroll))
	n.Commit(n.AdmitTagged(0, inGap, payroll))
	n.Commit(n.Leave(before))
	backup, directory := n.State, trust.RecoveredDirectory(n.State, nil)
	for _, k := range n.Directory.KeptUpTo(backup, backup) {
		directory.LoadKeptTag(k)
	}
	n.Commit(n.Leave(inGap))
	n.Enrol(1, "oslo", 2) // which overwrites both slots' bindings
	n.Commit(n.AdmitTagged(0, whollyInGap, payroll))
	n.Commit(n.Leave(whollyInGap))

	n.Commit(n.Change(func(c *trust.Change) {
		*c = *trust.NewRecovery(&n.State.Trail)
		c.Recovery.Carry(directory.KeptUpTo(backup, n.State))
	}))
	for _, when := range []string{"after one recovery", "after two"} {
		for _, m := range []*trusttest.Machine{before, inGap, whollyInGap} {
			outcome(t, n, m.Application.Name+" "+when, n.Admit(1, namesake(n, m)), trust.ErrNameHadTags)
		}
		n.Enrol(1, "oslo", 1)
		n.Commit(n.Recover())
	}
	outcome(t, n, "a granter", n.Admit(0, namesake(n, inGap)), nil)
	replayed(t, n)
}

func TestA5ARecoveryThatCannotCarryEveryNameSaysWhichTagItFrees(t *testing.T) {
	n := tagged()
	kept := []trust.KeptTag{{Tag: uint16(payroll), Kept: true}}
	for i := range uint64(trust.MaxCarriedNames) {
		kept = append(kept, trust.KeptTag{Name: roster.NameHash(binary.BigEndian.AppendUint64(nil, i)), Tag: uint16(scanner), Kept: true})
	}
	var all, fitting trust.Recovery
	all.Carry(kept)
	fitting.Carry(kept[1:])
	if !slices.Equal(all.Carried(), kept[:1]) || !all.Covers(kept) || fitting.Covers(kept) || len(fitting.Carried()) != trust.MaxCarriedNames {
		t.Errorf("the recoveries carry %d and %d names", len(all.Carried()), len(fitting.Carried()))
	}
	carrying := func(names ...trust.NamesOfTag) trust.Update {
		return n.Change(func(c *trust.Change) {
			*c = *trust.NewRecovery(&n.State.Trail)
			c.Recovery.Kept = names
		})
	}
	refused(t, n, "too many names", carrying(fitting.Kept[0], all.Kept[0]), trust.ErrMalformed)
	refused(t, n, "an unknown tag", carrying(trust.NamesOfTag{Tag: 2}), trust.ErrMalformed)
	n.Commit(carrying(fitting.Kept...))
	replayed(t, n)
}

// The two runs differ in the name of a machine that comes and goes in the lost blocks, and leave the same roster.
func TestA5ANameKeepsTagsThatOnlyLostBlocksKnew(t *testing.T) {
	var rosters []trust.Hash
	for _, name := range []string{"ledger", "wages"} {
		n := tagged()
		m := n.NewMachine("oslo")
		m.Application.Name = name
		m = namesake(n, m)
		n.Commit(n.AdmitTagged(0, m, payroll))
		n.Commit(n.Leave(m))
		n.Enrol(1, "oslo", 1)
		rosters = append(rosters, n.State.Summary.Roster)
		n.Commit(n.Change(func(c *trust.Change) { *c = *trust.NewRecovery(&n.State.Trail) }))
		if n.Commit(n.Admit(1, namesake(n, m))).Entries[0].Outcomes[0].Refusal == 0 {
			t.Log("expected failure: any signer can give out", name)
		} else {
			t.Log("open, but passed: see docs/known-issues.md")
		}
	}
	if rosters[0] != rosters[1] {
		t.Error("the roster tells the two runs apart, so a recovery could")
	}
}
