package daemon

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
)

// The second file has the resolvers behind systemd's stub.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"}

// likelySlots stands in for the size of a roster that the machine has not seen yet.
const likelySlots = 1 << 18

// hostResolvers returns the host's resolvers that lie in the mesh's range.
func hostResolvers() []netip.Addr {
	found := slices.DeleteFunc(resolversOf(resolverFiles...), func(ip netip.Addr) bool { return !trust.MeshPrefix.Contains(ip) })
	slices.SortFunc(found, netip.Addr.Compare)
	return slices.Compact(found)
}

// listedResolvers returns those that programs ask, in their order.
func listedResolvers() (found []netip.AddrPort) {
	for _, ip := range resolversOf(resolverFiles[0]) {
		found = append(found, netip.AddrPortFrom(ip, dnsPort))
	}
	return found
}

func resolversOf(files ...string) (found []netip.Addr) {
	for _, path := range files {
		text, _ := os.ReadFile(path) // any may be absent
		found = append(found, resolversIn(string(text))...)
	}
	return found
}

// An addressCache serves the agent's loop, which must not wait for a disk.
type addressCache struct {
	latest  atomic.Pointer[[]netip.Addr]
	reading atomic.Bool
}

// list returns what was last read, and has the files read again.
func (r *addressCache) list(read func() []netip.Addr) []netip.Addr {
	if r.reading.CompareAndSwap(false, true) {
		go func() {
			defer r.reading.Store(false)
			r.latest.Store(new(read()))
		}()
	}
	return *cmp.Or(r.latest.Load(), new([]netip.Addr))
}

// resolversIn leaves out the agent's own.
func resolversIn(text string) (found []netip.Addr) {
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
			if ip, err := netip.ParseAddr(words[1]); err == nil && ip != meshdns.Address.Addr() {
				found = append(found, ip)
			}
		}
	}
	return found
}

// resolverClashes lists the resolvers that a TUN device cuts off. One among the addresses that have been given out may be a machine, and meant to be.
func (p *meshPlan) resolverClashes(resolvers []netip.Addr, givenOut uint32) (troubles []control.Trouble) {
	for _, ip := range resolvers {
		if host, _ := trust.HostOf(ip); p.tun != "" && p.takes(ip) && uint32(host) > givenOut {
			troubles = append(troubles, control.Trouble{Check: checkRange, Next: fmt.Sprintf("pass --exclude %s/32", ip), Detail: fmt.Sprintf(
				"the resolver at %s lies in the mesh's range, %s, so the mesh cuts this host off from it", ip, trust.MeshPrefix)})
		}
	}
	return troubles
}
