// Package kernel puts a machine on the mesh through a Linux TUN device, so that
// every program on it can use mesh addresses. It needs CAP_NET_ADMIN.
//
// One function, reconcile, compares the host with what it should be and mends
// the difference. It sets the interface up, and it repairs it.
package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tailscale/wireguard-go/tun"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

// MaxExcluded is the most ranges that can be excluded.
const MaxExcluded = 16

type config struct {
	name    string
	exclude []netip.Prefix
	spared  spared
	// mayNotRewrite is set once the kernel has refused a rule that changes packets.
	mayNotRewrite bool
}

// Health is what the last look at the host found.
type Health struct {
	// Damage is what could not be repaired.
	Damage  error
	Clashes []Clash
	// Gateways are the host's that lie in the mesh's range.
	Gateways []netip.Addr
	Uplink   Uplink
	// Firewalled says that the host's firewall drops even the answers to what its programs send over the mesh.
	Firewalled bool
	// Refused lists, in order, the peers that have lately tried TCP while the firewall let in nothing of theirs.
	// It is kept only while Firewalled is set, or after WatchCallers.
	Refused []netip.Addr
	// GuestsShutOut says why the host's containers cannot be let in to its mesh address, if they cannot.
	GuestsShutOut error
	// DHCPServer is set if the host has lately tried to renew a lease at a mesh address.
	DHCPServer netip.Addr
}

// A Device is a tunnel.Device that is a network interface.
type Device struct {
	config config
	owner  *owner
	// tun is replaced if the interface is deleted.
	tun    atomic.Pointer[tunnel.Device]
	health atomic.Pointer[Health]
	// mirrored counts the answers to test datagrams.
	mirrored                    atomic.Uint64
	firewalled, watchingCallers atomic.Bool
	refused                     atomic.Pointer[[]netip.Addr]
	// links holds the numbers of the interfaces whose changes call for a repair: the mesh's, and those of routes in its range.
	links   atomic.Pointer[[]int]
	record  flowRecord
	tap     tap
	renewal atomic.Pointer[renewal]
	// arrivals keeps packets from the host while connections are restored, when it would reset them.
	arrivals sync.RWMutex
	// stopKeeping undoes Keep.
	stopKeeping      func()
	moved, newGuests chan struct{}

	mu      sync.Mutex // held by reconcile
	index   int
	address netip.Addr
	// send takes the host's packets, and sendUnseen the package's own.
	send, sendUnseen func(packets [][]byte)
	// guests is what the last look for them that succeeded has found.
	guests guests
	ports  portFence
	// These are what the last repairs of the fence, and of the interface and its routes, came to.
	fenceFailure, routeFailure error
	clashes                    []Clash
	gateways                   []netip.Addr
	uplink                     Uplink
	closed                     bool
}

// Open creates a network interface. It vanishes on Close or when the process
// ends, and mesh addresses are unreachable from then on. The excluded parts of
// the mesh's range are left to the host's own routes.
func Open(name string, exclude ...netip.Prefix) (*Device, error) {
	d := &Device{config: config{name: name, exclude: exclude}, stopKeeping: func() {}, moved: make(chan struct{}, 1), newGuests: make(chan struct{}, 1)}
	d.Recall("")
	d.links.Store(new([]int))
	err := d.create()
	if err != nil {
		return nil, err
	}
	if d.owner, err = ownTable(ownedTable); err != nil {
		d.current().Close()
		return nil, err
	}
	d.lookForGuests()
	if err := d.reconcile(); err != nil && !isInterrupted(err) {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Device) current() tunnel.Device { return *d.tun.Load() }

// Start implements tunnel.Device.
func (d *Device) Start(send func(packets [][]byte)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.send, d.sendUnseen = d.tapping(d.notingRenewals(d.resetting(d.mirroring(send)))), send
	d.current().Start(d.send)
}

// Write implements tunnel.Device.
func (d *Device) Write(buffers [][]byte, offset int) (int, error) {
	d.record.watch(buffers, offset)
	d.arrivals.RLock()
	defer d.arrivals.RUnlock()
	return d.current().Write(buffers, offset)
}

// headroom is where the device puts its header before a packet.
const headroom = 16

// deliver writes a packet of the package's own, and reports whether it could.
func (d *Device) deliver(packet []byte) bool {
	_, err := d.Write([][]byte{append(make([]byte, headroom), packet...)}, headroom)
	return err == nil
}

// SetAddress also routes the mesh to the interface. It leaves any failure to
// Health, so that the agent stays up to report it.
func (d *Device) SetAddress(address netip.Addr) error {
	d.mu.Lock()
	d.address = address
	d.tap.own.Store(&address)
	d.mu.Unlock()
	_ = d.reconcile()
	return nil
}

// Health never waits.
func (d *Device) Health() Health {
	health := *d.health.Load()
	health.Firewalled, health.Refused = d.firewalled.Load(), *cmp.Or(d.refused.Load(), new([]netip.Addr))
	if last := d.renewal.Load(); last != nil && time.Since(last.at) < renewalMatters {
		health.DHCPServer = last.server
	}
	return health
}

// Close implements tunnel.Device.
func (d *Device) Close() error {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.Spare(Uplink{}, nil) // nothing would end it when the host moves, or a machine gets such an address
	d.stopKeeping()
	defer d.record.close()
	defer d.ports.close()
	return errors.Join(d.current().Close(), d.owner.CloseLasting())
}

// reconcile changes nothing on a host that is as it should be. If its look is interrupted, Health keeps the routes' last verdict.
func (d *Device) reconcile() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reconcileLocked()
}

