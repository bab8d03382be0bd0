package sealing

import (
	"crypto/rand"
	"testing"
)

func (f *fixture) rollCall() *RollCall { return NewRollCall(rand.Reader, f.ballot.verifier) }

func (s *testSigner) hear(f *fixture, call *RollCall, reports ...Report) {
	for _, report := range reports {
		call.Add(f.head, &report)
		must(s.t, s.CatchUp(call, always))
	}
}

func TestEmptyDiskAdoptsTheRoundAndLockBeforeVoting(t *testing.T) {
	f := newFixture(t, 4)
	locked, ahead := f.signer(1, nil), f.starting(2, nil)
	locked.expect(Signed, f.commit(1, f.blocks[0]))
	locked.expect(Conflict, f.prepare(2, f.blocks[1]))

	s, call := f.starting(0, nil), f.rollCall()
	s.hear(f, call, locked.Report(call.Nonce), locked.Report(call.Nonce))
	s.expect(NotYet, f.prepare(0, f.blocks[1]))
	s.hear(f, call, ahead.Report(call.Nonce))
	if !s.Ready() {
		t.Fatal("not ready after a quorum")
	}
	s = f.signer(0, s.saved)
	s.expect(Conflict, f.prepare(1, f.blocks[0]))
	s.expect(Conflict, f.prepare(2, f.blocks[1]))
	s.expect(Signed, f.prepare(2, f.blocks[0]))
}

func TestRelayCannotReplayOrTrimReports(t *testing.T) {
	f := newFixture(t, 4)
	locked := f.signer(1, nil)
	locked.expect(Signed, f.commit(1, f.blocks[0]))
	tampers := map[string]func(*Report){
		"old nonce":     func(r *Report) { *r = locked.Report(Nonce{}) },
		"hidden lock":   func(r *Report) { r.Standing.Lock = nil },
		"lower round":   func(r *Report) { r.Standing.Opening = Opening{} },
		"lower height":  func(r *Report) { r.Height-- },
		"another key":   func(r *Report) { r.Key = f.keys[3].Public() },
		"missing proof": func(r *Report) { r.Standing.Opening.Votes = nil },
		"another body": func(r *Report) {
			lock := *r.Standing.Lock
			lock.Block.Body = []byte("other")
			r.Standing.Lock = &lock
		},
	}
	for name, tamper := range tampers {
		s, call := f.starting(0, nil), f.rollCall()
		report := locked.Report(call.Nonce)
		tamper(&report)
		if s.hear(f, call, f.signer(2, nil).Report(call.Nonce), report); s.Ready() {
			t.Fatalf("%s: counted", name)
		}
		if s.hear(f, call, locked.Report(call.Nonce)); !s.Ready() || s.Standing().Lock == nil {
			t.Fatalf("%s: the true report did not count afterwards", name)
		}
	}
}

func TestHigherHeadCountsOnlyOnceItIsHeld(t *testing.T) {
	f := newFixture(t, 4)
	later := f.after(f.blocks[0])
	ahead, boaster := later.signer(1, nil), f.signer(3, nil)
	ahead.expect(Signed, later.commit(0, later.blocks[1]))
	boaster.record.Height = 1 << 60

	s, call := f.starting(0, nil), f.rollCall()
	s.hear(f, call, boaster.Report(call.Nonce), ahead.Report(call.Nonce), f.signer(2, nil).Report(call.Nonce))
	if s.Ready() {
		t.Fatal("ready while behind")
	}
	s.Advance(later.head)
	must(t, s.CatchUp(call, always))
	s.expect(Conflict, later.prepare(1, later.blocks[0]))
}

// A receipt can leave before any signer has seen its seal. A coordinator that
// then loses every disk must find the same block again.
func TestRollCallAndDriverSealAForgottenBlockAgain(t *testing.T) {
	f := newFixture(t, 12)
	signers := f.signers(12)
	first := f.table()
	first.seat(signers[:8]...)
	first.drive(f.blocks[0], 0)

	call := f.rollCall()
	for _, s := range signers[4:] {
		report := s.Report(call.Nonce)
		call.Add(f.head, &report)
	}
	standing, ok := call.Result(f.head)
	if !ok {
		t.Fatal("no result from a quorum")
	}
	second := f.table()
	second.seat(signers[4:]...)
	second.send(second.driver.Resume(standing))
	second.expect(f.blocks[0], second.drive(nil, 0))
}

func always() bool { return true }
