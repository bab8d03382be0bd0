package trust_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestA2AThiefsTagsEndWithItsRemoval(t *testing.T) {
	n := tagged()
	accomplice := n.Enrol(0, "oslo", 1)[0]
	cutOff := n.State.Height()
	outcome(t, n, "the thief's own tag", n.Retag(1, accomplice, scanner), nil)
	n.Commit(n.Remove(1, 2, cutOff, true))
	refused(t, n, "a retag after the removal", n.Retag(1, accomplice), trust.ErrNotSigner)
	hasTags(t, n, "after the removal", accomplice)
	outcome(t, n, "any signer takes it off", n.Retag(3, accomplice), nil)
	hasTags(t, n, "after that", accomplice)
}

func TestA2ARemovalEndsOnlyTheTagsThatTheThiefGaveAfterItsCutOff(t *testing.T) {
	n := tagged()
	ms := n.Enrol(0, "oslo", 4)
	earlier, covered, others, approved := ms[0], ms[1], ms[2], ms[3]
	n.Commit(n.Retag(1, earlier, scanner))
	cutOff := n.State.Height()
	n.Commit(n.Retag(1, covered, scanner))
	n.Commit(n.Retag(0, covered, scanner, payroll))
	n.Commit(n.Retag(0, others, scanner), n.Rotate(covered))
	n.Commit(n.ApproveRetags(n.Credential(approved).Retag(trust.TagSet(scanner))))
	var credentials []*trust.Credential
	for _, m := range ms {
		credentials = append(credentials, n.Credential(m))
	}
	n.Commit(n.Recover())
	for _, k := range credentials {
		n.Commit(trust.NewRestoration(n.State.Summary.Recovered(), k))
	}

	n.Commit(n.Remove(1, 2, cutOff, true))
	hasTags(t, n, "tagged before the cut-off", earlier, scanner)
	hasTags(t, n, "tagged by the thief and then by another", covered, payroll)
	hasTags(t, n, "tagged by another signer", others, scanner)
	hasTags(t, n, "tagged by approvers", approved, scanner)

	n.Commit(n.Remove(1, 2, cutOff-1, true))
	hasTags(t, n, "once the cut-off is corrected", earlier)
	n.Commit(n.Remove(0, 2, cutOff, false))
	hasTags(t, n, "once its giver has retired", others, scanner)
}

func TestA2ARemovalKeepsAMachineOnlyOnTheWordOfAGranterOfItsTags(t *testing.T) {
	n := tagged()
	cutOff, server, gun := n.State.Height(), n.NewMachine("oslo"), n.NewMachine("oslo")
	n.Commit(n.AdmitTagged(0, server, payroll))
	n.Commit(n.AdmitTagged(0, gun, scanner))
	n.Commit(n.Retag(0, gun, scanner, payroll))
	outcomes := n.Commit(n.Remove(0, 1, cutOff, true, n.Revouch(1, server), n.Revouch(1, gun))).Entries[0].Outcomes
	expect(t, "another signer's tag", outcomes[0].Refusal.Err(), trust.ErrTagNotGranted)
	expect(t, "that machine at the gate", n.State.Current(n.Credential(server)), trust.ErrVouchCutOff)
	expect(t, "its own tag, and one that the removal ends", n.State.Current(n.Credential(gun)), nil)
	hasTags(t, n, "once kept", gun, scanner)
}

func TestA2NoNumberInATokensRecordHidesATag(t *testing.T) {
	n := tagged()
	for _, tags := range [][]trust.TagID{{payroll}, {scanner, scanner, payroll}, {payroll, 65535}, {65535, payroll}, {2}} {
		batch := &trust.TokenBatch{Tags: tags, Tokens: []trust.TokenTerms{{Key: trust.PublicKey{1}, Uses: 1}}}
		outcome(t, n, "a record with another signer's tag", n.Record(1, batch), trust.ErrTagNotGranted)
	}
}
