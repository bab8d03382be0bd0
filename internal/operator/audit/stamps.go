package audit

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// A StampsError says that a time chooses no head. The log itself is sound.
type StampsError struct {
	// Block Later is stamped before block Earlier.
	Earlier, Later uint64
}

func (e *StampsError) Error() string {
	return fmt.Sprintf("the coordinator's stamps around that time go backwards: block %d is stamped before block %d", e.Later, e.Earlier)
}

// stamps checks the two blocks on either side of a time. The one before must not be
// stamped below any earlier block, nor the one after above any later block.
type stamps struct {
	// latest has the highest stamp up to the chosen head, and next follows that head.
	latest   trust.Header
	next     *trust.Header
	disorder *StampsError
}

// before takes each block up to the chosen head.
func (s *stamps) before(h trust.Header) {
	if h.Time < s.latest.Time {
		s.disorder = &StampsError{s.latest.Height, h.Height}
	} else {
		s.latest, s.disorder = h, nil
	}
}

// after takes each block above the chosen head.
func (s *stamps) after(h trust.Header) {
	if s.next == nil {
		s.next = new(h)
	} else if h.Time < s.next.Time && s.disorder == nil {
		s.disorder = &StampsError{s.next.Height, h.Height}
	}
}
