package netem

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

// withHandheld adds the site of one, in a process of its own.
func (w *natWorld) withHandheld() (site int, m *Machine) {
	site = len(w.sites)
	socket, depotOf := freeSocket(netip.MustParseAddr("127.0.30.1")), w.config.DepotOf
	listen := netip.AddrPortFrom(netip.IPv4Unspecified(), insidePort)
	w.config.Handhelds, w.config.NATs = []int{easy}, append(w.config.NATs, scenario.RandomNAT)
	w.config.Hidden, w.addresses = append(w.config.Hidden, Hidden{site, listen, socket}), append(w.addresses, [2]netip.AddrPort{listen})
	w.config.DepotOf = func(a netip.AddrPort) int {
		if a == socket {
			return site
		}
		return depotOf(a)
	}
	for w.sites = nil; len(w.sites) <= site; {
		w.sites = append(w.sites, NewSite(w.config))
	}
	return site, w.sites[site].Machine(site)
}

func TestAHandheldThatRoamsLosesItsMappings(t *testing.T) {
	w := newNATWorld(t)
	site, m := w.withHandheld()
	handheld, relay, mate := w.station(site, 0), w.station(public, 0), w.station(easy, 0)
	handheld.send("to its depot's private address", mate.address)
	mate.expectNothing()
	before, private := handheld.seenBy(relay), m.Address()
	relay.send("in time", before)
	handheld.expect("in time")

	m.Roam()
	after := handheld.seenBy(relay)
	if after.Addr() == before.Addr() || m.Address() == private || !slices.Contains(OutsideAddresses(site), after.Addr()) {
		t.Errorf("it went from %v behind %v to %v behind %v", private, before, m.Address(), after)
	}
	relay.send("too late", before)
	relay.send("to the new port at the old address", netip.AddrPortFrom(before.Addr(), after.Port()))
	relay.send("anew", after)
	handheld.expect("anew")
}

func TestTheStreamsOfAHandheldThatRoamsFallSilent(t *testing.T) {
	w := newNATWorld(t)
	site, m := w.withHandheld()
	listener := must(w.network(public).Listen(w.addresses[public][0].String()))
	defer listener.Close()
	for turn, outside := range OutsideAddresses(site)[:2] {
		began := time.Now()
		near := must(m.network.Dial(t.Context(), netip.Addr{}, listener.Addr().String()))
		far := must(listener.Accept())
		defer far.Close()
		must(near.Write([]byte("a")))
		must(io.ReadFull(far, make([]byte, 1)))
		if took := time.Since(began); took < 3*carrierDelay {
			t.Errorf("a dial and a byte took %v", took)
		}
		if own, seen := sockets.AddrPort(near.LocalAddr()).Addr(), sockets.AddrPort(far.RemoteAddr()).Addr(); own != m.Address() || seen != outside {
			t.Errorf("stream %d is from %v, and seen from %v", turn, own, seen)
		}
		m.Roam()
		must(near.Write([]byte("b")))
		near.Close()
		_ = far.SetReadDeadline(time.Now().Add(5 * carrierDelay))
		if n, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after the move the other end read %d bytes, and %v", n, err)
		}
	}
}
