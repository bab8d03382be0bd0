package sealing

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func TestRepeatedRequestGetsTheSameVoteAndWritesNothing(t *testing.T) {
	f := newFixture(t, 4)
	s := f.signer(0, nil)
	for _, request := range []Request{f.prepare(0, f.blocks[0]), f.commit(0, f.blocks[0])} {
		first := s.expect(Signed, request)
		s = f.signer(0, s.saved)
		if again := s.expect(Signed, request); again.Signature != first.Signature || s.saves != 0 {
			t.Fatalf("step %d: the vote changed, or cost %d writes", request.Step, s.saves)
		}
	}
}

func TestLockYieldsOnlyToPreparesBetweenItAndTheRound(t *testing.T) {
	f := newFixture(t, 4)
	locked, rival := f.blocks[0], f.blocks[1]
	for unlockRound, want := range []Outcome{Conflict, Conflict, Signed, Invalid, Invalid} {
		s := f.signer(0, nil)
		s.expect(Signed, f.commit(1, locked))
		request := f.prepare(3, rival)
		s.expect(Conflict, request)
		unlock := f.quorum(StepPrepare, uint64(unlockRound), rival)
		request.Unlock = &unlock
		s.expect(want, request)
		if got := f.signer(0, s.saved).Standing(); got.Opening.Round != 3 || got.Lock.Prepares.Round != 1 {
			t.Fatalf("on disk: round %d, lock of round %d", got.Opening.Round, got.Lock.Prepares.Round)
		}
	}
}

func TestForgedProofsChangeNothing(t *testing.T) {
	f := newFixture(t, 4)
	block := f.blocks[0]
	forgeries := map[string]func(*Request){
		"too few":          func(r *Request) { r.Opening.Votes = r.Opening.Votes[:2] },
		"one signer twice": func(r *Request) { r.Opening.Votes[1] = r.Opening.Votes[0] },
		"unknown signer":   func(r *Request) { r.Opening.Votes[2].Signer = 9 },
		"bad signature":    func(r *Request) { r.Opening.Votes[1].Signature[0]++ },
		"skipped round":    func(r *Request) { r.Opening.Round++ },
		"another step":     func(r *Request) { r.Opening.Votes = f.quorum(StepCommit, 1, block).Votes },
	}
	for name, forge := range forgeries {
		for _, request := range []Request{f.prepare(1, block), f.commit(1, block)} {
			forge(&request)
			s := f.signer(0, nil)
			if reply := s.handle(request); reply.Outcome != Invalid || reply.Reason == "" || s.saves != 0 {
				t.Errorf("%s at step %d: %+v after %d writes", name, request.Step, reply, s.saves)
			}
		}
	}
}

func TestBlockWithAnotherBodyIsNeverLocked(t *testing.T) {
	f := newFixture(t, 4)
	swapped := *f.blocks[0]
	swapped.Body = append(slices.Clone(swapped.Body), 0)
	s := f.signer(0, nil)
	s.expect(Invalid, f.prepare(0, &swapped))
	commit := f.commit(0, f.blocks[0])
	commit.Block = &swapped
	s.expect(Invalid, commit)
	commit.Block = nil
	s.expect(NeedBlock, commit)
}

func TestDislikedBlockIsRefusedUnlessAQuorumPreparedIt(t *testing.T) {
	f := newFixture(t, 4)
	s := f.signer(0, nil)
	s.dislike = errors.New("suspended key " + strings.Repeat("é", MaxReason))
	if reply := s.expect(Invalid, f.prepare(0, f.blocks[0])); !strings.HasPrefix(reply.Reason, "suspended key") {
		t.Fatalf("reason %q", reply.Reason)
	}
	request, unlock := f.prepare(1, f.blocks[0]), f.quorum(StepPrepare, 0, f.blocks[0])
	request.Unlock = &unlock
	s.expect(Signed, request)
}

func TestFailedSaveLetsNoVoteOut(t *testing.T) {
	f := newFixture(t, 4)
	s := f.signer(0, nil)
	s.saveErr = errors.New("disk full")
	for _, block := range f.blocks {
		request := f.prepare(0, block)
		if reply, err := s.Handle(&request); err == nil || reply.Signature != (trust.Signature{}) {
			t.Fatalf("got %+v, %v", reply, err)
		}
		s.saveErr = nil // the first write may have landed all the same
	}
}

func TestOtherHeightsGetNoVote(t *testing.T) {
	f := newFixture(t, 4)
	s := f.signer(0, nil)
	later := f.after(f.blocks[0])
	s.expect(NotYet, later.prepare(0, later.blocks[0]))
	s.Advance(later.head)
	s.expect(Passed, f.prepare(0, f.blocks[1]))
	s.expect(Signed, later.prepare(0, later.blocks[0]))

	// The log went back and the record did not: the earlier votes are gone,
	// and the later ones must not be overwritten.
	s = f.signer(0, s.saved)
	s.expect(Passed, f.prepare(0, f.blocks[1]))
	s.expect(NotYet, later.prepare(0, later.blocks[0]))
	s.Advance(later.head)
	s.expect(Conflict, later.prepare(0, later.blocks[1]))
}

func TestDamagedRecordIsAnError(t *testing.T) {
	f := newFixture(t, 4)
	s := f.signer(0, nil)
	s.expect(Signed, f.commit(0, f.blocks[0]))
	if _, err := NewVoter(s.config, f.head, s.saved[:len(s.saved)-1]); err == nil {
		t.Fatal("a truncated record was accepted")
	}
}
