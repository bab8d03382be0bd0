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

func TestTheModelReadsTokensAndSettings(t *testing.T) {
	f := newFixture()
	f.net.Commit(f.net.Record(1, &trust.TokenBatch{Tokens: []trust.TokenTerms{{Key: f.machines[intruder].Identity.Public(), Uses: 1}}}))
	f.net.Commit(f.net.Set(func(s *trust.Settings) { s.ExpireAfter = 86400 }))
	if r := f.check(t); r.Promises["P1"].Broken+r.Promises["P2"].Broken > 0 {
		t.Errorf("P1 says %q, and P2 %q", r.Promises["P1"].Examples, r.Promises["P2"].Examples)
	}
}

func TestOneReceiptCoversACommandsEarlierBlocksButNoLaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		named       int // which of the two blocks the receipt names
		sameCommand bool
		broken      bool
	}{
		"the last block":            {1, true, false},
		"the first block":           {0, true, true},
		"another command's receipt": {1, false, true},
	} {
		f := newFixture()
		for _, id := range []record.MachineID{remote, rotator} {
			f.commit(record.Revoke, f.machines[id], f.net.Revoke(1, f.machines[id]))
		}
		submissions, receipts := f.Submissions[len(f.Submissions)-2:], f.Receipts[len(f.Receipts)-2:]
		shared := receipts[c.named]
		for i := range receipts {
			receipts[i], receipts[i].Submission = shared, submissions[i].ID
		}
		if c.sameCommand {
			submissions[1].Due = submissions[0].Due
		}
		if p2 := f.check(t).Promises["P2"]; (p2.Broken > 0) != c.broken {
			t.Errorf("with %s, P2 says %q", name, p2.Examples)
		}
	}
}
