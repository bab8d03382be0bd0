package cli

import (
	"net/netip"
	"testing"
)

func TestARelayIsNotNamedAtAMeshAddress(t *testing.T) {
	own := netip.MustParseAddr("203.0.113.9")
	for _, text := range []string{"100.64.0.1:7413", "[::ffff:100.64.0.1]:7413"} {
		if addresses, err := parseRelayAddresses([]string{":443", text}, own); err == nil {
			t.Errorf("%s gave %v", text, addresses)
		}
	}
	// A host that excludes a part of the mesh's range from its tunnel may have its own address there.
	if _, err := parseRelayAddresses([]string{":443"}, netip.MustParseAddr("100.100.0.9")); err != nil {
		t.Error(err)
	}
}
