package trust_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
)

// dated is a notice of signer 1.
func (b *noticeBoard) dated(machine int, round uint32, issued uint64) trust.Notice {
	return b.lone(1, machine).Date(b.ID, b.Signers[1].Signing, round, issued)
}

func (b *noticeBoard) blocks(what string, want ...int) {
	b.t.Helper()
	b.Prune(b.State)
	var got []int
	for i, m := range b.machines[:9] {
		if b.Denies(b.State, b.Credential(m)) != nil {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) || b.InForce(b.State) != len(want) {
		b.t.Errorf("%s: machines %v are blocked and %d notices count as in force, want %v", what, got, b.InForce(b.State), want)
	}
}

func TestTheEarliestNoticesThatFitTheBudgetStayInForce(t *testing.T) {
	var digests []trust.Hash
	for _, order := range [][]int{{0, 1, 2, 3, 4}, {4, 3, 2, 1, 0}} {
		b := newNoticeBoard(t)
		for _, machine := range order {
			b.add(b.lone(1, machine), nil) // as an older node passes it on
		}
		for _, machine := range order {
			b.add(b.dated(machine, 0, uint64(1+machine)), nil)
		}
		b.blocks("over the budget", 0, 1, 2)
		digests = append(digests, b.Digest())
		b.Commit(b.Revoke(1, b.machines[9]))
		b.blocks("after more of it is spent", 0, 1)
	}
	if digests[0] != digests[1] {
		t.Error("the order of arrival shows in the digest")
	}
}

func TestAFloodOfDatedNoticesIsVoidAndBounded(t *testing.T) {
	b := newNoticeBoard(t)
	for i := range 40 {
		b.add(b.dated(i%9, 0, uint64(100-i)), nil)
	}
	if b.blocks("after the flood"); b.Len() != 13 {
		t.Errorf("%d notices held, want 13", b.Len())
	}
}

func TestADatedNoticeLooksTheSameToOlderNodes(t *testing.T) {
	b, older := newNoticeBoard(t), newNoticeBoard(t)
	dated := b.dated(0, 0, 5)
	for _, spoil := range []func(*trust.Notice){
		func(n *trust.Notice) { n.Issued-- }, func(n *trust.Notice) { n.Round++ }, func(n *trust.Notice) { n.Signature[0]++ },
	} {
		forged := dated
		spoil(&forged)
		b.add(forged, trust.ErrBadSignature)
	}
	b.add(dated, nil)
	b.add(dated.Plain(), nil)
	older.add(dated.Plain(), nil)
	if older.blocks("by the plain form", 0); b.Len() != 1 || b.Digest() != older.Digest() {
		t.Errorf("%d notices held, want 1 and the older node's digest", b.Len())
	}
}

func TestAPardonLiftsOnlyItsRoundAndThoseBefore(t *testing.T) {
	b := newNoticeBoard(t)
	target := b.Credential(b.machines[0]).Target()
	var lifted []trust.Notice
	for round := range uint32(3) {
		notice := b.Revocation(b.ID, 1, b.Signers[1].Signing, target, 0)
		b.add(notice, nil)
		b.blocks("by a new notice", 0)
		b.add(b.approved(trust.Notice{Kind: trust.NoticePardon, Signer: 1, Targets: notice.Targets, Round: round}), nil)
		lifted = append(lifted, notice, notice.Plain())
		for _, replayed := range lifted {
			b.add(replayed, nil)
		}
		b.blocks("after its pardon")
	}
}

func TestAPardonInTheLastRoundMakesNoMachineImmune(t *testing.T) {
	b := newNoticeBoard(t)
	first := b.dated(0, 0, 1)
	b.add(first, nil)
	b.add(b.approved(trust.Notice{Kind: trust.NoticePardon, Signer: 1, Targets: first.Targets, Round: trust.LastRound}), nil)
	b.blocks("after the pardon")
	b.add(b.Revocation(b.ID, 1, b.Signers[1].Signing, first.Targets[0], 2), nil)
	b.blocks("by the next notice", 0)
}
