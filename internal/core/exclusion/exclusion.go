// Package exclusion lists whom a verified head shuts out, for a machine whose disk is too full to store that head.
//
// A [List] compares the head with an earlier one that the disk does hold. It names the slots that were emptied, the signers'
// new cut-offs, and four bytes of each changed credential, so it is about a tenth of the size of the changes themselves.
// A list only ever refuses. A peer must still pass the gate at a head or a page that the machine has verified.
package exclusion

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// exclusions tell which of the credentials that the stored head, or one after it, lets in are shut out by
// a later, verified head. What they have no room to tell of a slot, its machine must prove by a page as new.
type exclusions struct {
	// from and to are the heights of the two heads.
	from, to uint64
	// gone have another machine than the stored head has, and vacant have none.
	gone, vacant slots
	// changed have another credential. The first of them have a tag each. That of a suspended machine is zero.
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
	// backed says that it also ends the vouches that the signer backs.
	backed bool
}

func (o cutOff) ends(k *trust.Credential) bool {
	return (k.Voucher == o.signer || o.backed && k.RestsOn(o.signer)) && o.height < k.Vouched && k.Vouched <= o.upTo
}

// Code implements codec.Value.
func (o *cutOff) Code(c *codec.Coder) {
	if backed := trust.CodeMarked(c, &o.signer, o.backed); c.Decoding() {
		o.backed = backed
	}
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
	if !c.Decoding() {
		return
	}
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

func (e *exclusions) empty() bool {
	return !e.short && len(e.gone)+len(e.vacant)+len(e.changed)+len(e.cutOffs) == 0
}

// same reports whether two are of the same heads and pages, though one may have been shrunk.
func (e *exclusions) same(other exclusions) bool {
	return e.from == other.from && e.to == other.to && slices.Equal(e.pages, other.pages)
}

func (e *exclusions) ended(slot uint32, admitted uint64) bool {
	return admitted <= e.from && e.gone.has(slot) || admitted <= e.to && e.vacant.has(slot)
}

func (e *exclusions) denies(k *trust.Credential) error {
	if e.ended(k.Slot, k.Target().Since()) {
		return trust.ErrNoSuchMachine
	}
	if len(e.pages) > 0 && !e.pages.has(k.Slot/roster.PageSlots) {
		return nil
	}
	i, changed := slices.BinarySearch(e.changed, k.Slot)
	if changed && i >= len(e.tags) || e.short && k.Slot >= e.untold {
		return trust.ErrUnproved
	}
	if changed && e.tags[i] == (tag{}) {
		return trust.ErrSuspended
	}
	fingerprint := k.Fingerprint()
	current := changed && e.tags[i] == tag(fingerprint[:])
	cut := slices.ContainsFunc(e.cutOffs, func(o cutOff) bool { return o.ends(k) })
	switch {
	case changed && e.tags[i] == tag(k.NodeKey[:]), cut && !current && e.spared.has(k.Slot):
	case cut:
		return trust.ErrVouchCutOff
	case changed && !current:
		return trust.ErrNotCurrent
	}
	return nil
}

// List is whom a machine has shut out by heads or pages that it verified and could not store. Its methods never change it.
type List struct {
	records []exclusions
}

// Code implements codec.Value.
func (x *List) Code(c *codec.Coder) { codec.List(c, &x.records, 1<<16) }

// DecodeUntagged reads the format of 0.7.0.
func (x *List) DecodeUntagged(c *codec.Coder) {
	var found []untagged
	codec.List(c, &found, 1<<16)
	for _, one := range found {
		x.records = append(x.records, exclusions(one))
	}
}

// DecodeSingle reads the format of 0.6.0.
func (x *List) DecodeSingle(c *codec.Coder) {
	x.records = make([]exclusions, 1)
	x.records[0].codeWhole(c)
}

// From returns the height of the highest stored head that the list was compared with.
func (x List) From() (height uint64) {
	for i := range x.records {
		height = max(height, x.records[i].from)
	}
	return height
}

// With joins two, and leaves out the records that tell nothing new.
func (x List) With(more List) (joined List) {
	for _, e := range slices.Concat(x.records, more.records) {
		if !e.empty() && !slices.ContainsFunc(joined.records, e.same) {
			joined.records = append(joined.records, e)
		}
	}
	return joined
}

// Above leaves out what a head of some height makes needless.
func (x List) Above(height uint64) List {
	return List{slices.DeleteFunc(slices.Clone(x.records), func(e exclusions) bool { return e.to <= height })}
}

// Height returns that of the highest head that it tells of.
func (x List) Height() (height uint64) {
	for i := range x.records {
		height = max(height, x.records[i].to)
	}
	return height
}

// Denies returns why one of those shut a machine out, or may have, if it is above the head at which its slot is judged.
func (x List) Denies(head *trust.Sight, k *trust.Credential) (err error) {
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
func (x List) Allay(head *trust.Sight, t blocklist.Trouble) blocklist.Trouble {
	t.Lapsed = slices.DeleteFunc(t.Lapsed, func(machine trust.Ref) bool {
		return slices.ContainsFunc(x.records, func(e exclusions) bool {
			return head.At(machine.Slot).Height() < e.to && e.ended(machine.Slot, machine.Seen)
		})
	})
	return t
}
