package gate

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A Finding is what a view says of a name or an address.
type Finding struct {
	// Certain says that the view can tell. Address and Name are then those of the member, if there is one.
	Certain bool
	Address netip.Addr
	Name    roster.NameHash
}

// ByName finds the member with a name. A machine that is revoked or suspended is none, whether or not that is sealed.
func (v View) ByName(name roster.NameHash) Finding {
	var slots []uint32
	for _, part := range v.Head.Parts() {
		for _, slot := range part.Named(name) {
			if e := v.Head.Entry(slot); e.Occupied() && e.Binding.Name == name {
				slots = append(slots, slot)
			}
		}
	}
	found := v.memberAmong(slots)
	if found.Certain && !found.Address.IsValid() {
		found.Certain = v.listsAll() && !v.Head.Known.HasUnbound()
	}
	return found
}

// ByHost finds the member with a mesh address.
func (v View) ByHost(host roster.Host) Finding {
	slot, held := v.Head.Locate(host)
	if !held {
		return Finding{Certain: v.listsAll()}
	}
	return v.memberAmong([]uint32{slot})
}

// memberAmong cannot tell if two members are left, since two machines from before bindings may share a name.
func (v View) memberAmong(slots []uint32) Finding {
	found, unsure := Finding{Certain: true}, Finding{}
	for _, slot := range slots {
		at := v.Head.At(slot)
		entry := at.Entry(slot)
		k := trust.StandIn(slot, entry, at.Height())
		switch {
		case v.Denials.Blocks(k.Target()):
		case !v.Proves(slot) || at.Height() < v.Excluded.Height() || !entry.Binding.Bound():
			return unsure
		case entry.Standing.Suspended():
		case v.Left != nil && v.Left.Objects(k, v.Head) != nil, found.Address.IsValid() && found.Address != k.MeshAddress():
			return unsure
		default:
			found.Address, found.Name = k.MeshAddress(), entry.Binding.Name
		}
	}
	return found
}

// listsAll reports whether a machine that the head lacks is no member.
func (v View) listsAll() bool {
	return v.Head.Known.Whole() && v.Head.Height() >= max(v.Floor, v.Excluded.Height()) && !v.LockOff
}

// Met returns the credential of the peer that has a mesh address, or last had it, or nil.
func (g *Gate) Met(host roster.Host) *trust.Credential {
	if p := g.byHost[host]; p != nil {
		return p.Credential
	} else if p := g.former.byHost[host]; p != nil {
		return p.credential
	}
	return nil
}
