package trust

import (
	"errors"

	"meshlock/internal/core/roster"
)

// ErrUnproved is no verdict: the roster page that would give one has yet to come.
var ErrUnproved = errors.New("the machine's page of the roster has not come yet")

// A Sight is all that a node has proved of the log: a whole head, and as evidence any newer checkpoints
// with some of their pages. Each slot is judged by the newest entry that is proved for it, so a
// checkpoint without pages changes no verdict. A Sight never changes.
type Sight struct {
	// Trail leads to the newest checkpoint, and Known is what is proved there.
	Trail
	Known roster.Part
	// earlier answers for the other slots. It is nil in a whole head.
	earlier *Sight
}

// At returns the newest checkpoint at which a slot's entry is proved.
func (s *Sight) At(slot uint32) *Sight {
	for s.earlier != nil && !s.Known.Knows(slot) {
		s = s.earlier
	}
	return s
}

// Whole returns the whole head, without the evidence.
func (s *Sight) Whole() *Sight {
	for s.earlier != nil {
		s = s.earlier
	}
	return s
}

// From returns the oldest checkpoint that is held at a height or above, or nil.
func (s *Sight) From(height uint64) (oldest *Sight) {
	for ; s != nil && s.Height() >= height; s = s.earlier {
		oldest = s
	}
	return oldest
}

// BindingOf returns a machine's binding at this very checkpoint, which is none if another has its slot.
// It is not known if the page is missing, or is from before the machine's move to the depot in its credential.
func (s *Sight) BindingOf(k *Credential) (_ roster.Binding, known bool) {
	entry, known := s.Known.Entry(k.Slot)
	if !known || !k.Target().occupies(entry) {
		return roster.Binding{}, known
	}
	return entry.Binding, entry.Binding.Amended == 0 && k.Revised() <= s.Height() || entry.Depot == DepotOf(k.Depot)
}

// Entry returns the newest entry that is proved for a slot.
func (s *Sight) Entry(slot uint32) roster.Entry {
	entry, _ := s.At(slot).Known.Entry(slot)
	return entry
}

// Location returns that part of the slot's Entry.
func (s *Sight) Location(slot uint32) roster.Location { return s.At(slot).Known.Location(slot) }

// Standing returns that part of the slot's Entry.
func (s *Sight) Standing(slot uint32) roster.Standing { return s.At(slot).Known.Standing(slot) }

// Parts returns the pages of each checkpoint, the newest first.
func (s *Sight) Parts() []roster.Part { return partsOf(s.layers()) }

// Sighted joins the trail to a proof of some of its pages, and knows no other slot.
func (t Trail) Sighted(proof *roster.Proof) (*Sight, error) {
	outline, err := roster.Outlined(t.Summary.Roster, t.Summary.Slots, proof)
	if err != nil {
		return nil, ErrWrongState
	}
	if err := t.requireAccess(); err != nil {
		return nil, err
	}
	return &Sight{Trail: t, Known: outline.With(proof)}, nil
}

// Shows reports whether a credential is the newest that is proved for its slot.
func (s *Sight) Shows(k *Credential) bool {
	entry := s.Entry(k.Slot)
	return entry.Occupied() && entry.Fingerprint == k.Fingerprint()
}

// Showing returns the newest checkpoint that is still held at which a credential is proved in its slot, or nil.
func (s *Sight) Showing(k *Credential) *Sight {
	for ; s != nil; s = s.earlier {
		if s = s.At(k.Slot); s.Shows(k) {
			break
		}
	}
	return s
}

// Gone reports whether the head proves that an admission has ended. A missing page proves nothing.
func (s *Sight) Gone(t Target) bool {
	at := s.At(t.Slot)
	entry, known := at.Known.Entry(t.Slot)
	return known && t.Since() <= at.Height() && !t.occupies(entry)
}

func (t Target) occupies(entry roster.Entry) bool {
	if entry.Binding.Bound() && t.HasIdentity() && entry.Binding.Identity != [8]byte(t.Identity[:]) {
		return false
	}
	return entry.Occupied() && entry.Occupant == t.occupant()
}
