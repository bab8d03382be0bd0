package sealing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func (f *fixture) signers(n int) (signers []*testSigner) {
	for id := range trust.SignerID(n) {
		signers = append(signers, f.signer(id, nil))
	}
	return signers
}

func (f *fixture) expect(want *trust.Block, got *trust.SealedBlock) {
	f.t.Helper()
	if got == nil || got.Header.Hash() != want.Header.Hash() {
		f.t.Fatalf("sealed %v, want block %v", got, want.Header.Hash())
	}
}

func TestHappyPathIsTwoCallsAndSendsTheBlockOnce(t *testing.T) {
	f := newFixture(t, 12)
	for _, up := range []int{12, 8} {
		table, signers := f.table(), f.signers(up)
		table.seat(signers...)
		f.expect(f.blocks[0], table.drive(f.blocks[0], 0))
		if len(table.calls) != 2 || table.calls[1].Request.Block != nil || table.driver.Round() != 0 || signers[0].saves != 2 {
			t.Fatalf("%d calls, round %d, %d writes", len(table.calls), table.driver.Round(), signers[0].saves)
		}
	}
}

func TestSevenOfTwelveSealNothingAndStayInRoundZero(t *testing.T) {
	f := newFixture(t, 12)
	table := f.table()
	table.seat(f.signers(7)...)
	if table.drive(f.blocks[0], 200) != nil || table.driver.Round() != 0 {
		t.Fatalf("sealed, or went to round %d", table.driver.Round())
	}
	table.seat(f.signer(11, nil))
	f.expect(f.blocks[0], table.drive(nil, resendTicks))
}

func TestNewLeaderWithTheSameBlockStaysInRoundZero(t *testing.T) {
	f := newFixture(t, 12)
	table, signers := f.table(), f.signers(8)
	for _, s := range signers {
		s.expect(Signed, f.prepare(0, f.blocks[0]))
	}
	signers[0].expect(Signed, f.commit(0, f.blocks[0]))
	table.seat(signers...)
	if f.expect(f.blocks[0], table.drive(f.blocks[0], 0)); table.driver.Round() != 0 {
		t.Fatalf("round %d", table.driver.Round())
	}
}

func TestSignerThatRestartsBetweenTheVotesIsSentTheBlock(t *testing.T) {
	f := newFixture(t, 4)
	table, forgetful := f.table(), f.signer(2, nil)
	table.seat(f.signers(2)...)
	table.seats = append(table.seats, seat{id: 2, answer: func(request Request) *Reply {
		forgetful = f.signer(2, forgetful.saved)
		reply := forgetful.handle(request)
		return &reply
	}})
	f.expect(f.blocks[0], table.drive(f.blocks[0], 0))
}

func TestRejectedProposalCanBeReplaced(t *testing.T) {
	f := newFixture(t, 12)
	table, signers := f.table(), f.signers(12)
	table.seat(signers...)
	for _, s := range signers[:5] {
		s.dislike = errors.New("suspended key")
	}
	if table.drive(f.blocks[0], 5) != nil {
		t.Fatal("sealed with seven votes")
	}
	if err := table.driver.Rejected(); err == nil || !strings.Contains(err.Error(), "suspended key") {
		t.Fatalf("Rejected() = %v", err)
	}
	for _, s := range signers {
		s.dislike = nil
	}
	f.expect(f.blocks[1], table.drive(f.blocks[1], 0))
}

// lies are what a signer may answer to any request.
func (f *fixture) lies(id trust.SignerID) map[string]func(Request) *Reply {
	saying := func(outcome Outcome, standing *Standing) func(Request) *Reply {
		return func(request Request) *Reply {
			if reply := f.statusOnly(id)(request); reply != nil {
				reply.Standing = standing
				return reply
			}
			reply := answerTo(request, outcome)
			reply.Standing = standing
			return reply
		}
	}
	short := f.certificate(StepPrepare, 0, f.blocks[2], 9, 10, 11)
	return map[string]func(Request) *Reply{
		"silent":         func(Request) *Reply { return nil },
		"status only":    f.statusOnly(id),
		"bad signatures": saying(Signed, nil),
		"conflict":       saying(Conflict, nil),
		"invalid":        saying(Invalid, nil),
		"passed":         saying(Passed, nil),
		"need block":     saying(NeedBlock, nil),
		"false round":    saying(Conflict, &Standing{Opening: Opening{Certificate: trust.Certificate{Round: 1 << 30}}}),
		"false lock":     saying(Conflict, &Standing{Lock: &Lock{*f.blocks[2], short}}),
	}
}

// withLiars seats three liars, which answer at once, and nine honest signers.
func (f *fixture) withLiars(lie string, honest []*testSigner, delay int) *table {
	table := f.table()
	for id := trust.SignerID(9); id < 12; id++ {
		table.seats = append(table.seats, seat{id: id, answer: f.lies(id)[lie]})
	}
	table.seat(honest...)
	for i := range honest {
		table.seats[3+i].delay = delay
	}
	return table
}

func TestThreeLiarsDoNotStallQuickOrSlowSigners(t *testing.T) {
	f := newFixture(t, 12)
	for lie := range f.lies(0) {
		for _, delay := range []int{0, 15} {
			table := f.withLiars(lie, f.signers(9), delay)
			sealed := table.drive(f.blocks[0], 1000)
			if sealed == nil || sealed.Header.Hash() != f.blocks[0].Header.Hash() || delay == 0 && table.ticks+int(table.driver.Round()) > 0 {
				t.Errorf("%s, delay %d: %v after %d ticks, in round %d", lie, delay, sealed, table.ticks, table.driver.Round())
			}
		}
	}
}

// split plays a hijacked coordinator that has the three liars' signatures. It
// returns the block that it could seal, if any.
func (f *fixture) split(random *rand.Rand, honest []*testSigner) (sealable *trust.Block) {
	ask := func(request Request, share float64) bool {
		votes := 3
		for _, s := range honest {
			if random.Float64() < share && s.handle(request).Outcome == Signed {
				votes++
			}
		}
		return votes >= 8
	}
	unlocks := map[*trust.Block]*trust.Certificate{}
	for round := range uint64(1 + random.IntN(4)) {
		for _, i := range random.Perm(2) {
			block := f.blocks[i]
			request := f.prepare(round, block)
			if request.Unlock = unlocks[block]; !ask(request, 0.7) {
				continue
			}
			commit := f.commit(round, block)
			unlocks[block] = &commit.Opening.Certificate
			if ask(commit, 0.6*random.Float64()) {
				sealable = block
			}
		}
		if !ask(Request{Height: f.height(), Step: StepStatus, Opening: f.opening(round)}, 0.8) {
			break
		}
	}
	return sealable
}

func TestAnyQuorumGetsOutOfARandomSplit(t *testing.T) {
	f := newFixture(t, 12)
	lies := []string{"silent", "status only", "conflict", "false lock"}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, honest := rand.New(rand.NewPCG(seed, 0)), f.signers(9)
			sealable := f.split(random, honest)
			random.Shuffle(9, func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
			sealed := f.withLiars(lies[seed%4], honest[:8], 0).drive(f.blocks[2], 30)
			if sealed == nil || sealable != nil && sealed.Header.Hash() != sealable.Header.Hash() {
				t.Fatalf("sealed %v when %v was sealable", sealed, sealable)
			}
		})
	}
}
