package lab

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"meshlock/internal/lab/remote"
)

// LateHosts are hosts of machines that need not exist until the history has been
// generated and the servers are ready. Each address has its number of cores.
type LateHosts map[netip.Addr]int

// ReadLateHosts reads a file that has an IPv4 address and a number of cores on each line.
func ReadLateHosts(path string) (LateHosts, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	late := LateHosts{}
	for i, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		name, cores := "", 0
		_, err := fmt.Sscanln(line, &name, &cores)
		address, _ := netip.ParseAddr(name)
		if err != nil || !address.Is4() || cores < 1 || late[address] != 0 {
			return nil, fmt.Errorf("line %d of %s is %q: want a new IPv4 address and its cores, such as \"192.0.2.7 8\"", i+1, path, line)
		}
		late[address] = cores
	}
	return late, nil
}

// gatherHosts sorts the hosts, so that the layout does not depend on who dialled first.
// A late one has a stand-in, whose other programs use every port that they do on the rest.
func (c *conductor) gatherHosts(ctx context.Context, s *stage) error {
	if c.options.Hosts > 0 {
		c.logf("waiting for %d hosts on %s", c.options.Hosts, s.listener.Addr())
	}
	var taken []uint16
	for len(c.hosts) < max(1, c.options.Hosts) {
		arrived, err := c.gather(ctx, s, 1, false)
		if err != nil {
			return err
		}
		if host := arrived[0]; c.options.Late[host.Address] != 0 {
			s.late = append(s.late, host)
		} else {
			c.hosts, taken = append(c.hosts, host), append(taken, host.Taken...)
		}
	}
	slices.Sort(taken)
	taken = slices.Compact(taken)
	for address, cores := range c.options.Late {
		c.hosts = append(c.hosts, &remote.Peer{Hello: remote.Hello{Role: remote.RoleMachines, Address: address, Cores: cores, Taken: taken}})
	}
	slices.SortFunc(c.hosts, func(a, b *remote.Peer) int { return a.Address.Compare(b.Address) })
	for i := 1; i < len(c.hosts); i++ {
		if c.hosts[i].Address == c.hosts[i-1].Address {
			return fmt.Errorf("two hosts have the address %s", c.hosts[i].Address)
		}
	}
	return nil
}

// gatherLateHosts replaces the stand-ins.
func (c *conductor) gatherLateHosts(ctx context.Context, s *stage) error {
	c.logf("waiting for the %d late hosts", len(c.options.Late))
	arrived, err := c.gather(ctx, s, len(c.options.Late)-len(s.late), false)
	if err != nil {
		return err
	}
	replaced := map[netip.Addr]bool{}
	for _, host := range append(s.late, arrived...) {
		if c.options.Late[host.Address] == 0 || host.Role != remote.RoleMachines || replaced[host.Address] {
			return fmt.Errorf("%s was not expected: a late host must be listed, hold machines, and be started once", host)
		}
		at := slices.IndexFunc(c.hosts, func(standIn *remote.Peer) bool { return standIn.Address == host.Address })
		if port, clash := c.layout.Replace(at, host.Hello); clash {
			return fmt.Errorf("another program on %s uses port %d, which the history gives to a machine", host, port)
		}
		c.hosts[at], replaced[host.Address] = host, true
	}
	c.logf("the late hosts have arrived")
	return nil
}
