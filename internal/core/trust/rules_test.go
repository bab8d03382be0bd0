package trust_test

import (
	"fmt"
	"math"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAnUpdateTakesEffectOnceAndInOrder(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.NewMachine("oslo")
	admit := n.Admit(0, m)
	n.Commit(admit)
	rotation := n.Rotate(m)
	n.Commit(rotation)
	refused(t, n, "rotation again", rotation, trust.ErrWrongGeneration)
	late, leave := n.Rotate(m), n.Leave(m)
	n.Commit(n.Revoke(1, m))
	refused(t, n, "admission again", admit, trust.ErrNumberUsed)
	refused(t, n, "rotation after revocation", late, trust.ErrNoSuchMachine)
	refused(t, n, "leave after revocation", leave, trust.ErrNoSuchMachine)
	outcome(t, n, "new admission of a revoked identity", n.Admit(2, m), trust.ErrIdentityUsed)

	first, rival, second := n.Admit(0, n.NewMachine("oslo")), n.Admit(0, n.NewMachine("oslo")), n.Admit(0, n.NewMachine("oslo"))
	second.Sign(n.ID, 0, first.Position(), n.Signers[0].Signing)
	refused(t, n, "second before first", second, trust.ErrNumberEarly)
	n.Commit(rival)
	refused(t, n, "second after a rival of the first", second, trust.ErrWrongPredecessor)
}

func TestARacingRotationDoesNotDodgeARevocation(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	revoke := n.Revoke(1, m)
	effects := n.Commit(n.Rotate(m), revoke).Effects
	gate(t, n, "the rotated credential", effects[0].New, trust.ErrNoSuchMachine)
}

func TestUpdatesNeedTheirOwnSignatures(t *testing.T) {
	n, other := trusttest.New(1, 4), trusttest.New(2, 4)
	ms := n.Enrol(0, "oslo", 2)
	target := n.Credential(ms[0]).Target()
	sign := func(network trust.Hash, key trust.PrivateKey) trust.Update {
		u := trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{{1}}, Hashed: true}
		u.Sign(network, 1, trust.Position{}, key)
		return u
	}
	unvouched := n.Admit(1, n.NewMachine("oslo"))
	unvouched.Admissions[0].Vouch[0]++
	unproved := n.Admit(1, n.NewMachine("oslo"))
	unproved.Admissions[0].NodeKey[0]++
	for what, u := range map[string]trust.Update{
		"another signer's key":     sign(n.ID, n.Signers[2].Signing),
		"the sealing key":          sign(n.ID, n.Signers[1].Sealing),
		"another network":          sign(other.ID, n.Signers[1].Signing),
		"another machine's leave":  trust.NewLeave(n.ID, ms[1].Identity, target),
		"another machine's rotate": trust.NewRotation(n.ID, ms[1].Identity, target, 1, trust.NodeKey{1}, ms[0].Application.Address),
		"a bad vouch in a batch":   n.Sign(1, unvouched),
		"a swapped key in a batch": n.Sign(1, unproved),
	} {
		refused(t, n, what, u, trust.ErrBadSignature)
	}
}

func TestDirectoryRules(t *testing.T) {
	n := trusttest.New(1, 4)
	first := n.Enrol(0, "oslo", 1)[0]
	apply := func(name string, key trust.NodeKey) *trusttest.Machine {
		m := n.NewMachine("oslo")
		m.Application = trust.NewApplication(n.ID, m.Identity, name, "oslo", key, m.Application.Address)
		return m
	}
	outcome(t, n, "name in another case", n.Admit(0, apply("MACHINE-0", trust.NodeKey{1})), trust.ErrNameTaken)
	outcome(t, n, "name twice in a batch", n.Admit(0, apply("twin", trust.NodeKey{2}), apply("twin", trust.NodeKey{3})), trust.ErrNameTaken)
	outcome(t, n, "node key", n.Admit(0, apply("b", first.Application.NodeKey)), trust.ErrNodeKeyTaken)
	outcome(t, n, "control code", n.Admit(0, apply("a\x1b[2J", trust.NodeKey{4})), trust.ErrBadName)
	k := n.Credential(first)
	refused(t, n, "rotation to another's key", trust.NewRotation(n.ID, first.Identity, k.Target(), 1, trust.NodeKey{2}, k.Address), trust.ErrNodeKeyTaken)

	for token := range byte(3) {
		n.Commit(n.Record(0, trusttest.Batch(trust.PublicKey{token + 1}, 2)))
	}
	withToken := func(token byte, count int) trust.Update {
		u := trust.Update{Kind: trust.KindAdmit}
		for range count {
			a := n.Admit(0, n.NewMachine("oslo")).Admissions[0]
			a.Token, a.TokenUses = trust.PublicKey{token}, 2
			u.Admissions = append(u.Admissions, a)
		}
		return n.Sign(0, u)
	}
	outcome(t, n, "within the count", withToken(1, 2), nil)
	outcome(t, n, "over the count", withToken(1, 1), trust.ErrTokenUsedUp)
	outcome(t, n, "over the count in a batch", withToken(2, 3), trust.ErrTokenUsedUp)
	n.Commit(n.Sign(1, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{{3}}}))
	outcome(t, n, "withdrawn", withToken(3, 1), trust.ErrTokenWithdrawn)
}

func TestAFreedSlotRestsAndIsReused(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules, func(a *trust.Authority) { a.Policy.Rest = 2 })
	gone := n.Enrol(0, "oslo", 2)[0]
	old := n.Credential(gone)
	n.Commit(n.Leave(gone))
	for i, m := range n.Enrol(0, "oslo", 4) {
		if got, want := n.Credential(m).Slot, []uint32{2, 3, 0, 4}[i]; got != want {
			t.Errorf("admission %d got slot %d, want %d", i, got, want)
		}
	}
	gate(t, n, "the slot's former machine", old, trust.ErrNoSuchMachine)
}

