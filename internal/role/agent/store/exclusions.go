package store

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// minExclusions is more than the encoding of those that tell of no slot.
const minExclusions = 64

// exclusionsRoom is the part of a journal's half that nothing else may take.
func exclusionsRoom(room int) int { return max(room/8, leastRoom/4) }

// exclusions tell which of the credentials that the stored head, or one after it, lets in are shut out by
// a later, verified head. What they have no room to tell of a slot, its machine must prove by a page as new.
type exclusions struct {
	// from and to are the heights of the two heads.
	from, to uint64
	// gone have another machine than the stored head has, and vacant have none.
	gone, vacant slots
	// changed have another credential. The first of them have a tag each.
	changed slots
	tags    []tag
	cutOffs []cutOff
	// spared may have been re-vouched, so the old vouch stands there, as it does by a page.
	spared slots
	// pages, unless it is empty, lists the only ones that these tell of.
	pages slots
	// short says that they tell of no slot from untold on.
	short  bool
	untold uint32
}

// A tag is the start of a credential's fingerprint. For one that was re-vouched it is the start
// of the node key, since its machine may not have the head that tells it the new vouch.
type tag [4]byte

// Code implements codec.Value.
func (t *tag) Code(c *codec.Coder) { c.Fixed(t[:]) }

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

func (s slots) has(slot uint32) bool {
	_, found := slices.BinarySearch(s, slot)
	return found
}

func (s slots) below(slot uint32) slots {
	end, _ := slices.BinarySearch(s, slot)
	return s[:end]
}

type gap uint32

// Code implements codec.Value.
func (g *gap) Code(c *codec.Coder) { codec.Uint(c, g) }

// Code implements codec.Value.
func (e *exclusions) Code(c *codec.Coder) {
	(*untagged)(e).Code(c)
	e.changed.Code(c)
	codec.List(c, &e.tags, roster.MaxSlots)
	c.Bool(&e.short)
	codec.Uint(c, &e.untold)
}

// untagged is exclusions as 0.7.0 stored them.
type untagged exclusions

// Code implements codec.Value.
func (e *untagged) Code(c *codec.Coder) {
	(*exclusions)(e).codeWhole(c)
	e.pages.Code(c)
}

// codeWhole is all that 0.6.0 stored.
func (e *exclusions) codeWhole(c *codec.Coder) {
	codec.Uint(c, &e.from)
	codec.Uint(c, &e.to)
	e.gone.Code(c)
	e.vacant.Code(c)
	codec.List(c, &e.cutOffs, 4<<10)
	e.spared.Code(c)
}

// lostUpTo stands for exclusions of which only the height is known.
func lostUpTo(height uint64) exclusions { return exclusions{to: height, short: true} }

func (e *exclusions) empty() bool {
	return !e.short && len(e.gone)+len(e.vacant)+len(e.changed)+len(e.cutOffs) == 0
}

// same reports whether two are of the same heads and pages, though one may have been shrunk.
func (e *exclusions) same(other exclusions) bool {
	return e.from == other.from && e.to == other.to && slices.Equal(e.pages, other.pages)
}

// excludedBetween compares two heads. Revouched has the credentials, of any height, that are known to have been.
func excludedBetween(stored, next *trust.State, revouched []trust.Credential) exclusions {
	e := exclusions{from: stored.Height(), to: next.Height(), cutOffs: newCutOffs(stored, &next.Sight)}
	for page := range next.Roster.Pages() {
		if page >= stored.Roster.Pages() || stored.Roster.PageHash(page) != next.Roster.PageHash(page) {
			e.compare(stored, &next.Sight, page)
		}
	}
	for _, k := range revouched {
		if i, changed := slices.BinarySearch(e.changed, k.Slot); changed && next.Current(&k) == nil {
			e.tags[i] = tag(k.NodeKey[:])
		}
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
		e.compare(stored, at, page)
		if e.pages = append(e.pages, page); len(e.cutOffs) > 0 {
			e.spared = e.changed
		}
	}
	return all
}

