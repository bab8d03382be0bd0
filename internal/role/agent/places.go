package agent

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	addressesFile = "addresses"
	maxPlaces     = 1024
)

// places is what the machine knows of addresses that are not in the roster.
type places struct {
	known []place // oldest first
	file  *store.File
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

// of returns what is known of the credential that is likely to be in a slot.
func (p *places) of(v *view, slot uint32) place {
	fingerprint := v.head.Entry(slot).Fingerprint
	if i := slices.IndexFunc(p.known, func(known place) bool { return known.slot == slot && known.fingerprint == fingerprint }); i >= 0 {
		return p.known[i]
	}
	return place{slot: slot, fingerprint: fingerprint}
}

func (p *places) set(v *view, changed place) {
	known := slices.DeleteFunc(p.known, func(old place) bool {
		return old.slot == changed.slot || old.fingerprint != v.head.Entry(old.slot).Fingerprint
	})
	if changed.worked.IsValid() || changed.hint != nil || changed.revouched != nil {
		known = append(known, changed)
	}
	p.known = known[max(0, len(known)-maxPlaces):]
	p.file.SaveIn(cacheDelay)
}

// note remembers where a new peer says that it is.
func (p *places) note(v *view, slot uint32, address netip.AddrPort) {
	if address == v.head.Entry(slot).Address || trust.CheckAddress(address) != nil {
		address = netip.AddrPort{}
	}
	if known := p.of(v, slot); known.worked != address {
		known.worked = address
		p.set(v, known)
	}
}

// keepHint stores a hint if the machine that now holds its slot signed it.
func (p *places) keepHint(v *view, hint *wire.Whereabouts) (genuine bool) {
	if trust.CheckAddress(hint.Address) != nil || v.head.Current(&hint.Credential) != nil ||
		!v.verifier.Verify(hint.Credential.Identity, hint.Statement(v.head.Network), hint.Signature) {
		return false
	}
	if known := p.of(v, hint.Credential.Slot); known.hint == nil || *known.hint != *hint {
		known.hint = hint
		p.set(v, known)
	}
	return true
}
