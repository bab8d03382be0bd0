package sealing

import (
	"cmp"
	"fmt"

	"meshlock/internal/core/codec"
)

// Record returns the voter's record, in the form that it is saved in.
func (v *Voter) Record() []byte { return codec.Encode(&v.record) }

// Recall takes a record that the voter once saved on its present head, if that is later than its own.
// It must come before any request on that head.
func (v *Voter) Recall(saved []byte) error {
	var r record
	if err := codec.Decode(saved, &r); err != nil {
		return fmt.Errorf("copy of the record of votes: %w", err)
	}
	own := &v.record
	if r.Height != own.Height || cmp.Or(cmp.Compare(r.Opening.Round, own.Opening.Round), cmp.Compare(r.locks(), own.locks()), cmp.Compare(r.prepares(), own.prepares())) <= 0 {
		return nil
	}
	return v.save(r)
}

// Within a round, locks and prepares only grow.

func (r *record) locks() uint64 {
	if r.Lock == nil {
		return 0
	}
	return r.Lock.Prepares.Round + 1
}

func (r *record) prepares() int {
	if r.Prepared == nil {
		return 0
	}
	return 1
}
