package store

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// exclusions names machines that the stored head lets in and a later, verified
// head shuts out. It may leave some out, but never names another.
type exclusions struct {
	network trust.Hash
	// from and to are the heights of the two heads.
	from, to uint64
	gone     slots
	cutOffs  []cutOff
	// spared may have been re-vouched. On a full disk they restart with the old vouch.
	spared slots
}

type cutOff struct {
	signer trust.SignerID
	height uint64
}

// Code implements codec.Value.
func (o *cutOff) Code(c *codec.Coder) {
	codec.Uint(c, &o.signer)
	codec.Uint(c, &o.height)
}

// slots is in rising order, and is encoded as the gaps between.
type slots []uint32

// Code implements codec.Value.
func (s *slots) Code(c *codec.Coder) {
	gaps, last := make([]gap, len(*s)), uint32(0)
	for i, slot := range *s {
		gaps[i], last = gap(slot-last), slot
	}
	codec.List(c, &gaps, roster.MaxSlots)
	*s, last = make(slots, len(gaps)), 0
	for i, g := range gaps {
		last += uint32(g)
		(*s)[i] = last
	}
}

type gap uint32

// Code implements codec.Value.
func (g *gap) Code(c *codec.Coder) { codec.Uint(c, g) }

// Code implements codec.Value.
func (e *exclusions) Code(c *codec.Coder) {
	e.network.Code(c)
	codec.Uint(c, &e.from)
	codec.Uint(c, &e.to)
	e.gone.Code(c)
	codec.List(c, &e.cutOffs, reserveSize)
	e.spared.Code(c)
}

// excludedBetween compares two heads. Applied is the blocks between, or nil after a jump.
func excludedBetween(stored, next *trust.State, applied []trust.Applied) exclusions {
	e := exclusions{network: stored.Network, from: stored.Height(), to: next.Height(), cutOffs: newCutOffs(stored, next)}
	var changed slots
	for page := range min(stored.Roster.Pages(), next.Roster.Pages()) {
		if stored.Roster.PageHash(page) == next.Roster.PageHash(page) {
			continue
		}
		for slot := page * roster.PageSlots; slot < (page+1)*roster.PageSlots; slot++ {
			switch was, is := stored.Roster.Entry(slot), next.Roster.Entry(slot); {
			case !was.Occupied():
			case !is.Occupied() || is.Occupant != was.Occupant:
				e.gone = append(e.gone, slot)
			case is.Fingerprint != was.Fingerprint:
				changed = append(changed, slot)
			}
		}
	}
	if len(e.cutOffs) > 0 {
		e.spared = revouched(changed, applied)
	}
	return e
}

func newCutOffs(stored, next *trust.State) (cutOffs []cutOff) {
	before, after := stored.Authority().Signers, next.Authority().Signers
	for id := range min(len(before), len(after)) {
		if was, is := before[id].HandOver, after[id].HandOver; is != nil && (was == nil || is.CutOff.Height < was.CutOff.Height) {
			cutOffs = append(cutOffs, cutOff{trust.SignerID(id), is.CutOff.Height})
		}
	}
	return cutOffs
}

// revouched leaves out the slots that only rotated, which takes the blocks to tell.
func revouched(changed slots, applied []trust.Applied) slots {
	if len(applied) == 0 {
		return changed
	}
	vouched := map[uint32]bool{}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.New != nil && effect.New.Vouched == applied[i].Header.Height {
				vouched[effect.New.Slot] = true
			}
		}
	}
	return slices.DeleteFunc(changed, func(slot uint32) bool { return !vouched[slot] })
}

// shrinkTo forgets exclusions until the encoding fits. A cut-off cannot be kept
// without all whom it spares.
func (e *exclusions) shrinkTo(size int) {
	rest := *e
	if rest.gone = nil; len(codec.Encode(e)) > size && len(codec.Encode(&rest)) > size/2 {
		e.cutOffs, e.spared = nil, nil
	}
	for len(codec.Encode(e)) > size {
		e.gone = e.gone[:min(size, len(e.gone)*63/64)]
	}
}

func (e *exclusions) denies(k *trust.Credential) error {
	if k.Admitted <= e.from && slices.Contains(e.gone, k.Slot) {
		return trust.ErrNoSuchMachine
	}
	for _, o := range e.cutOffs {
		if k.Voucher == o.signer && o.height < k.Vouched && k.Vouched <= e.from && !slices.Contains(e.spared, k.Slot) {
			return trust.ErrVouchCutOff
		}
	}
	return nil
}
