package daemon

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// These hold the current leases of systemd-networkd and of NetworkManager. Other clients show by their renewals.
var leaseFiles = []string{"/run/systemd/netif/leases/*", "/run/NetworkManager/devices/*"}

// hostDHCPServers returns those that lie in the mesh's range.
func hostDHCPServers() []netip.Addr { return inLeases(dhcpServersIn) }

// leasedResolvers returns those that lie in the mesh's range.
func leasedResolvers() []netip.Addr {
	return inLeases(func(text string) []netip.Addr { return optionIn(text, "DNS", "domain_name_servers") })
}

func inLeases(read func(text string) []netip.Addr) (found []netip.Addr) {
	for _, pattern := range leaseFiles {
		paths, _ := filepath.Glob(pattern) // the patterns are well formed
		for _, path := range paths {
			text, _ := os.ReadFile(path) // it may just have gone
			found = append(found, read(string(text))...)
		}
	}
	return found
}

func dhcpServersIn(text string) []netip.Addr {
	return optionIn(text, "SERVER_ADDRESS", "dhcp_server_identifier")
}

// optionIn returns a lease's addresses in the mesh's range for an option, given what each of the two clients calls that.
func optionIn(text, networkd, networkManager string) (found []netip.Addr) {
	for line := range strings.Lines(text) {
		key, values, _ := strings.Cut(line, "=")
		for value := range strings.FieldsSeq(values) {
			if ip, _ := netip.ParseAddr(value); trust.MeshPrefix.Contains(ip) && (key == networkd || strings.HasSuffix(key, networkManager)) {
				found = append(found, ip)
			}
		}
	}
	return found
}

// beyond returns the DHCP servers that are not gateways of the host. Renewals pass the fence, but only a gateway keeps its route.
func beyond(gateways, servers []netip.Addr) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(servers), func(ip netip.Addr) bool { return slices.Contains(gateways, ip) })
}

// dhcpClashes lists the DHCP servers that a TUN device cuts off.
func (p *meshPlan) dhcpClashes(servers []netip.Addr) (troubles []control.Trouble) {
	for _, ip := range slices.Compact(slices.SortedFunc(slices.Values(servers), netip.Addr.Compare)) {
		if p.tun != "" && p.takes(ip) {
			troubles = append(troubles, control.Trouble{Check: checkRange, Next: fmt.Sprintf("pass --exclude %s/32", ip), Detail: fmt.Sprintf(
				"the DHCP server at %s lies in the mesh's range, %s, so this host cannot renew its lease there", ip, trust.MeshPrefix)})
		}
	}
	return troubles
}
