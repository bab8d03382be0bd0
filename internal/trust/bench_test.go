package trust_test

import (
	"testing"

	"meshlock/internal/trust"
	"meshlock/internal/trust/trusttest"
)

// BenchmarkOneBlock is what each of 40,000 machines does for one revocation.
func BenchmarkOneBlock(b *testing.B) {
	n := trusttest.New(1, 12)
	n.Verifier = nil
	m := n.Enrol(0, "oslo", 40000)[20000]
	parent, v := n.State, new(trust.Verifier)
	blocks := []trust.SealedBlock{n.Commit(n.Revoke(1, m)).SealedBlock}
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := parent.Replay(v, blocks); err != nil {
			b.Fatal(err)
		}
	}
}
