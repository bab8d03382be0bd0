package underlay

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A Host is the addresses that this host had at one moment, IPv4 first.
type Host []address

type address struct {
	ip     netip.Addr
	device string
	// up is false if the interface is set down or has no carrier.
	up bool
	// deprecated is set for an IPv6 address whose prefix the network has withdrawn.
	deprecated bool
	// tentative is set for an IPv6 address that cannot be used yet.
	tentative bool
	// link is the number of the device.
	link int
}

// Survey returns the host's addresses, if they can be known. Only the first call
// asks the kernel, which may hold a lock for seconds while interfaces change.
func Survey() (_ Host, known bool) {
	if host := surveyed().Load(); host != nil {
		return *host, true
	}
	return nil, false
}

// watchers has each signal that onSurvey has been given.
var watchers sync.Map

// onSurvey raises a signal whenever Survey has a new answer.
func onSurvey(changed signal) (stop func()) {
	watchers.Store(changed, nil)
	return func() { watchers.Delete(changed) }
}

// surveyed is kept up to date for the rest of the process's life.
var surveyed = sync.OnceValue(func() *atomic.Pointer[Host] {
	latest, first := new(atomic.Pointer[Host]), make(chan struct{})
	looked := sync.OnceFunc(func() { close(first) })
	_, err := Watch(func() bool {
		defer looked()
		host, err := listAddresses()
		if old := latest.Load(); err == nil && (old == nil || !slices.Equal(*old, host)) {
			latest.Store(&host)
			watchers.Range(func(changed, _ any) bool {
				changed.(signal).raise()
				return true
			})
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
			deprecated := a.Flags&(unix.IFA_F_DEPRECATED|unix.IFA_F_TEMPORARY) == unix.IFA_F_DEPRECATED // a temporary one only ages
			host = append(host, address{ip.Unmap(), devices[i].Name, devices[i].Flags&net.FlagRunning != 0, deprecated, a.Flags&unix.IFA_F_TENTATIVE != 0, a.LinkIndex})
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

// superseded reports whether an IPv6 address is deprecated, and its interface has one that is not, as after a renumbering.
func (h Host) superseded(ip netip.Addr) bool {
	old := slices.IndexFunc(h, func(a address) bool { return a.ip == ip })
	return old >= 0 && ip.Is6() && h[old].deprecated && slices.ContainsFunc(h, func(a address) bool {
		return a.device == h[old].device && a.ip.Is6() && a.ip.IsGlobalUnicast() && a.ip.IsPrivate() == ip.IsPrivate() && !a.deprecated
	})
}

// Versions says in which IP versions the host can call others, its mesh address aside.
func (h Host) Versions(mesh netip.Addr) (four, six bool) {
	tunnel := slices.IndexFunc(h, func(a address) bool { return a.ip == mesh }) // a lease may equal it
	for i, a := range h {
		if a.up && a.ip.IsGlobalUnicast() && i != tunnel {
			four, six = four || a.ip.Is4(), six || a.ip.Is6()
		}
	}
	return four, six
}