func (d *Device) reconcileLocked() error {
	fenced := d.keepFence()
	routes, unread := meshRoutes()
	var err error
	if fenced { // the interface gets no address without the fence
		inService := d.isInService(routes)
		err = d.keepInterface(inService)
		if !inService {
			routes, unread = meshRoutes() // Linux adds and deletes routes with an address
		}
	}
	if unread == nil {
		var uplink Uplink
		if uplink, unread = uplinkOf(routes, d.index); unread == nil {
			d.noteUplink(uplink)
		}
	}
	if unread == nil || isInterrupted(unread) {
		if fenced && err == nil && d.address.IsValid() {
			err = d.config.keepRouted(routes, unread == nil, d.index, d.address)
		}
		err = cmp.Or(err, d.config.keepUnreachable(routes)) // it runs whatever has failed
	}
	err = cmp.Or(err, unread)
	if !isInterrupted(err) {
		d.routeFailure = err
	}
	if unread == nil {
		d.clashes, d.gateways = d.config.clashes(routes), gatewaysOf(routes)
		d.links.Store(new(linksOf(routes, d.index)))
	}
	d.publishHealth()
	return cmp.Or(d.fenceFailure, err)
}

// keepFence reports whether the table that nobody else can change is in force. It leaves any error in fenceFailure.
func (d *Device) keepFence() (fenced bool) {
	d.ports.keep(d.address, d.guests.ports)
	admitted := d.guests.ranges
	if d.ports.failure != nil {
		admitted = nil
	}
	err := d.config.orWithoutRewriting(func() error {
		return d.owner.keep(append(d.config.chains(d.address, admitted...), d.config.spared.marking(), d.config.answerChain()))
	})
	d.tap.mayUseHost.Store(err == nil && len(d.config.answerChain().rules) > 0)
	d.fenceFailure = cmp.Or(err, keepStanding(d.config.chains(d.address, admitted...))) // both run, whichever fails
	d.publishHealth()
	return err == nil
}

func (d *Device) publishHealth() {
	d.health.Store(&Health{Damage: cmp.Or(d.fenceFailure, d.routeFailure), Clashes: d.clashes, Gateways: d.gateways, Uplink: d.uplink, GuestsShutOut: d.ports.failure})
}

func (d *Device) keepInterface(inService bool) error {
	link, err := netlink.LinkByIndex(d.index)
	if _, gone := errors.AsType[netlink.LinkNotFoundError](err); gone || err == nil && link.Attrs().Name != d.config.name {
		if err := d.create(); err != nil {
			return err
		}
		link, err = netlink.LinkByIndex(d.index)
		inService = false
	}
	if err == nil && d.address.IsValid() && !inService {
		d.arrivals.Lock()
		d.record.masqueradeAgain(d.address)
		d.arrivals.Unlock()
	}
	if err == nil && link.Attrs().Flags&net.FlagUp == 0 {
		err = netlink.LinkSetUp(link)
	}
	if err == nil && d.address.IsValid() {
		err = d.keepAddress(link)
	}
	if err != nil {
		return fmt.Errorf("cannot bring up the interface %q: %w", d.config.name, err)
	}
	return nil
}

// isInService is false from when the interface goes down or loses the address, until the repair is done. The routes show it
// even if another program has since put the rest back, for Linux deletes them.
func (d *Device) isInService(routes []route) bool {
	link := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: d.index}}
	held, _ := netlink.AddrList(link, netlink.FAMILY_V4) // a failure costs a needless look at the connections
	routed := slices.ContainsFunc(routes, func(r route) bool { return r.link == d.index && r.table == unix.RT_TABLE_MAIN })
	return routed && slices.ContainsFunc(held, func(a netlink.Addr) bool { return ipOf(a.IP) == d.address })
}

// create makes the interface, in place of any that was deleted, renamed or moved away.
func (d *Device) create() error {
	name := d.config.name
	created, err := createTUN(name)
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("cannot create the interface %q without root or CAP_NET_ADMIN: %w", name, err)
	} else if err != nil {
		return fmt.Errorf("cannot create the interface %q: %w", name, err)
	}
	link, err := netlink.LinkByName(name)
	if err == nil {
		err = netlink.LinkSetMTU(link, tunnel.MTU)
	}
	if err != nil {
		created.Close()
		return fmt.Errorf("cannot set up the new interface %q: %w", name, err)
	}
	d.index = link.Attrs().Index
	if old := d.tun.Swap(new(tunnel.FromTUN(created))); old != nil {
		(*old).Close()
	}
	if d.send != nil {
		d.current().Start(d.send)
	}
	return nil
}

// createTUN does without wireguard-go's watch on the interface, which wakes the process every second. The Device has its own.
func createTUN(name string) (tun.Device, error) {
	const clones = "/dev/net/tun"
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(clones, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: clones, Err: err}
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	device, _, err := tun.CreateUnmonitoredTUNFromFD(fd)
	return device, err
}

// keepAddress leaves the interface one IPv4 address, so that every packet is sent from it.
func (d *Device) keepAddress(link netlink.Link) error {
	held, err := netlink.AddrList(link, netlink.FAMILY_V4)
	if err != nil && !isInterrupted(err) {
		return err
	}
	wanted := netlink.Addr{IPNet: ipNet(netip.PrefixFrom(d.address, trust.MeshPrefix.Bits())), Flags: unix.IFA_F_NOPREFIXROUTE}
	for _, address := range held {
		if !address.Equal(wanted) {
			_ = netlink.AddrDel(link, &address) // it may have gone with another
		}
	}
	if slices.ContainsFunc(held, wanted.Equal) {
		return nil
	}
	return netlink.AddrReplace(link, &wanted)
}
