package trust_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

type noticeBoard struct {
	*trusttest.Network
	trust.Notices
	t        *testing.T
	machines []*trusttest.Machine
}

func newNoticeBoard(t *testing.T) *noticeBoard {
	n := trusttest.New(1, 7, func(a *trust.Authority) { a.Policy.Budget, a.Policy.Rest = 3, 0 })
	return &noticeBoard{Network: n, t: t, machines: n.Enrol(0, "oslo", 10)}
}

func (b *noticeBoard) lone(signer trust.SignerID, machine int) trust.Notice {
	return trust.NewRevokeNotice(b.ID, signer, b.Signers[signer].Signing, b.Credential(b.machines[machine]).Target())
}

func (b *noticeBoard) approved(n trust.Notice) trust.Notice {
	n.Approvals = b.Approve(n.Statement(b.ID))
	return n
}

func (b *noticeBoard) add(n trust.Notice, want error) {
	b.t.Helper()
	_, err := b.Add(b.Verifier, b.State, n)
	expect(b.t, "adding a notice", err, want)
}

func (b *noticeBoard) denies(what string, machine int, want error) {
	b.t.Helper()
	b.Prune(b.State)
	expect(b.t, what, b.Denies(b.State, b.Credential(b.machines[machine])), want)
}

func TestANoticeDeniesUntilTheLogSettlesIt(t *testing.T) {
	b := newNoticeBoard(t)
	notice := b.lone(1, 0)
	forged := notice
	forged.Signer = 2
	b.add(forged, trust.ErrBadSignature)
	b.add(notice, nil)
	b.Commit(b.Rotate(b.machines[0]))
	b.denies("after a rotation", 0, trust.ErrRevokedByNotice)
	b.denies("another machine", 1, nil)
	b.Commit(b.Remove(1, 2, 0, false))
	b.denies("after its signer retired", 0, trust.ErrRevokedByNotice)

	b.Commit(b.Revoke(2, b.machines[0]))
	if reused := b.Credential(b.Enrol(0, "oslo", 1)[0]); reused.Slot != 0 {
		t.Fatalf("slot %d was taken, not the freed one", reused.Slot)
	}
	if !b.Prune(b.State) || b.Digest() != (trust.Hash{}) {
		t.Error("the notice outlived its machine")
	}
}

func TestNoticesOverTheBudgetAreVoid(t *testing.T) {
	b := newNoticeBoard(t)
	b.Commit(b.Revoke(1, b.machines[9]))
	b.add(b.lone(2, 8), nil)
	b.add(b.lone(1, 0), nil)
	b.add(b.lone(1, 1), nil)
	b.add(b.lone(1, 1), nil)
	b.denies("within the budget", 0, trust.ErrRevokedByNotice)
	b.add(b.lone(1, 2), nil)
	b.denies("over the budget", 0, nil)
	b.denies("another signer's", 8, trust.ErrRevokedByNotice)

	other := newNoticeBoard(t)
	other.add(b.lone(2, 8), nil)
	for machine := range 8 {
		b.add(b.lone(1, machine), nil)
		other.add(b.lone(1, 7-machine), nil)
	}
	if b.Len() != 5 || b.Digest() != other.Digest() {
		t.Errorf("%d notices held, want 5, and one digest for both proofs of the flood", b.Len())
	}
}

func TestApprovedNoticesAndPardons(t *testing.T) {
	b := newNoticeBoard(t)
	many := b.approved(trust.Notice{Kind: trust.NoticeApproved, Targets: b.Revoke(1, b.machines[4:]...).Targets})
	short := many
	short.Approvals = short.Approvals[1:]
	b.add(short, trust.ErrTooFewApprovals)
	b.add(many, nil)
	b.denies("approved beyond any budget", 9, trust.ErrRevokedByNotice)

	lone := b.lone(1, 0)
	b.add(lone, nil)
	b.add(b.approved(trust.Notice{Kind: trust.NoticePardon, Signer: 1, Targets: lone.Targets}), nil)
	b.add(lone, nil)
	b.denies("pardoned", 0, nil)
	b.add(b.lone(2, 0), nil)
	b.denies("by a signer that was not overruled", 0, trust.ErrRevokedByNotice)
}

func TestARemovalNoticeSuspendsAStolenKey(t *testing.T) {
	b := newNoticeBoard(t)
	b.machines = append(b.machines, b.Enrol(0, "oslo", 2)...)
	b.add(b.lone(0, 1), nil)
	removal := b.Remove(0, 1, 1, true, b.Revouch(1, b.machines[11]))
	b.add(trust.Notice{Kind: trust.NoticeRemoval, Change: removal.Change, Approvals: removal.Approvals}, nil)
	b.denies("vouched before the cut-off, and named by the stolen key", 1, nil)
	b.denies("vouched after the cut-off", 10, trust.ErrSignerSuspended)
	b.denies("re-vouched", 11, nil)
	if !b.Suspends(b.State, 0) || b.Suspends(b.State, 1) {
		t.Error("only the stolen signer should be suspended")
	}
	b.Commit(removal)
	if b.Prune(b.State); b.Len() != 0 {
		t.Errorf("%d notices outlived the removal", b.Len())
	}
}

func TestOnlyACurrentSecretSwitchesTheLockOff(t *testing.T) {
	b := newNoticeBoard(t)
	b.add(trust.Notice{Kind: trust.NoticeDisable, Secret: trust.Secret(b.Secret.Hash())}, trust.ErrWrongSecret)
	if b.LockOff(b.State) {
		t.Fatal("off without the secret")
	}
	valid := trust.Notice{Kind: trust.NoticeDisable, Secret: b.Secret}
	if b.add(valid, nil); !b.LockOff(b.State) {
		t.Fatal("on despite the secret")
	}
	b.Commit(b.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{{1}} }))
	if b.LockOff(b.State) {
		t.Fatal("off after the secret was replaced")
	}
	b.Prune(b.State)
	b.add(valid, trust.ErrWrongSecret)
}

func TestAHeadCountsBeforeItsNoticesArePruned(t *testing.T) {
	b := newNoticeBoard(t)
	for machine := range 3 {
		b.add(b.lone(1, machine), nil)
	}
	b.Commit(b.Revoke(1, b.machines[0]))
	expect(b.t, "one of a full budget is sealed", b.Denies(b.State, b.Credential(b.machines[2])), trust.ErrRevokedByNotice)

	b.add(b.lone(2, 5), nil)
	b.Commit(b.Remove(2, 0, b.State.Height(), true))
	expect(b.t, "its signer is removed as stolen", b.Denies(b.State, b.Credential(b.machines[5])), nil)
}
