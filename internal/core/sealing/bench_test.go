package sealing

import "testing"

// BenchmarkHappyPath times each side's share of one seal by twelve signers,
// without disk, network or the check of the block's updates.
func BenchmarkHappyPath(b *testing.B) {
	f := newFixture(b, 12)
	requests := []Request{f.prepare(0, f.blocks[0]), f.commit(0, f.blocks[0])}
	requests[1].Block = nil
	b.Run("signer", func(b *testing.B) {
		for b.Loop() {
			s := f.signer(0, nil)
			s.expect(Signed, requests[0])
			s.expect(Signed, requests[1])
		}
	})
	b.Run("leader", func(b *testing.B) {
		var replies []delivery
		signers := f.signers(12)
		for _, request := range requests {
			for _, s := range signers {
				reply := s.handle(request)
				replies = append(replies, delivery{from: s.id, reply: &reply})
			}
		}
		for b.Loop() {
			d := NewDriver(f.head, f.ballot.verifier)
			d.Propose(f.blocks[0])
			for _, r := range replies {
				d.Receive(r.from, r.reply)
			}
			f.expect(f.blocks[0], d.Sealed())
		}
	})
}