// compare adds the slots of a page that differ.
func (e *exclusions) compare(stored *trust.State, next *trust.Sight, page uint32) {
	for slot := page * roster.PageSlots; slot < (page+1)*roster.PageSlots; slot++ {
		switch was, is := stored.Roster.Entry(slot), next.Entry(slot); {
		case is == was:
		case !is.Occupied():
			e.vacant = append(e.vacant, slot)
		default:
			if e.changed, e.tags = append(e.changed, slot), append(e.tags, tag(is.Fingerprint[:])); was.Occupied() && is.Occupant != was.Occupant {
				e.gone = append(e.gone, slot)
			}
		}
	}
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

// shrinkTo gives up tags, and then the highest slots, until the encoding fits in minExclusions or more.
func (e *exclusions) shrinkTo(size int) {
	over := func() int { return len(codec.Encode(new(*e))) - size }
	if bytes := over(); bytes > 0 {
		e.tags = e.tags[:max(0, len(e.tags)-bytes/len(tag{})-1)]
	}
	for told := slices.Sorted(slices.Values(slices.Concat(e.gone, e.vacant, e.changed))); over() > 0; {
		if len(told) == 0 {
			*e = lostUpTo(e.to)
			return
		}
		keep := min(size, len(told)*63/64)
		e.short, e.untold, told = true, told[keep], told[:keep]
		e.gone, e.vacant, e.changed, e.spared = e.gone.below(e.untold), e.vacant.below(e.untold), e.changed.below(e.untold), e.spared.below(e.untold)
	}
}

func (e *exclusions) ended(t trust.Target) bool {
	return t.Since() <= e.from && e.gone.has(t.Slot) || t.Since() <= e.to && e.vacant.has(t.Slot)
}

// settles reports whether these show a machine gone from a whole head.
func (e *exclusions) settles(t trust.Target) bool {
	return len(e.pages) == 0 && e.ended(t)
}

func (e *exclusions) denies(k *trust.Credential) error {
	if e.ended(k.Target()) {
		return trust.ErrNoSuchMachine
	}
	if len(e.pages) > 0 && !e.pages.has(k.Slot/roster.PageSlots) {
		return nil
	}
	i, changed := slices.BinarySearch(e.changed, k.Slot)
	if changed && i >= len(e.tags) || e.short && k.Slot >= e.untold {
		return trust.ErrUnproved
	}
	fingerprint := k.Fingerprint()
	current := changed && e.tags[i] == tag(fingerprint[:])
	cut := slices.ContainsFunc(e.cutOffs, func(o cutOff) bool { return k.Voucher == o.signer && o.height < k.Vouched && k.Vouched <= o.upTo })
	switch {
	case changed && e.tags[i] == tag(k.NodeKey[:]), cut && !current && e.spared.has(k.Slot):
	case cut:
		return trust.ErrVouchCutOff
	case changed && !current:
		return trust.ErrNotCurrent
	}
	return nil
}

// Excluded is whom heads or pages that were verified before a restart, and not stored, shut out. It never changes.
type Excluded struct {
	records []exclusions
	lost    *lostHead
}

// Height returns that of the highest.
func (x Excluded) Height() uint64 { return heightOf(x.records) }

// Denies returns why one of those shut a machine out, or may have, if it is above the head at which its slot is judged.
func (x Excluded) Denies(head *trust.Sight, k *trust.Credential) (err error) {
	if why := x.lost.refuses(head, k); why != nil {
		err = fmt.Errorf("%w, as of head %d, which the disk has lost", why, x.lost.Height())
		if errors.Is(why, trust.ErrNoSuchMachine) {
			return err
		}
	}
	for i := range x.records {
		if e := &x.records[i]; head.Height() < e.to {
			if why := e.denies(k); why != nil {
				if err = fmt.Errorf("%w, as of head %d, which the disk could not store or has lost", why, e.to); errors.Is(why, trust.ErrNoSuchMachine) {
					break
				}
			}
		}
	}
	return err
}

// Allay takes out of the trouble at a head each lapse that is none, since a higher head still shuts those machines out.
func (x Excluded) Allay(head *trust.Sight, t trust.Trouble) trust.Trouble {
	ahead := x.lost.ahead(head)
	t.Lapsed = slices.DeleteFunc(t.Lapsed, func(machine trust.Target) bool {
		return ahead && x.lost.denials.Blocks(machine) || x.lost.ended(head, machine) ||
			slices.ContainsFunc(x.records, func(e exclusions) bool { return head.At(machine.Slot).Height() < e.to && e.ended(machine) })
	})
	t.Unremoved = slices.DeleteFunc(t.Unremoved, func(id trust.SignerID) bool { return ahead && x.lost.denials.Suspends(id) })
	return t
}
