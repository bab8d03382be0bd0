package underlay

import (
	"net/netip"
	"testing"
)

func TestADeprecatedAddressIsGivenUpOnlyForAnotherOfItsKind(t *testing.T) {
	old := address{netip.MustParseAddr("2001:db8:1::2"), "eth0", true, true, false, 0}
	for other, wanted := range map[address]bool{
		{netip.MustParseAddr("2001:db8:2::2"), "eth0", true, false, false, 0}: true,
		{netip.MustParseAddr("2001:db8:2::2"), "eth0", true, true, false, 0}:  false,
		{netip.MustParseAddr("2001:db8:2::2"), "eth1", true, false, false, 0}: false,
		{netip.MustParseAddr("fd00::2"), "eth0", true, false, false, 0}:       false,
		{netip.MustParseAddr("fe80::2"), "eth0", true, false, false, 0}:       false,
	} {
		if got := (Host{old, other}).superseded(old.ip); got != wanted {
			t.Errorf("beside %v it is superseded: %t", other, got)
		}
	}
}
