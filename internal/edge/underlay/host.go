package underlay

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
)

// A Host is the addresses that this host had at one moment, IPv4 first.
type Host []address

type address struct {
	ip     netip.Addr
	device string
	// up is false if the interface is set down or has no carrier.
	up bool
}

// Survey returns the host's addresses, if they can be known. Only the first call
// asks the kernel, which may hold a lock for seconds while interfaces change.
func Survey() (_ Host, known bool) {
	if host := surveyed().Load(); host != nil {
		return *host, true
	}
	return nil, false
}

// surveyed is kept up to date for the rest of the process's life.
var surveyed = sync.OnceValue(func() *atomic.Pointer[Host] {
	latest, first := new(atomic.Pointer[Host]), make(chan struct{})
	looked := sync.OnceFunc(func() { close(first) })
	_, err := Watch(func() bool {
		defer looked()
		host, err := listAddresses()
		if err == nil {
			latest.Store(&host)
		}
		return err == nil
	}, Addresses)
	if err == nil {
		<-first
	}
	return latest
})

func listAddresses() (host Host, _ error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	assigned, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	for _, a := range assigned {
		if i := slices.IndexFunc(devices, func(d net.Interface) bool { return d.Index == a.LinkIndex }); i >= 0 {
			ip, _ := netip.AddrFromSlice(a.IP)
			host = append(host, address{ip.Unmap(), devices[i].Name, devices[i].Flags&net.FlagRunning != 0})
		}
	}
	return host, err
}

// Find names the interface that has an address, if any.
func (h Host) Find(ip netip.Addr) (device string, up bool) {
	for _, a := range h {
		if a.ip == ip && !up {
			device, up = a.device, a.up
		}
	}
	return device, up
}

// Versions says in which IP versions the host can call others, its mesh address aside.
func (h Host) Versions(mesh netip.Addr) (four, six bool) {
	for _, a := range h {
		if a.up && a.ip.IsGlobalUnicast() && a.ip != mesh {
			four, six = four || a.ip.Is4(), six || a.ip.Is6()
		}
	}
	return four, six
}
