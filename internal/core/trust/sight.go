package trust

import (
	"errors"
	"slices"

	"meshlock/internal/core/roster"
)

// ErrUnproved is no verdict: the roster page that would give one has yet to come.
var ErrUnproved = errors.New("the machine's page of the roster has not come yet")

// A Sight is a verified head with as much of its roster as has been proved. That is
// enough to enforce it, though not to replay what follows. It never changes.
type Sight struct {
	Trail
	Known roster.Part
}

// Sighted joins the trail to a proof of some of its pages, and to those of other parts that still stand.
func (t Trail) Sighted(proof *roster.Proof, others ...roster.Part) (*Sight, error) {
	outline, err := roster.Outlined(t.Summary.Roster, t.Summary.Slots, proof)
	if err != nil {
		return nil, ErrWrongState
	}
	return &Sight{t, outline.With(proof, others...)}, nil
}

// With returns the same head with more pages: see roster.Part.With.
func (s *Sight) With(proof *roster.Proof, others ...roster.Part) *Sight {
	return &Sight{s.Trail, s.Known.With(proof, others...)}
}

// Shows reports whether the head is known to have a credential in its slot.
func (s *Sight) Shows(k *Credential) bool {
	entry, _ := s.Known.Entry(k.Slot)
	return entry.Occupied() && entry.Fingerprint == k.Fingerprint()
}

// Gone reports whether the head proves that an admission has ended. A missing page proves nothing.
func (s *Sight) Gone(t Target) bool {
	entry, known := s.Known.Entry(t.Slot)
	return known && t.Since() <= s.Height() && !t.occupies(entry)
}

func (t Target) occupies(entry roster.Entry) bool {
	return entry.Occupied() && entry.Occupant == t.occupant()
}

// Back returns the last checkpoint of the trail that is not above a height, as a trail.
func (t *Trail) Back(height uint64) Trail {
	if t.Height() <= height {
		return *t
	}
	above := slices.IndexFunc(t.Epochs, func(k Checkpoint) bool { return k.Header.Height > height })
	if above < 0 {
		above = len(t.Epochs)
	}
	last := t.Epochs[above-1]
	return Trail{t.Network, last, t.Epochs[:above:above], last.Header.Hash(), last.Summary.Authority.Hash()}
}
