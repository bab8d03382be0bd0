package agent

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	addressesFile = "addresses"

	addressInterval = 2 * time.Second
	maxPlaces       = 1024
)

// places is what the machine knows of addresses that are not in the roster.
type places struct {
	known []place // oldest first
	save  node.Timer

	// seenAs is the machine's own IP address on its latest link to a replica.
	seenAs     netip.Addr
	probe      *client.Call
	announcing node.Timer
}

// A place is where another machine is, for as long as it keeps one credential.
type place struct {
	slot        uint32
	fingerprint [16]byte
	// worked comes from a contact with the machine itself. No hint replaces it.
	worked netip.AddrPort
	hint   *wire.Whereabouts
	// revouched is set only by older agents, which had no file of re-vouches.
	revouched *trust.Credential
}

func (p *place) Code(c *codec.Coder) {
	codec.Uint(c, &p.slot)
	c.Fixed(p.fingerprint[:])
	c.Address(&p.worked)
	codec.Optional(c, &p.hint)
	codec.Optional(c, &p.revouched)
}

func (p *places) Code(c *codec.Coder) { codec.List(c, &p.known, maxPlaces) }

func (a *Agent) loadPlaces() {
	if store.Load(a.cfg.Disk, addressesFile, &a.places) != nil {
		a.places.known = nil // only a cache
	}
}

func (p *places) of(slot uint32) *place {
	if i := slices.IndexFunc(p.known, func(known place) bool { return known.slot == slot }); i >= 0 {
		return &p.known[i]
	}
	return nil
}

// placeOf returns what is known of the slot's present credential.
func (a *Agent) placeOf(slot uint32) place {
	if known := a.places.of(slot); known != nil && known.fingerprint == a.head.Roster.Entry(slot).Fingerprint {
		return *known
	}
	return place{slot: slot, fingerprint: a.head.Roster.Entry(slot).Fingerprint}
}

func (a *Agent) setPlace(p place) {
	known := slices.DeleteFunc(a.places.known, func(old place) bool {
		return old.slot == p.slot || old.fingerprint != a.head.Roster.Entry(old.slot).Fingerprint
	})
	if p.worked.IsValid() || p.hint != nil || p.revouched != nil {
		known = append(known, p)
	}
	a.places.known = known[max(0, len(known)-maxPlaces):]
	a.saveCache(&a.places.save, upkeepDelay, addressesFile, &a.places)
}

// notePlace remembers where a new peer says that it is.
func (a *Agent) notePlace(credential *trust.Credential, address netip.AddrPort) {
	if address == a.head.Roster.Entry(credential.Slot).Address || trust.CheckAddress(address) != nil {
		address = netip.AddrPort{}
	}
	if p := a.placeOf(credential.Slot); p.worked != address {
		p.worked = address
		a.setPlace(p)
	}
}

// addressOn is where the other end of a link can dial this machine.
func (a *Agent) addressOn(link node.Link) netip.AddrPort {
	if address := a.ownAddress(); address.IsValid() {
		return address
	}
	return netip.AddrPortFrom(link.Local().Addr().Unmap(), a.cfg.Address.Port())
}

// checkAddress notices that the machine has moved.
func (a *Agent) checkAddress() {
	if a.ready() != nil || a.joining != nil || a.keys.credential != a.self.credential || a.ownAddress() == a.self.credential.Address {
		return
	}
	if a.places.announcing == nil {
		a.announce()
	}
	switch {
	case a.ownAddress().IsValid():
		if a.keys.submitted() == nil {
			a.rotation.wanted = true
			a.pursueRotation()
		}
	case a.places.probe == nil:
		// Any request opens a link to a replica, which shows the new address.
		a.places.probe = a.client.Lookup(a.self.credential.Slot, "", func(*trust.Credential) bool {
			a.places.probe = nil
			return true
		})
	}
}
