package gate

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// formerPeers are the machines that have been peers, and are none now. Programs' connections
// outlast a rotation, a sleep or a pause, so they end with the machine and not with its session.
type formerPeers struct {
	// parted is nil if nobody needs to know.
	parted func(netip.Prefix)
	byHost map[roster.Host]*formerPeer
	bySlot map[uint32][]*formerPeer
	// shutOut says that the last view shut this machine itself out.
	shutOut bool
}

type formerPeer struct {
	credential *trust.Credential
	// judged is what the head held for its slot at the last review, and current says that this was its credential.
	judged  Pass
	current bool
}

func (f *formerPeers) remember(k *trust.Credential) {
	if f.parted == nil {
		return
	}
	if f.byHost == nil {
		f.byHost, f.bySlot = map[roster.Host]*formerPeer{}, map[uint32][]*formerPeer{}
	}
	f.forget(k.Host())
	p := &formerPeer{credential: k}
	f.byHost[k.Host()], f.bySlot[k.Slot] = p, append(f.bySlot[k.Slot], p)
}

func (f *formerPeers) forget(host roster.Host) {
	p := f.byHost[host]
	if p == nil {
		return
	}
	delete(f.byHost, host)
	slot := p.credential.Slot
	f.bySlot[slot] = slices.DeleteFunc(f.bySlot[slot], func(other *formerPeer) bool { return other == p })
	if len(f.bySlot[slot]) == 0 {
		delete(f.bySlot, slot)
	}
}

func (f *formerPeers) slots() []uint32 { return slices.Collect(maps.Keys(f.bySlot)) }

// returned comes before a machine is let in, which may be another at a former peer's address.
func (f *formerPeers) returned(k *trust.Credential) {
	if old := f.byHost[k.Host()]; old != nil && old.credential.Target() != k.Target() {
		f.partFrom(k.Host())
	}
	f.forget(k.Host())
}

func (f *formerPeers) partFrom(host roster.Host) {
	f.forget(host)
	f.parted(netip.PrefixFrom(trust.HostAddress(host), 32))
}

func (f *formerPeers) partFromAll() {
	if f.parted != nil {
		f.byHost, f.bySlot = nil, nil
		f.parted(trust.MeshPrefix)
	}
}

// review parts from those in some slots that a view shuts out, and from all if it shuts out this machine.
func (f *formerPeers) review(v View, slots []uint32, own *trust.Credential) {
	if f.parted == nil {
		return
	}
	if was := f.shutOut; own != nil {
		f.shutOut = v.shutsOut(&formerPeer{credential: own})
		if f.shutOut && !was {
			f.partFromAll()
		}
	}
	var out []roster.Host
	for _, slot := range slots {
		for _, p := range f.bySlot[slot] {
			if v.shutsOut(p) {
				out = append(out, p.credential.Host())
			}
		}
	}
	slices.Sort(out)
	for _, host := range slices.Compact(out) {
		f.partFrom(host)
	}
}

// shutsOut judges a machine by a credential that it may have replaced since. While the head holds
// the same for its slot, that costs no hashing.
func (v View) shutsOut(p *formerPeer) bool {
	k := p.credential
	if now := v.passOn(signed, k); now != p.judged || v.LockOff {
		err := v.Head.Current(k)
		cutOff := errors.Is(err, trust.ErrVouchCutOff) || // or it has only rotated, which its binding shows
			errors.Is(v.Head.At(k.Slot).Authority().Honours(k), trust.ErrVouchCutOff) && k.Owns(v.Head.Entry(k.Slot))
		if v.Head.Gone(k.Target()) || cutOff && !v.LockOff {
			return true
		}
		p.judged, p.current = now, err == nil
		if v.LockOff {
			p.judged = Pass{}
		}
	}
	return v.Suspends(k) || v.Denials.Blocks(k.Target()) || p.current && v.Denials.Refuses(k) != nil
}
