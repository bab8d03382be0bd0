// Package kernel puts a machine on the mesh through a Linux TUN device, so that
// every program on it can use mesh addresses. It needs CAP_NET_ADMIN.
//
// One function, reconcile, compares the host with what it should be and mends
// the difference. It sets the interface up, and it repairs it.
package kernel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/underlay"
)

// MaxExcluded is the most ranges that can be excluded.
const MaxExcluded = 16

type config struct {
	name    string
	exclude []netip.Prefix
}

// Health is what the last look at the host found.
type Health struct {
	// Damage is what could not be repaired.
	Damage  error
	Clashes []Clash
	// Firewalled says that the host's firewall drops even the answers to what its programs send over the mesh.
	Firewalled bool
	// Deaf says that it drops TCP's answers too, that peers keep calling, and that the kernel has let in nothing of theirs since.
	Deaf bool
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
	mirrored         atomic.Uint64
	firewalled, deaf atomic.Bool
	handovers        handovers
	renewal          atomic.Pointer[renewal]
	// stopKeeping undoes Keep.
	stopKeeping func()

	mu      sync.Mutex // held by reconcile
	index   int
	address netip.Addr
	// send takes the host's packets, and sendUnseen the package's own.
	send, sendUnseen func(packets [][]byte)
	// guests is what findGuests last told the fence.
	guests       []guestRange
	lookedInside bool
}

// Open creates a network interface. It vanishes on Close or when the process
// ends, and mesh addresses are unreachable from then on. The excluded parts of
// the mesh's range are left to the host's own routes.
func Open(name string, exclude ...netip.Prefix) (*Device, error) {
	d := &Device{config: config{name, exclude}, stopKeeping: func() {}}
	d.Recall("")
	err := d.create()
	if err != nil {
		return nil, err
	}
	if d.owner, err = ownTable(ownedTable); err != nil {
		d.current().Close()
		return nil, err
	}
	if err := d.reconcile(); err != nil {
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
	d.send, d.sendUnseen = d.resetting(d.mirroring(send)), send
	d.current().Start(d.send)
}

// Write implements tunnel.Device.
func (d *Device) Write(buffers [][]byte, offset int) (int, error) {
	d.handovers.watch(buffers, offset)
	return d.current().Write(buffers, offset)
}

// deliver writes a packet of the package's own, and reports whether it could.
func (d *Device) deliver(packet []byte) bool {
	const offset = 16 // the device puts its header there
	_, err := d.Write([][]byte{append(make([]byte, offset), packet...)}, offset)
	return err == nil
}

// SetAddress also routes the mesh to the interface. It leaves any failure to
// Health, so that the agent stays up to report it.
func (d *Device) SetAddress(address netip.Addr) error {
	d.mu.Lock()
	d.address = address
	d.mu.Unlock()
	_ = d.reconcile()
	return nil
}

// Health never waits.
func (d *Device) Health() Health {
	health := *d.health.Load()
	health.Firewalled, health.Deaf = d.firewalled.Load(), d.deaf.Load()
	if last := d.renewal.Load(); last != nil && time.Since(last.at) < renewalMatters {
		health.DHCPServer = last.server
	}
	return health
}

// Keep repairs the interface, its routes and the fence after every change to
// the host's network, until Close.
func (d *Device) Keep(log *slog.Logger) error {
	var told string
	stop, err := underlay.Watch(func() bool {
		err := d.reconcile()
		switch text := fmt.Sprint(err); {
		case err != nil && text != told:
			log.Error("cannot repair the mesh interface", "error", err)
			told = text
		case err == nil && told != "":
			log.Info("repaired the mesh interface")
			told = ""
		}
		return err == nil
	}, underlay.Addresses, underlay.Routes, underlay.Firewall)
	if err != nil {
		return fmt.Errorf("cannot watch the host's network: %w", err)
	}
	testing, stopTesting := context.WithCancel(context.Background())
	go d.testUntil(testing)
	var watching sync.WaitGroup
	watching.Go(func() { d.watchGuests(testing) })
	d.stopKeeping = func() {
		stopTesting()
		watching.Wait()
		stop()
		_, _ = keepRules() // they do no harm if they stay
	}
	return nil
}

// Close implements tunnel.Device.
func (d *Device) Close() error {
	d.stopKeeping()
	defer d.handovers.close()
	return errors.Join(d.current().Close(), d.owner.CloseLasting())
}

// reconcile changes nothing on a host that is as it should be.
func (d *Device) reconcile() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.guests, d.lookedInside = findGuests()
	fence := d.config.chains(d.address, d.guests...)
	err := d.owner.keep(fence)
	if err == nil { // the interface gets no address without the fence
		err = d.keepInterface()
	}
	routes, unread := meshRoutes()
	if err = cmp.Or(err, unread); err == nil && d.address.IsValid() {
		err = d.config.keepRouted(routes, d.index, d.address)
	}
	err = cmp.Or(err, d.config.keepStanding(routes, fence)) // both run, whichever fails
	d.health.Store(&Health{Damage: err, Clashes: d.config.clashes(routes)})
	return err
}

func (d *Device) keepInterface() error {
	link, err := netlink.LinkByIndex(d.index)
	if _, gone := errors.AsType[netlink.LinkNotFoundError](err); gone || err == nil && link.Attrs().Name != d.config.name {
		if err := d.create(); err != nil {
			return err
		}
		link, err = netlink.LinkByIndex(d.index)
	}
	if err == nil && d.address.IsValid() && !d.isInService(link) {
		d.handovers.masqueradeAgain(d.address)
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
func (d *Device) isInService(link netlink.Link) bool {
	held, _ := netlink.AddrList(link, netlink.FAMILY_V4) // a failure costs a needless look at the connections
	routes, _ := netlink.RouteList(link, netlink.FAMILY_V4)
	return len(routes) > 0 && slices.ContainsFunc(held, func(a netlink.Addr) bool { return ipOf(a.IP) == d.address })
}

// create makes the interface, in place of any that was deleted, renamed or moved away.
func (d *Device) create() error {
	name := d.config.name
	created, err := tun.CreateTUN(name, tunnel.MTU)
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("cannot create the interface %q without root or CAP_NET_ADMIN: %w", name, err)
	} else if err != nil {
		return fmt.Errorf("cannot create the interface %q: %w", name, err)
	}
	link, err := netlink.LinkByName(name)
	if err != nil {
		created.Close()
		return fmt.Errorf("cannot find the new interface %q: %w", name, err)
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

// keepAddress leaves the interface one IPv4 address, so that every packet is sent from it.
func (d *Device) keepAddress(link netlink.Link) error {
	held, err := netlink.AddrList(link, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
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
