package kernel

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
)

func reachedFrom(namespaces []int, cables map[cableEnd]string) []int {
	for i := 0; i < len(namespaces); i++ {
		for near, bridge := range cables {
			for far, same := range cables {
				if near.namespace == namespaces[i] && same == bridge && !slices.Contains(namespaces, far.namespace) {
					namespaces = append(namespaces, far.namespace)
				}
			}
		}
	}
	return namespaces
}

// Namespaces are cabled to bridges at random, and some have a card or cannot be read. A walk from those finds what the outside can reach.
func TestTheFenceLetsInJustTheAddressesOfContainersToWhichNoOutsiderHasAWay(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		cables, inside, outside := map[cableEnd]string{}, map[int]namespace{}, []int{}
		addressOf := func(id int) netip.Addr { return netip.AddrFrom4([4]byte{172, 17, 0, byte(id)}) }
		for id := range 8 {
			n := namespace{
				links:     []netlink.Link{&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Flags: net.FlagLoopback}}},
				addresses: []netip.Addr{addressOf(id), netip.MustParseAddr("100.64.0.9"), netip.MustParseAddr("127.0.0.1")},
			}
			for index := range 1 + random.IntN(3)/2 {
				cables[cableEnd{id, 2 + index}] = string(rune('a' + random.IntN(5)))
				n.links = append(n.links, &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Index: 2 + index}})
			}
			kind := random.IntN(12)
			if kind < 2 {
				n.links, outside = append(n.links, &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Index: 9}}), append(outside, id)
			}
			if kind != 0 {
				inside[id] = n
			}
		}
		outside = reachedFrom(outside, cables)
		wanted, got := map[guestRange]bool{}, 0
		for end, bridge := range cables {
			if address := addressOf(end.namespace); !slices.Contains(outside, end.namespace) {
				wanted[guestRange{bridge, address, address}] = true
			}
		}
		for _, r := range guestsBehind(cables, inside) {
			for address := r.first; address != r.last.Next(); address = address.Next() {
				if got++; !wanted[guestRange{r.bridge, address, address}] {
					t.Fatalf("seed %d: %s is let in from %s", seed, address, r.bridge)
				}
			}
		}
		if got != len(wanted) {
			t.Fatalf("seed %d: %d of %d are let in", seed, got, len(wanted))
		}
	}
}
