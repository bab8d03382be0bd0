package roster

import (
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
)

// A Grant says that one signer gave a machine a tag after its admission, and when. The machine has had the tag ever since.
// A tag without a grant came with the admission or from approvers.
type Grant struct {
	Tag, Giver uint16
	Height     uint64
}

// A grant is packed into eight bytes: a bit that is set, its tag, its giver and its height.
// The bit tells it from the tags that follow in a binding's cell.
const (
	grantBytes                     = 8
	tagBits, giverBits, heightBits = 10, 11, 42
	grantMark                      = 0x80
)

// Grants are the packed grants of one machine, in the order of their tags.
type Grants string

func packGrants(grants ...Grant) Grants {
	var packed []byte
	for _, g := range grants {
		packed = binary.BigEndian.AppendUint64(packed, grantMark<<56|uint64(g.Tag)<<(giverBits+heightBits)|uint64(g.Giver)<<heightBits|g.Height)
	}
	return Grants(packed)
}

func unpackGrant(packed []byte) Grant {
	word := binary.BigEndian.Uint64(packed)
	return Grant{uint16(word>>(giverBits+heightBits)) % (1 << tagBits), uint16(word>>heightBits) % (1 << giverBits), word % (1 << heightBits)}
}

// All unpacks the grants.
func (g Grants) All() (all []Grant) {
	for ; len(g) >= grantBytes; g = g[grantBytes:] {
		all = append(all, unpackGrant([]byte(g[:grantBytes])))
	}
	return all
}

// Code implements codec.Value. Only a binding says whether the grants are well formed, so Regranted takes any.
func (g *Grants) Code(c *codec.Coder) { c.String((*string)(g), MaxTags*grantBytes) }

// Tags returns the tags of those grants that match.
func (g Grants) Tags(match func(Grant) bool) Tags {
	var numbers []uint16
	for _, grant := range g.All() {
		if match(grant) {
			numbers = append(numbers, grant.Tag)
		}
	}
	return NewTags(numbers...)
}

func anyGrant(Grant) bool { return true }

// Retagged returns the binding as amended at a height to have some tags. Those that it keeps keep their grants.
func (b Binding) Retagged(tags Tags, height uint64) Binding {
	b.Tags, b.Amended = tags, height
	b.Grants = packGrants(slices.DeleteFunc(b.Grants.All(), func(g Grant) bool { return !tags.Has(g.Tag) })...)
	return b
}

// Granted returns a binding that has been Retagged, with a signer as the giver of some of its tags.
func (b Binding) Granted(tags Tags, giver uint16) Binding {
	grants := slices.DeleteFunc(b.Grants.All(), func(g Grant) bool { return tags.Has(g.Tag) })
	for _, tag := range tags.Numbers() {
		grants = append(grants, Grant{tag, giver, b.Amended})
	}
	slices.SortFunc(grants, func(a, b Grant) int { return int(a.Tag) - int(b.Tag) })
	b.Grants = packGrants(grants...)
	return b
}

// Regranted returns a new admission's binding with the grants that its tags had in an earlier one.
func (b Binding) Regranted(grants Grants) Binding {
	for _, g := range grants.All() {
		if latest := max(b.Amended, g.Height); b.Tags.Has(g.Tag) && g.Height > 0 {
			b = b.Retagged(b.Tags, g.Height).Granted(NewTags(g.Tag), g.Giver)
			b.Amended = latest
		}
	}
	return b
}

// A note is a number of a binding that is packed as a grant of no tag. Its giver says which number it is.
const (
	noteAmended = iota
	noteUntil
	noteIdle
	notes
)

// tail returns the end of the binding's cell: each note that is not zero, the grants, and the tags that have no grant.
func (b Binding) tail() string {
	if b.Amended == 0 && b.Term == (Term{}) {
		return string(b.Tags)
	}
	var packed Grants
	for note, number := range [notes]uint64{noteAmended: b.Amended, noteUntil: b.Term.Until, noteIdle: uint64(b.Term.Idle)} {
		if number > 0 {
			packed += packGrants(Grant{TagNumbers, uint16(note), number})
		}
	}
	if b.Amended == 0 {
		return string(packed) + string(b.Tags)
	}
	return string(packed+b.Grants) + string(b.Tags.Without(b.Grants.Tags(anyGrant)))
}

// setTail is the inverse of tail.
func (b *Binding) setTail(padded []byte) {
	var numbers [notes]uint64
	grantsAt, end := 0, 0
	for ; end+grantBytes <= len(padded) && padded[end]&grantMark != 0; end += grantBytes {
		if g := unpackGrant(padded[end:]); end == grantsAt && g.Tag == TagNumbers && g.Giver < notes {
			numbers[g.Giver], grantsAt = g.Height, end+grantBytes
		}
	}
	b.Amended, b.Term = numbers[noteAmended], Term{numbers[noteUntil], uint32(numbers[noteIdle])}
	if b.Tags, b.Grants = readTags(padded[end:]), Grants(padded[grantsAt:end]); b.Grants != "" {
		b.Tags = b.Tags.With(b.Grants.Tags(anyGrant))
	}
}
