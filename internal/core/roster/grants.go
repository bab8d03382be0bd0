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

// All unpacks the grants.
func (g Grants) All() (all []Grant) {
	for ; len(g) >= grantBytes; g = g[grantBytes:] {
		word := binary.BigEndian.Uint64([]byte(g[:grantBytes]))
		all = append(all, Grant{uint16(word>>(giverBits+heightBits)) % (1 << tagBits), uint16(word>>heightBits) % (1 << giverBits), word % (1 << heightBits)})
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

// tail returns the end of the binding's cell. If the machine has been amended, that begins with the
// height, in the form of a grant of no tag, and the grants. Then come the tags that have no grant.
func (b Binding) tail() string {
	if b.Amended == 0 {
		return string(b.Tags)
	}
	return string(packGrants(Grant{Tag: TagNumbers, Height: b.Amended})+b.Grants) + string(b.Tags.Without(b.Grants.Tags(anyGrant)))
}

// setTail is the inverse of tail.
func (b *Binding) setTail(padded []byte) {
	end := 0
	for end+grantBytes <= len(padded) && padded[end]&grantMark != 0 {
		end += grantBytes
	}
	b.Tags, b.Grants, b.Amended = readTags(padded[end:]), "", 0
	if end > 0 {
		b.Amended, b.Grants = Grants(padded[:grantBytes]).All()[0].Height, Grants(padded[grantBytes:end])
		b.Tags = b.Tags.With(b.Grants.Tags(anyGrant))
	}
}
