package check

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
)

func TestRotationsThatShareAKeyAreCounted(t *testing.T) {
	c := &checker{updates: map[uint64]*update{}}
	for id, key := range []byte{1, 2, 2, 2, 3, 0, 0} { // 0 is a receipt that names no update
		c.updates[uint64(id)] = &update{record.Submission{Kind: record.Rotate}, &record.Receipt{Update: trust.Hash{key}}}
	}
	if shared := c.sharedRotations(); shared != 2 {
		t.Fatalf("%d shared", shared)
	}
}
