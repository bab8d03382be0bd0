package roster

import (
	"encoding/binary"
	"slices"
)

// A Grant says who gave a machine a tag after its admission, and when. The machine has had the tag ever since.
// A tag without a grant came with the admission, so the credential says the same of it.
type Grant struct {
	Tag uint16
	// Giver is a signer's number, or Approvers.
	Giver  uint16
	Height uint64
}

// Approvers is the Giver of a tag that an approved change gave. No signer has this number.
const Approvers = 1<<giverBits - 1

// A grant is packed into eight bytes: a bit that is set, its tag, its giver and its height.
// The bit tells it from the tags that follow in a binding's cell.
const (
	grantBytes                     = 8
	tagBits, giverBits, heightBits = 10, 11, 42
	grantMark                      = 0x80
)

// Grants are the packed grants of one machine's tags.
type Grants string

// NewGrants packs up to MaxTags grants, which must be in the order of their tags.
func NewGrants(grants ...Grant) Grants {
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

// Of returns the grant of a tag, if it has one.
func (g Grants) Of(tag uint16) (_ Grant, found bool) {
	for _, grant := range g.All() {
		if grant.Tag == tag {
			return grant, true
		}
	}
	return Grant{}, false
}

// Retagged returns the binding with other tags. Those that it had before keep their grants, and the others get new ones.
func (b Binding) Retagged(tags Tags, giver uint16, height uint64) Binding {
	var grants []Grant
	for _, tag := range tags.Numbers() {
		if grant, found := b.Grants.Of(tag); found {
			grants = append(grants, grant)
		} else if !b.Tags.Has(tag) {
			grants = append(grants, Grant{tag, giver, height})
		}
	}
	b.Tags, b.Grants = tags, NewGrants(grants...)
	return b
}

// TagsWithout returns the binding's tags, less those whose grants are void.
func (b Binding) TagsWithout(void func(Grant) bool) Tags {
	if b.Grants == "" {
		return b.Tags
	}
	return NewTags(slices.DeleteFunc(b.Tags.Numbers(), func(tag uint16) bool {
		grant, found := b.Grants.Of(tag)
		return found && void(grant)
	})...)
}

// packedTags returns the end of the binding's cell: its grants, and then the tags that have none.
func (b Binding) packedTags() string {
	return string(b.Grants) + string(b.TagsWithout(func(Grant) bool { return true }))
}

// unpackTags is the inverse of packedTags.
func unpackTags(padded []byte) (Tags, Grants) {
	end := 0
	for end+grantBytes <= len(padded) && padded[end]&grantMark != 0 {
		end += grantBytes
	}
	tags, grants := readTags(padded[end:]), Grants(padded[:end])
	if grants == "" {
		return tags, ""
	}
	numbers := tags.Numbers()
	for _, grant := range grants.All() {
		numbers = append(numbers, grant.Tag)
	}
	return NewTags(numbers...), grants
}
