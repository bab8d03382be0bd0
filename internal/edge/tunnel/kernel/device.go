// Package kernel puts a machine on the mesh through a Linux TUN device, so that
// every program on it can use mesh addresses. It needs CAP_NET_ADMIN.
package kernel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.zx2c4.com/wireguard/tun"

	"meshlock/internal/edge/tunnel"
)

type device struct {
	tunnel.Device
	link    netlink.Link
	address *netlink.Addr
	fence   incomingFence
}

// Open creates a network interface. It vanishes on Close or when the process
// ends, and mesh addresses are unreachable from then on.
func Open(name string) (tunnel.Device, error) {
	created, err := tun.CreateTUN(name, tunnel.MTU)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("cannot create the interface %q without root or CAP_NET_ADMIN: %w", name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot create the interface %q: %w", name, err)
	}
	link, err := netlink.LinkByName(name)
	if err == nil {
		err = errors.Join(Fence(), netlink.LinkSetUp(link))
	}
	if err != nil {
		created.Close()
		return nil, fmt.Errorf("cannot bring up the interface %q: %w", name, err)
	}
	fence, err := newIncomingFence(name)
	if err != nil {
		created.Close()
		return nil, fmt.Errorf("cannot guard the interface %q, which takes Linux 5.12 with nftables: %w", name, err)
	}
	return &device{Device: tunnel.FromTUN(created), link: link, fence: fence}, nil
}

// SetAddress also routes the whole mesh to the interface.
func (d *device) SetAddress(address netip.Addr) error {
	if d.address != nil {
		if err := netlink.AddrDel(d.link, d.address); err != nil {
			return err
		}
		d.address = nil
	}
	if err := d.fence.set(d.link.Attrs(), address); err != nil {
		return fmt.Errorf("a TUN device needs a kernel with nftables and its fib expression: %w", err)
	}
	next := &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: mesh.Mask}}
	if err := netlink.AddrReplace(d.link, next); err != nil {
		return err
	}
	d.address = next
	return nil
}

// Close renews the table of Fence first, in case a firewall's script has flushed it.
func (d *device) Close() error {
	return errors.Join(fenceUnrouted(d.fence.tables), d.Device.Close(), d.fence.tables.CloseLasting())
}
