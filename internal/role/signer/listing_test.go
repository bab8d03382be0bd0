package signer

import (
	"testing"
	"time"

	"meshlock/internal/role/signer/admit"
)

func TestAFastClockHidesNoOtherSignersToken(t *testing.T) {
	c := newCluster(t, 4)
	token := c.depotToken(0, "york")
	c.signers[1].node.Skew = 48 * time.Hour
	c.rest()
	if live := c.signers[1].Book().LiveTokens(func(*admit.TokenInfo) bool { return true }); len(live) != 1 {
		t.Errorf("it lists %d live tokens", len(live))
	}
	c.check(c.judge(1, token).Refusal.Err())
}
