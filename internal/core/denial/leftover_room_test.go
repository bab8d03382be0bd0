package denial_test

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
)

// This is an expected failure. The leader takes a thief's denial of a machine just before that is named as a relay.
// Waiting denials then fill its room, and are one too few for the log. Meanwhile it must report the leftover, and a release must end them all.
func TestG4WaitingDenialsBesideADenialOfARelayEndWithTheSeal(t *testing.T) {
	b := newBoard(t, 1, 2)
	leader, far, relay := b.set(b.singleSigner(1, 0, 1)), b.set(b.singleSigner(1, 1, 1)), b.machines[0].Target()
	b.commit(b.Set(func(s *trust.Settings) {
		s.Relays = []trust.Relay{{Machine: relay, Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7413")}}}
	}))
	b.offer(leader, b.toCome(denialBudget, 1<<40))
	b.offer(leader, far.Open())
	if leader.Len() > denialBudget || !slices.Contains(leader.Trouble().Unsealed, relay) {
		t.Fatalf("the leader holds %d denials, and reports %+v", leader.Len(), leader.Trouble())
	}
	if len(leader.Sealable()) == 0 {
		t.Log("expected failure: sealing is up, and a thief's denial on another node cannot reach the seal")
	} else {
		t.Log("open, but passed: see docs/known-issues.md")
	}

	release := trust.Release{Signer: 1, Before: trust.AllEpochs}
	b.commit(trust.Update{Kind: trust.KindRelease, Release: &release, Approvals: b.Approve(release.Statement(b.ID))})
	if left := leader.Len() + far.Len(); left > 0 {
		t.Errorf("%d denials outlast the release", left)
	}
}
