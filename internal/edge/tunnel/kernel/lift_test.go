package kernel

import (
	"errors"
	"testing"
)

func TestALiftedFenceLeavesNoTableOrRoute(t *testing.T) {
	behind(t, "input priority 0; accept")
	if err := errors.Join(Fence("mesh0"), LiftFence()); err != nil {
		t.Fatal(err)
	}
	shell(t, "! { nft list tables; ip route; } | grep -E 'meshlock|unreachable'")
}
