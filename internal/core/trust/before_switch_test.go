package trust_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// Signers of 0.8.0 cannot decode these. If a stolen signer could get one into a block, even with every item refused,
// an upgraded leader would keep proposing a block that they refuse.
func TestU2NoBlockBeforeTheSwitchHoldsALeaseOrATag(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	m := n.Enrol(0, "oslo", 1)[0]
	refused(t, n, "an expiry", n.Sign(0, expiry(n, m)), trust.ErrUnknownRule)
	refused(t, n, "an admission with a tag", n.AdmitTagged(0, n.NewMachine("oslo"), 0), trust.ErrUnknownRule)
	n.Commit(n.Switch())
	outcome(t, n, "an expiry after the switch", n.Sign(0, expiry(n, m)), nil)
}