func TestOneSignerCannotEmptyTheFleetUnderVersion3(t *testing.T) {
	n := trusttest.New(1, 12, trusttest.ThirdRules)
	ms := n.Enrol(0, "oslo", 60)
	outcome(t, n, "a full budget", n.Revoke(1, ms[:16]...), nil)
	outcome(t, n, "one more", n.Revoke(1, ms[16]), trust.ErrBudgetSpent)
	approved := n.Revoke(1, ms[16:50]...)
	approvals := n.Approve(trust.RevokeStatement(n.ID, approved.Targets))
	approved.Approvals = append(approvals[:3:3], approvals[0])
	outcome(t, n, "three approvals, one given twice", n.Sign(1, approved), trust.ErrTooFewApprovals)
	approved.Approvals = approvals
	outcome(t, n, "four approvals", n.Sign(1, approved), nil)
	approved.Targets = n.Revoke(1, ms[50]).Targets
	refused(t, n, "approvals of other machines", n.Sign(1, approved), trust.ErrBadSignature)
	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	outcome(t, n, "after a refill", n.Revoke(1, ms[50]), nil)
	if got := replayed(t, n); got.Budget(1) != 15 || got.Summary.Machines != 9 {
		t.Errorf("budget %d and %d machines, want 15 and 9", got.Budget(1), got.Summary.Machines)
	}
}

func TestQuorumAndApprovals(t *testing.T) {
	for signers, want := range map[int][3]int{1: {0, 1, 1}, 2: {0, 2, 2}, 3: {0, 2, 2}, 4: {1, 3, 2}, 7: {2, 5, 3}, 12: {3, 8, 4}} {
		a := trusttest.New(1, signers).State.Authority()
		if got := [3]int{a.Tolerance(), a.Quorum(), a.Approvals()}; got != want {
			t.Errorf("%d signers: tolerance, quorum and approvals are %v, want %v", signers, got, want)
		}
	}
}

func TestC18UnworkableAuthorityChangesAreRefused(t *testing.T) {
	n := trusttest.New(1, trust.MaxActiveSigners)
	n.Commit(n.Remove(0, 1, 0, false))
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, n.NewSigner()) }))
	for what, edit := range map[string]func(*trust.Authority){
		"over the cap":                func(a *trust.Authority) { a.Signers = append(a.Signers, n.NewSigner()) },
		"more approvals than signers": func(a *trust.Authority) { a.Policy.Approvals = 65 },
		"one approval":                func(a *trust.Authority) { a.Policy.Approvals = 1 },
		"too much tolerance":          func(a *trust.Authority) { a.Policy.FixedTolerance, a.Policy.Tolerance = true, 22 },
		"a signer left out":           func(a *trust.Authority) { a.Signers = a.Signers[:60] },
		"a swapped key":               func(a *trust.Authority) { a.Signers[3].SealingKey[0]++ },
		"no coordinator":              func(a *trust.Authority) { a.Coordinators = nil },
		"no disablement":              func(a *trust.Authority) { a.Disablements = nil },
		"a removed signer back":       func(a *trust.Authority) { a.Signers[0].HandOver, a.Signers[2].HandOver = nil, a.Signers[0].HandOver },
		"an heir that is itself":      func(a *trust.Authority) { a.Signers[2].HandOver = &trust.HandOver{Successor: 2} },
		"no votes": func(a *trust.Authority) {
			for i := range a.Signers {
				a.Signers[i].Votes = 0
			}
		},
	} {
		refused(t, n, what, n.Change(func(c *trust.Change) { edit(&c.Authority) }), trust.ErrBadAuthority)
	}
	removal := n.Remove(5, 1, 0, false)
	short := removal
	short.Approvals = short.Approvals[1:]
	refused(t, n, "one approval short", short, trust.ErrTooFewApprovals)
	n.Commit(removal)
	refused(t, n, "the same change again", removal, trust.ErrWrongEpoch)
	refused(t, n, "a removed key as a new signer", n.Change(func(c *trust.Change) {
		again := c.Authority.Signers[5]
		again.HandOver = nil
		c.Authority.Signers = append(c.Authority.Signers, again)
	}), trust.ErrBadAuthority)
}

func TestC7ACredentialDoesNotGrow(t *testing.T) {
	n := trusttest.New(1, 1)
	m := n.Enrol(0, "oslo", 1)[0]
	first := n.Credential(m)
	for range 1000 {
		n.Commit(n.Rotate(m))
	}
	gate(t, n, "the last credential", n.Credential(m), nil)
	gate(t, n, "the first credential", first, trust.ErrNotCurrent)
	if before, after := len(codec.Encode(first)), len(codec.Encode(n.Credential(m))); after != before+1 {
		t.Errorf("the credential went from %d to %d bytes, and only the generation may add one", before, after)
	}
}

// .ci/arm runs this where an int has 32 bits.
func TestAHugeToleranceIsRefusedOnEveryProcessor(t *testing.T) {
	n := trusttest.New(1, 4)
	for _, tolerance := range []uint32{math.MaxUint32/3 + 1, math.MaxInt32 + 1, math.MaxUint32} {
		change := n.Change(func(k *trust.Change) {
			k.Authority.Policy.FixedTolerance, k.Authority.Policy.Tolerance = true, tolerance
		})
		refused(t, n, fmt.Sprint("a tolerance of ", tolerance), change, trust.ErrBadAuthority)
	}
}
