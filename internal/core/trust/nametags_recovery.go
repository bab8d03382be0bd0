package trust

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A directory begins again at a recovery, so the recovery itself says which tags the free names keep. Its approvers
// sign that list, and each refuses one that leaves out a name that it knows. The roster adds the last machine of each
// vacant slot. What remains unknown is a tag that a machine both got and lost in blocks that no approver has.

// MaxCarriedNames is the most pairs of a name and a tag that one recovery holds. They must fit a block.
const MaxCarriedNames = 100_000

// NamesOfTag are the names that keep one tag through a recovery. If there are none, the approvers free all that kept it.
type NamesOfTag struct {
	Tag   uint16
	Names []roster.NameHash
}

// Code implements codec.Value.
func (t *NamesOfTag) Code(c *codec.Coder) {
	codec.Uint(c, &t.Tag)
	codec.ListOf(c, &t.Names, MaxCarriedNames, func(c *codec.Coder, name *roster.NameHash) { c.Fixed(name[:]) })
}

// KeptUpTo returns what the directory of one head can tell of the tags that names keep at a later head.
// It cannot tell who has taken a tag off a machine since, so the name keeps that tag too.
func (d *Directory) KeptUpTo(own, later *State) (kept []KeptTag) {
	if len(later.Settings().Tags) == 0 {
		return nil
	}
	for name, tags := range d.keptTags {
		kept = append(kept, lostTags(roster.Binding{Name: name, Tags: tags}, "", always)...)
	}
	for slot := range own.Roster.Depots() {
		was, is := own.Roster.Entry(slot).Binding, later.Roster.Entry(slot)
		if !is.Occupied() || is.Binding.Identity != was.Identity {
			is.Binding.Tags = ""
		}
		kept = append(kept, lostTags(was, is.Binding.Tags, always)...)
	}
	return append(kept, later.keptByVacancies()...)
}

// Carry sets the tags that names keep through the recovery. The order of the list and any repeats make no difference.
// If they do not all fit, it frees the names of the tags that have the most.
func (r *Recovery) Carry(kept []KeptTag) {
	byTag := map[uint16][]roster.NameHash{}
	for _, k := range kept {
		byTag[k.Tag] = append(byTag[k.Tag], k.Name)
	}
	r.Kept = nil
	for _, tag := range slices.Sorted(maps.Keys(byTag)) {
		slices.SortFunc(byTag[tag], func(a, b roster.NameHash) int { return bytes.Compare(a[:], b[:]) })
		r.Kept = append(r.Kept, NamesOfTag{tag, slices.Compact(byTag[tag])})
	}
	slices.SortStableFunc(r.Kept, func(a, b NamesOfTag) int { return cmp.Compare(len(a.Names), len(b.Names)) })
	for last := len(r.Kept) - 1; r.countCarried() > MaxCarriedNames; last-- {
		r.Kept[last].Names = nil
	}
}

func (r *Recovery) countCarried() (count int) {
	for _, t := range r.Kept {
		count += len(t.Names)
	}
	return count
}

// Carried returns the tags that the recovery says names keep.
func (r *Recovery) Carried() (kept []KeptTag) {
	for _, t := range r.Kept {
		for _, name := range t.Names {
			kept = append(kept, KeptTag{name, t.Tag, true})
		}
	}
	return kept
}

// Covers reports whether the recovery carries each of some kept tags, or says that it frees the names of that tag.
func (r *Recovery) Covers(kept []KeptTag) bool {
	carried, freed := map[KeptTag]bool{}, map[uint16]bool{}
	for _, k := range r.Carried() {
		carried[k] = true
	}
	for _, t := range r.Kept {
		freed[t.Tag] = len(t.Names) == 0
	}
	return !slices.ContainsFunc(kept, func(k KeptTag) bool { return !carried[k] && !freed[k.Tag] })
}

// KeptAt returns the tags that names keep in a directory that begins again at a state, by this recovery.
func (r *Recovery) KeptAt(s *State) []KeptTag { return append(r.Carried(), s.keptByVacancies()...) }

// keptByVacancies returns the tags of the last machine of each vacant slot.
func (s *State) keptByVacancies() (kept []KeptTag) {
	for slot := range s.Roster.Slots() {
		if entry := s.Roster.Entry(slot); !entry.Occupied() {
			kept = append(kept, lostTags(entry.Binding, "", always)...)
		}
	}
	return kept
}
