package trust_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// BenchmarkWave is what each of 40,000 machines does for one revocation, alone
// or behind two rotations and an admission.
func BenchmarkWave(b *testing.B) {
	n := trusttest.New(1, 12)
	n.Verifier = nil
	ms := n.Enrol(0, "oslo", 40000)
	busy := n.State
	n.Commit(n.Rotate(ms[100]))
	n.Commit(n.Rotate(ms[30000]))
	n.Enrol(2, "oslo", 1)
	quiet := n.State
	n.Commit(n.Revoke(1, ms[20000]))
	for name, parent := range map[string]*trust.State{"alone": quiet, "busy": busy} {
		b.Run(name, func(b *testing.B) {
			v := new(trust.Verifier)
			b.ReportAllocs()
			for b.Loop() {
				if _, _, err := parent.Replay(v, n.Blocks[parent.Height():]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkBacklog is a machine that finds 30 blocks waiting, in the usual mix.
func BenchmarkBacklog(b *testing.B) {
	n := trusttest.New(1, 12)
	n.Verifier = nil
	ms := n.Enrol(0, "oslo", 40000)
	parent, v := n.State, new(trust.Verifier)
	for i := range 30 {
		switch m := ms[i*1300]; i % 5 {
		case 0:
			n.Enrol(2, "oslo", 1)
		case 1:
			n.Commit(n.Revoke(1, m))
		default:
			n.Commit(n.Rotate(m))
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := parent.Replay(v, n.Blocks[parent.Height():]); err != nil {
			b.Fatal(err)
		}
	}
}
