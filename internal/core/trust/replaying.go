package trust

import "fmt"

// sliceSignatures take a processor about 4 ms.
const sliceSignatures = 128

// A Replaying is a Replay whose signatures are checked a slice at a time, so that the caller can do more urgent work in between.
// It gives no result before all are checked.
type Replaying struct {
	unchecked []signed
	next      *State
	applied   []Applied
}

// BeginReplay does all that Replay does, except that it leaves any large batch of signatures to Continue.
func (s *State) BeginReplay(v *Verifier, blocks []SealedBlock) (*Replaying, error) {
	r := &Replaying{next: s, applied: make([]Applied, 0, len(blocks))}
	for len(r.applied) < len(blocks) {
		var err error
		r.next, r.applied, err = r.next.replayEpoch(v, blocks[len(r.applied):], r.applied, func(signatures []signed) bool {
			if len(signatures) <= sliceSignatures {
				return v.all(signatures)
			}
			r.unchecked = append(r.unchecked, signatures...)
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// Continue checks one slice. After the last it returns what Replay would, and until then a nil State.
func (r *Replaying) Continue(v *Verifier) (*State, []Applied, error) {
	count := min(len(r.unchecked), sliceSignatures)
	if !v.all(r.unchecked[:count]) {
		return nil, nil, fmt.Errorf("blocks up to %d: %w", r.next.Height(), ErrBadSignature)
	}
	r.unchecked = r.unchecked[count:]
	if len(r.unchecked) > 0 {
		return nil, nil, nil
	}
	return r.next, r.applied, nil
}
