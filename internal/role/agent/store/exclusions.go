package store

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	// maxExclusions bounds the encoding of one head's, and minExclusions is more than that of none.
	maxExclusions = 4 << 10
	minExclusions = 64
)

// exclusionsRoom is the part of a journal's half that nothing else may take.
func exclusionsRoom(room int) int { return max(room/8, leastRoom/4) }

// exclusions names machines that the stored head, or one after it, lets in and a later,
// verified head shuts out. It may leave some out, but never names another.
type exclusions struct {
	// from and to are the heights of the two heads.
	from, to uint64
	// gone lost the machine that the stored head has, and passing one that was admitted since.
	gone, passing slots
	cutOffs       []cutOff
	// spared may have been re-vouched. On a full disk they restart with the old vouch.
	spared slots
	// pages, unless it is empty, lists the only ones to which the cut-offs apply.
	pages slots
	// table is the later head's roster. It is not stored.
	table roster.Roster
}

// A cutOff ends a signer's vouches above a height, and up to another.
type cutOff struct {
	signer       trust.SignerID
	height, upTo uint64
}

// Code implements codec.Value.
func (o *cutOff) Code(c *codec.Coder) {
	codec.Uint(c, &o.signer)
	codec.Uint(c, &o.height)
	codec.Uint(c, &o.upTo)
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
	e.codeWhole(c)
	e.pages.Code(c)
}

// codeWhole is enough for a whole head's.
func (e *exclusions) codeWhole(c *codec.Coder) {
	codec.Uint(c, &e.from)
	codec.Uint(c, &e.to)
	e.gone.Code(c)
	e.passing.Code(c)
	codec.List(c, &e.cutOffs, maxExclusions)
	e.spared.Code(c)
}

// excludedBetween compares two heads. Applied is the blocks between, or nil after a jump.
func excludedBetween(stored, next *trust.State, applied []trust.Applied, earlier *exclusions) exclusions {
	e := exclusions{from: stored.Height(), to: next.Height(), cutOffs: newCutOffs(stored, &next.Sight), table: next.Roster}
	var changed slots
	for page := range next.Roster.Pages() {
		if page >= stored.Roster.Pages() || stored.Roster.PageHash(page) != next.Roster.PageHash(page) {
			changed = append(changed, e.compare(stored, &next.Sight, page)...)
		}
	}
	switch {
	case len(e.cutOffs) == 0:
	case len(applied) == 0:
		e.afterJump(changed, earlier)
	default:
		e.spared = revouched(applied)
	}
	return e
}

// excludedByPages compares a head with each checkpoint of some evidence, in the pages that are judged there.
func excludedByPages(stored *trust.State, sight *trust.Sight) (all []exclusions) {
	for page := range roster.PagesFor(sight.Summary.Slots) {
		at := sight.At(page * roster.PageSlots)
		if at.Known.Whole() {
			continue
		}
		i := slices.IndexFunc(all, func(e exclusions) bool { return e.to == at.Height() })
		if i < 0 {
			i, all = len(all), append(all, exclusions{from: stored.Height(), to: at.Height(), cutOffs: newCutOffs(stored, at)})
		}
		e := &all[i]
		if changed := e.compare(stored, at, page); len(e.cutOffs) > 0 {
			e.pages = append(e.pages, page)
			e.afterJump(append(e.spared, changed...), new(exclusions))
		}
	}
	return all
}

// compare adds those who have gone from a page, and returns those who have stayed with another credential.
func (e *exclusions) compare(stored *trust.State, next *trust.Sight, page uint32) (changed slots) {
	for slot := page * roster.PageSlots; slot < (page+1)*roster.PageSlots; slot++ {
		switch was, is := stored.Roster.Entry(slot), next.Entry(slot); {
		case !was.Occupied():
			if !is.Occupied() && is != was {
				e.passing = append(e.passing, slot)
			}
		case !is.Occupied() || is.Occupant != was.Occupant:
			e.gone = append(e.gone, slot)
		case is.Fingerprint != was.Fingerprint:
			changed = append(changed, slot)
		}
	}
	return changed
}

// afterJump limits the cut-offs, since nothing tells which newcomers were re-vouched.
// What an earlier record knew still stands for those that have not changed since its roster.
func (e *exclusions) afterJump(changed slots, earlier *exclusions) {
	e.spared = changed
	var since slots
	for slot := range earlier.table.Slots() {
		if was, is := earlier.table.Entry(slot), e.table.Entry(slot); is.Occupied() && is != was {
			since = append(since, slot)
		}
	}
	for i := range e.cutOffs {
		o := &e.cutOffs[i]
		o.upTo = e.from
		for _, known := range earlier.cutOffs {
			if known.signer == o.signer && known.upTo > e.from && earlier.table.Slots() > 0 {
				o.upTo, e.spared = known.upTo, slices.Concat(changed, since, earlier.spared)
			}
		}
	}
	slices.Sort(e.spared)
	e.spared = slices.Compact(e.spared)
}

func newCutOffs(stored *trust.State, next *trust.Sight) (cutOffs []cutOff) {
	before := stored.Authority().Signers
	for id, signer := range next.Authority().Signers {
		is := signer.HandOver
		if is != nil && (id >= len(before) || before[id].HandOver == nil || is.CutOff.Height < before[id].HandOver.CutOff.Height) {
			cutOffs = append(cutOffs, cutOff{trust.SignerID(id), is.CutOff.Height, next.Height()})
		}
	}
	return cutOffs
}

func revouched(applied []trust.Applied) (renewed slots) {
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if k := effect.New; k != nil && k.Vouched == applied[i].Header.Height && k.Vouched > k.Admitted {
				renewed = append(renewed, k.Slot)
			}
		}
	}
	slices.Sort(renewed)
	return slices.Compact(renewed)
}

// shrinkTo forgets exclusions until the encoding fits. A cut-off cannot be kept
// without all whom it spares.
func (e *exclusions) shrinkTo(size int) {
	rest := *e
	if rest.gone, rest.passing = nil, nil; len(codec.Encode(e)) > size && len(codec.Encode(&rest)) > size/2 {
		e.cutOffs, e.spared, e.pages = nil, nil, nil
	}
	for len(codec.Encode(e)) > size {
		longer := &e.gone
		if len(e.passing) > len(e.gone) {
			longer = &e.passing
		}
		*longer = (*longer)[:min(size, len(*longer)*63/64)]
	}
}

func (e *exclusions) denies(k *trust.Credential) error {
	if k.Admitted <= e.from && slices.Contains(e.gone, k.Slot) || k.Admitted <= e.to && slices.Contains(e.passing, k.Slot) {
		return trust.ErrNoSuchMachine
	}
	if len(e.pages) > 0 && !slices.Contains(e.pages, k.Slot/roster.PageSlots) {
		return nil
	}
	for _, o := range e.cutOffs {
		if k.Voucher == o.signer && o.height < k.Vouched && k.Vouched <= o.upTo && !slices.Contains(e.spared, k.Slot) {
			return trust.ErrVouchCutOff
		}
	}
	return nil
}

// Excluded is whom heads or pages that were verified before a restart, and not stored, shut out. It never changes.
type Excluded struct{ records []exclusions }

// Denies returns why one of those shut a machine out, if it is above the head at which its slot is judged.
func (x Excluded) Denies(head *trust.Sight, k *trust.Credential) error {
	for i := range x.records {
		if e := &x.records[i]; head.Height() < e.to {
			if err := e.denies(k); err != nil {
				return fmt.Errorf("%w, as of head %d, which the disk could not store", err, e.to)
			}
		}
	}
	return nil
}
