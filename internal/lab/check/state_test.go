package check

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/lab/record"
)

func TestANewcomerOwesACredentialOnceItHasReportedOne(t *testing.T) {
	const beforeReceipt, afterReceipt = joinHeight + 0.005, joinHeight + 0.02
	bare := func(seconds float64, height uint64) record.Start {
		return record.Start{Machine: joiner, At: at(seconds), Height: height}
	}
	k := newFixture().credentials[joinHeight][joiner]
	whole := bare(beforeReceipt-0.001, joinHeight)
	whole.Key, whole.Credential = k.NodeKey, codec.Encode(k)
	mismatched := whole
	mismatched.Key[0] ^= 1
	for name, c := range map[string]struct {
		restarts []record.Start
		broken   int
	}{
		"none before the receipt":                     {[]record.Start{bare(beforeReceipt, joinHeight)}, 0},
		"a whole one before the receipt":              {[]record.Start{whole}, 0},
		"a wrong one before the receipt":              {[]record.Start{mismatched}, 1},
		"none after a start with one":                 {[]record.Start{whole, bare(beforeReceipt, joinHeight)}, 1},
		"none after the receipt":                      {[]record.Start{bare(afterReceipt, joinHeight)}, 1},
		"none after the receipt, below its admission": {[]record.Start{bare(afterReceipt, 0)}, 1},
	} {
		f := newFixture()
		f.Starts = append(f.Starts, c.restarts...)
		if p4 := f.check(t).Promises["P4"]; p4.Broken != c.broken {
			t.Errorf("with %s, P4 says %q", name, p4.Examples)
		}
	}
}
