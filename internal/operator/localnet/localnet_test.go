package localnet

import (
	"net/netip"
	"testing"

	"meshlock/internal/edge/home"
)

func TestNetworksSideBySideShareNoAddress(t *testing.T) {
	holders := map[netip.Addr]*Network{}
	for range 800 {
		n := New(Config{})
		for range 100 {
			ip := n.NewNode(home.Agent, "machine").IP
			if holders[ip] != nil {
				t.Fatalf("two networks use %s", ip)
			}
			holders[ip] = n
		}
	}
}
