package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

func TestOnlyAClosureAfterTheLastMachineSettlesADepot(t *testing.T) {
	c := newCluster(t, 4)
	_, york := c.york(3)
	check := func(when string, targets []trust.Target, want ...string) {
		t.Helper()
		closed := expect[[]string](c)
		c.signers[0].DepotsClosedAfter(targets, time.Minute, closed.done)
		if got := closed.must(); !slices.Equal(got, want) {
			t.Errorf("%s: %v", when, got)
		}
	}
	c.revokeCommand(1, york[0]).must()
	check("with no closure", york[:1])
	c.revokeCommand(1, york[1]).must()
	closed := expect[Withdrawn](c)
	c.signers[1].WithdrawDepots(c.signers[1].NextClosures([]string{"york"}), time.Minute, closed.done)
	closed.must()
	check("though another went between", york[:1], "york")
	check("while one is in", york)
	c.signers[2].ExpectRevocation(york[2:], true)
	c.settle()
	gone := expect[ledger.Receipt](c)
	c.signers[2].Revoke(york[2:], gone.done)
	gone.must()
	check("when one has gone since", york)
}

func TestACommandLearnsThatALaterOneKeepsAllOfItsDepot(t *testing.T) {
	c := newCluster(t, 4)
	_, york := c.york(2)
	s := c.signers[0]
	check := func(when string, want ...string) {
		t.Helper()
		closed := expect[Closed](c)
		s.CloseEmptied(york, closed.done)
		if got := closed.must().Kept; !slices.Equal(got, want) {
			t.Errorf("%s: %v", when, got)
		}
	}
	s.ExpectRevocation(york, true)
	s.ExpectRevocation(york, false)
	check("after an earlier one")
	s.ExpectRevocation(york[:1], true)
	check("with one machine kept")
	s.ExpectRevocation(york[1:], true)
	check("with both kept", "york")
	s.ExpectRevocation(york, false)
	check("after a repeat")
}
