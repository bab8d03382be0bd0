package trust

import (
	"slices"

	"meshlock/internal/core/roster"
)

// Programs call a machine by its name, so whoever takes over a name gets its callers. A name therefore keeps the tags of
// a machine that has gone, and only a signer that may grant them all can give the name out again. It also keeps a tag that
// was taken off by a signer that may not grant it, or that signer could clear the tags first and revoke the machine afterwards.
//
// This is a rule of the directory: voters check it, and machines leave it to the seal.

// A KeptTag says whether a name keeps a tag from now on.
type KeptTag struct {
	Name roster.NameHash
	Tag  uint16
	Kept bool
}

// lostTags lists the tags that a binding has beyond those that remain.
func lostTags(b roster.Binding, remain roster.Tags, kept func(tag uint16) bool) (lost []KeptTag) {
	for _, tag := range b.Tags.Numbers() {
		if !remain.Has(tag) {
			lost = append(lost, KeptTag{b.Name, tag, kept(tag)})
		}
	}
	return lost
}

func always(uint16) bool { return true }

// KeptTags returns the tags that a name has kept. They may be more than one machine can have.
func (d *Directory) KeptTags(name roster.NameHash) roster.Tags {
	tags, known := d.keptTags[name]
	if !known && d.under != nil {
		return d.under.KeptTags(name)
	}
	return tags
}

// LoadKeptTag has a name keep a tag, or give it up.
func (d *Directory) LoadKeptTag(k KeptTag) {
	tags := slices.DeleteFunc(d.KeptTags(k.Name).Numbers(), func(tag uint16) bool { return tag == k.Tag })
	if k.Kept {
		tags = append(tags, k.Tag)
	}
	d.keptTags[k.Name] = roster.NewTags(tags...)
	if len(tags) == 0 && d.under == nil {
		delete(d.keptTags, k.Name)
	}
}

func (b *Builder) refusesName(signer SignerID, name string) Refusal {
	if b.run.mayGrant(signer, b.directory.KeptTags(NameHashOf(name)), "") {
		return 0
	}
	return ErrNameHadTags
}
