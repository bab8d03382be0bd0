package traffic

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

// expectMiss reports whether a figure is over its limit, as docs/known-issues.md says it can be. One that is over atWorst fails the test.
func expectMiss[F time.Duration | float64](t *testing.T, what string, got, limit, atWorst F) {
	t.Helper()
	switch {
	case got <= limit:
		t.Log("open, but passed: see docs/known-issues.md")
	case got > atWorst || *knownMisses:
		t.Errorf("%s: %v, and the limit is %v", what, got, limit)
	default:
		t.Logf("expected failure: %s: %v, and the limit is %v", what, got, limit)
	}
}

// This is an expected failure. Each chunk from the roots keeps the others waiting, though their line could carry the block in 3 s.
// The limit is that of a dripping replica.
func TestADepotGetsALargeBlockPastTwoRootsThatDripIt(t *testing.T) {
	t.Parallel()
	r := newDepotRun(t, 1, 1000, 0)
	r.settle()
	r.begin(thin)
	for _, root := range r.members[:2] {
		root.Uplink = &sim.Uplink{BytesPerSecond: 4000}
	}
	r.members = r.members[2:]
	before := r.issuer.Ledger().State().Height()
	_, denialBytes := r.revokeThousand()
	r.RunUntil(4*time.Minute, func() bool { return r.holds(before + 1) })
	limit := r.timeFor(denialBytes+r.sealedSince(before))*3/2 + 20*time.Second
	expectMiss(t, "the block's time", r.Elapsed()-r.began, limit, 3*time.Minute)
}
