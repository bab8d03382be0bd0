package cli

import (
	"net/netip"
	"strings"
	"testing"
)

func TestARelayIsNotNamedAtAMeshAddress(t *testing.T) {
	own := netip.MustParseAddr("203.0.113.9")
	for _, text := range []string{"100.64.0.1:7413", "[::ffff:100.64.0.1]:7413", "hub.mesh.internal:7413"} {
		if addresses, err := parseRelayAddresses([]string{":443", text}, own); err == nil {
			t.Errorf("%s gave %v", text, addresses)
		}
	}
	// A host that excludes a part of the mesh's range from its tunnel may have its own address there.
	if _, err := parseRelayAddresses([]string{":443"}, netip.MustParseAddr("100.100.0.9")); err != nil {
		t.Error(err)
	}
}

func TestARelayCanHaveOneDNSName(t *testing.T) {
	own := netip.MustParseAddr("10.0.0.9")
	relay, err := parseRelayAddresses([]string{"Hub.Example.:7413", "hub.example:443", "203.0.113.9:443"}, own)
	if got, want := strings.Join(relay.Places(), " "), "hub.example:7413 hub.example:443 10.0.0.9:7413 10.0.0.9:443 203.0.113.9:443"; err != nil || got != want {
		t.Errorf("it relays at %s (%v): want %s", got, err, want)
	}
	for _, text := range []string{"other.example:7413", "hub.example", "hub.example:0", "hub.example:https", "203.0.113:7413", "https://hub.example:443", "hub..example:1", ""} {
		if relay, err := parseRelayAddresses([]string{"hub.example:7413", text}, own); err == nil {
			t.Errorf("%q gave %v", text, relay.Places())
		}
	}
}
