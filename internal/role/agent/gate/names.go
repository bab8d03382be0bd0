package gate

import (
	"errors"
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// ErrNameUnknown is no verdict: the view cannot tell which machine has a name, or which name a machine has.
var ErrNameUnknown = errors.New("this machine's head does not tell that name")

// AddressOf returns the mesh address of the member with a name. Only trust.ErrNoSuchMachine says that there is none.
func (v View) AddressOf(name roster.NameHash) (netip.Addr, error) {
	slots, complete := v.Head.Named(name)
	slots = slices.DeleteFunc(slots, v.denies)
	switch {
	case len(slots) == 1 && v.recent(v.Head.At(slots[0])):
		return trust.HostAddress(v.Head.Entry(slots[0]).Binding.Host), nil
	case len(slots) == 0 && complete && v.recent(v.Head):
		return netip.Addr{}, trust.ErrNoSuchMachine
	}
	return netip.Addr{}, ErrNameUnknown
}

// recent reports whether a checkpoint is as new as any that the machine has had before.
func (v View) recent(at *trust.Sight) bool { return at.Height() >= max(v.Floor, v.Excluded.Height()) }

// denies reports whether a denial names the machine in a slot.
func (v View) denies(slot uint32) bool {
	return v.Denials.Blocks(trust.StandIn(slot, v.Head.Entry(slot), v.Head.At(slot).Height()).Target())
}

// NameAt returns the name of the member with a mesh address. The roster holds only hashes of names, so that takes
// a credential: the machine's own, or that of a peer which it has met.
func (g *Gate) NameAt(v View, host roster.Host) (string, error) {
	k := v.Own
	if p := g.byHost[host]; p != nil {
		k = p.Credential
	} else if p := g.former.byHost[host]; p != nil {
		k = p.credential
	}
	if k == nil || k.Host() != host {
		return "", ErrNameUnknown
	}
	if address, _ := v.AddressOf(k.NameHash()); address != k.MeshAddress() { // the machine may have gone since
		return "", ErrNameUnknown
	}
	return k.Name, nil
}
