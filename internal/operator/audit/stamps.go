package audit

import (
	"fmt"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
)

// stamps reads the lists that follow the genesis, up to the empty one that ends them.
func (r reader) stamps() (all []stamp.Stamp, _ error) {
	for r.hasStamps {
		var list stamp.List
		if _, err := r.next(&list); err != nil {
			return nil, fmt.Errorf("the signers' stamps: %w", err)
		}
		if len(list) == 0 {
			break
		}
		all = append(all, list...)
	}
	return all, nil
}

// stampedHeads finds out which of the heads that stamps name lie on the log, as the log is read.
type stampedHeads map[trust.Head]bool

func newStampedHeads(stamps []stamp.Stamp) stampedHeads {
	heads := stampedHeads{}
	for _, s := range stamps {
		heads[s.Head] = false
	}
	return heads
}

func (heads stampedHeads) reach(head trust.Head) {
	if _, stamped := heads[head]; stamped {
		heads[head] = true
	}
}

func (heads stampedHeads) holds(head trust.Head) bool { return heads[head] }
