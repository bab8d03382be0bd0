package notices_test

import (
	"bytes"
	"slices"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/migrate/notices"
)

func oldNetwork(machines int) (n *trusttest.Network, targets []trust.Target) {
	n = trusttest.New(1, 4, trusttest.FirstRules, func(a *trust.Authority) { a.Policy.Budget = 2 })
	for _, m := range n.Enrol(0, "oslo", machines) {
		targets = append(targets, n.Credential(m).Target())
	}
	return n, targets
}

func TestAStoredPardonLiftsOnlyTheNoticeThatItNames(t *testing.T) {
	n, targets := oldNetwork(3)
	const laterPardon = 7
	var carried, stored []trust.Denial
	for i := range targets {
		carried = append(carried, &trust.OldDenial{Kind: trust.DenyCarried, Signer: 1, Targets: targets[i : i+1], Round: 2})
	}
	honest := trust.NewDenialIn(0, n.ID, 1, n.Signers[1].Signing, targets[0], 1)
	stored = append(slices.Clone(carried), honest,
		&trust.OldDenial{Kind: laterPardon, Signer: 1, Targets: targets[:1], Round: 2},
		&trust.OldDenial{Kind: laterPardon, Signer: 1, Targets: targets[1:2], Round: 1},
		&trust.OldDenial{Kind: laterPardon, Signer: 2, Targets: targets[2:], Round: 2})
	if kept := notices.Sift(stored, &n.State.Sight); !slices.Equal(kept, []trust.Denial{carried[1], carried[2], honest}) {
		t.Errorf("it keeps %+v", kept)
	}
}

func TestAStoredFloodKeepsItsEarliestBudget(t *testing.T) {
	n, targets := oldNetwork(9)
	var flood, honest []trust.Denial
	for i, target := range targets {
		flood = append(flood, trust.NewDenialIn(0, n.ID, 1, n.Signers[1].Signing, target, uint64(99-i)))
	}
	for _, target := range targets[:3] {
		honest = append(honest, trust.NewDenialIn(0, n.ID, 2, n.Signers[2].Signing, target, 1))
	}
	if kept := notices.Sift(slices.Concat(flood, honest), &n.State.Sight); !slices.Equal(kept, slices.Concat(flood[7:], honest)) {
		t.Errorf("it keeps %d denials", len(kept))
	}
}

func FuzzList(f *testing.F) {
	n, targets := oldNetwork(1)
	approved := trust.OldDenial{Kind: trust.DenyApproved, Targets: targets, Approvals: n.Approve(trust.RevokeStatement(n.ID, targets))}
	for _, d := range []trust.OldDenial{approved, {Kind: 1, Signer: 1, Targets: targets}, {Kind: 6, Signer: 1, Targets: targets}, {Kind: 4, Signer: 1, Targets: targets}} {
		f.Add(codec.Encode(&notices.List{{OldDenial: d}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var list notices.List
		if codec.Decode(data, &list) != nil {
			return
		}
		if !bytes.Equal(codec.Encode(&list), data) {
			t.Fatal("the list has two encodings")
		}
		blocklist.New(&n.State.Sight).Restore(notices.Sift(list.Denials(&n.State.Sight), &n.State.Sight))
	})
}

func TestAStoredSecretStillSwitchesTheLockOff(t *testing.T) {
	n, _ := oldNetwork(0)
	var list notices.List
	if err := codec.Decode(append([]byte{1, 5}, n.Secret[:]...), &list); err != nil {
		t.Fatal(err)
	}
	if denials := list.Denials(&n.State.Sight); len(denials) != 1 || *denials[0].(*trust.Disablement) != (trust.Disablement{Secret: n.Secret}) {
		t.Errorf("it reads %+v", denials)
	}
}
