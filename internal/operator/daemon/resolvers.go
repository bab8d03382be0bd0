package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
)

// The second file has the resolvers behind systemd's stub.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"}

// likelySlots stands in for the size of a roster that the machine has not seen yet.
const likelySlots = 1 << 18

// hostResolvers returns the host's resolvers that lie in the mesh's range, but for the agent's own.
func hostResolvers() []netip.Addr {
	found := slices.DeleteFunc(resolversOf(resolverFiles...), func(ip netip.Addr) bool { return !trust.MeshPrefix.Contains(ip) || ip == meshdns.Address.Addr() })
	slices.SortFunc(found, netip.Addr.Compare)
	return slices.Compact(found)
}

// listedResolvers returns those that programs ask, in their order.
func listedResolvers() (found []netip.AddrPort) {
	for _, ip := range resolversOf(resolverFiles[0]) {
		found = append(found, netip.AddrPortFrom(ip, dnsPort))
	}
	if len(found) == 0 { // as the C library has it
		found = append(found, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), dnsPort))
	}
	return found
}

// resolverTimeout returns how long programs wait for one resolver, within the C library's limits.
func resolverTimeout() time.Duration {
	seconds := 5
	for _, option := range settingsOf(resolverFiles[:1], "options") {
		_, _ = fmt.Sscanf(option, "timeout:%d", &seconds) // any other option leaves it
	}
	return time.Duration(min(max(seconds, 1), 30)) * time.Second
}

// settingsOf returns the words that follow some keys in resolvers' files.
func settingsOf(files []string, keys ...string) (found []string) {
	for _, path := range files {
		text, _ := os.ReadFile(path) // any may be absent
		for line := range strings.Lines(string(text)) {
			if at := strings.IndexAny(line, "#;"); at >= 0 {
				line = line[:at]
			}
			if words := strings.Fields(line); len(words) > 1 && slices.Contains(keys, words[0]) {
				found = append(found, words[1:]...)
			}
		}
	}
	return found
}

// searchedDomains returns those that programs may add to a name. The C library takes the host's own domain if no other is listed.
func searchedDomains() (found []string) {
	const most = 16 // each takes many rules
	listed := settingsOf(resolverFiles, "search", "domain")
	if name, _ := os.Hostname(); len(listed) == 0 {
		_, domain, _ := strings.Cut(name, ".")
		listed = []string{domain}
	}
	for _, domain := range listed {
		domain = strings.TrimSuffix(trust.FoldName(domain), ".")
		if _, valid := dns.IsDomainName(meshdns.Domain + "." + domain); valid && domain != "" && !slices.Contains(found, domain) && len(found) < most {
			found = append(found, domain)
		}
	}
	return found
}

// visitedResolvers are those of a network in the mesh's range, and the device that leads there.
type visitedResolvers struct {
	device    string
	resolvers []netip.Addr
}

// visited belongs to the process, as its own look-ups do. Those must find the replicas and relays even if a machine has a resolver's address.
var visited atomic.Pointer[visitedResolvers]

func init() { net.DefaultResolver.Dial = dialResolver }

// dialResolver reaches a visited network's resolver outside the tunnel, and any other as programs do.
func dialResolver(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	to, _ := netip.ParseAddrPort(address) // an error leaves it unset
	if v := visited.Load(); v != nil && slices.Contains(v.resolvers, to.Addr()) {
		dialer.Control = func(_, _ string, socket syscall.RawConn) (err error) {
			closed := socket.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), v.device) })
			return cmp.Or(closed, err)
		}
	}
	return dialer.DialContext(ctx, network, address)
}

func resolversOf(files ...string) (found []netip.Addr) {
	for _, word := range settingsOf(files, "nameserver") {
		if ip, err := netip.ParseAddr(word); err == nil {
			found = append(found, ip)
		}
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
