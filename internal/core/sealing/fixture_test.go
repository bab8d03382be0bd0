package sealing

import (
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// A fixture is a head, every sealing key, and three rival blocks to follow it.
type fixture struct {
	t      testing.TB
	head   *trust.State
	ballot ballot
	keys   []trust.PrivateKey
	blocks []*trust.Block
}

func newFixture(t testing.TB, signers int) *fixture {
	network := trusttest.New(1, signers)
	var keys []trust.PrivateKey
	for _, s := range network.Signers {
		keys = append(keys, s.Sealing)
	}
	return fixtureAt(t, network.State, keys)
}

func fixtureAt(t testing.TB, head *trust.State, keys []trust.PrivateKey) *fixture {
	f := &fixture{t: t, head: head, ballot: ballotAfter(head, new(trust.Verifier)), keys: keys}
	for time := range uint64(3) {
		f.blocks = append(f.blocks, &trust.NewBuilder(head, trust.NewDirectory(head, nil), f.ballot.verifier).Finish(time).Block)
	}
	return f
}

// after returns the fixture of the next height.
func (f *fixture) after(block *trust.Block) *fixture {
	next, _, err := f.head.Replay(f.ballot.verifier, []trust.SealedBlock{{Block: *block, Seal: f.quorum(StepCommit, 0, block)}})
	must(f.t, err)
	return fixtureAt(f.t, next, f.keys)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) height() uint64 { return f.ballot.height }

func (f *fixture) vote(id trust.SignerID, step Step, round uint64, block *trust.Block) trust.Vote {
	return trust.Vote{Signer: id, Signature: f.keys[id].Sign(f.ballot.statement(step, round, block.Header.Hash()))}
}

func (f *fixture) certificate(step Step, round uint64, block *trust.Block, signers ...trust.SignerID) trust.Certificate {
	c := trust.Certificate{Round: round}
	for _, id := range signers {
		c.Votes = append(c.Votes, f.vote(id, step, round, block))
	}
	return c
}

// quorum is a certificate by the first signers.
func (f *fixture) quorum(step Step, round uint64, block *trust.Block) trust.Certificate {
	return f.certificate(step, round, block, f.ballot.voters()[:f.ballot.Quorum()]...)
}

func (f *fixture) opening(round uint64) Opening {
	if round == 0 {
		return Opening{}
	}
	o := Opening{Certificate: f.quorum(StepStatus, round-1, f.blocks[0])}
	o.Round = round
	return o
}

func (f *fixture) prepare(round uint64, block *trust.Block) Request {
	return Request{Height: f.height(), Step: StepPrepare, Opening: f.opening(round), Block: block}
}

func (f *fixture) commit(round uint64, block *trust.Block) Request {
	hash := block.Header.Hash()
	return Request{Height: f.height(), Step: StepCommit, Opening: Opening{f.quorum(StepPrepare, round, block), &hash}, Block: block}
}

// A testSigner is a voter and its disk.
type testSigner struct {
	*Voter
	t       testing.TB
	id      trust.SignerID
	saved   []byte
	saves   int
	saveErr error
	dislike error // what Check says of every block
}

// starting returns a signer that has not caught up.
func (f *fixture) starting(id trust.SignerID, saved []byte) *testSigner {
	s := &testSigner{t: f.t, id: id, saved: saved}
	config := VoterConfig{
		Key:      f.keys[id],
		Verifier: f.ballot.verifier,
		Check:    func(*trust.Block) error { return s.dislike },
		Save: func(record []byte) error {
			s.saves++
			s.saved = record
			return s.saveErr
		},
	}
	var err error
	s.Voter, err = NewVoter(config, f.head, saved)
	must(f.t, err)
	return s
}

func (f *fixture) signer(id trust.SignerID, saved []byte) *testSigner {
	s := f.starting(id, saved)
	s.ready = true
	return s
}

// handle passes the request and the reply through their encodings.
func (s *testSigner) handle(request Request) Reply {
	var received Request
	must(s.t, codec.Decode(codec.Encode(&request), &received))
	sent, err := s.Handle(&received)
	must(s.t, err)
	var reply Reply
	must(s.t, codec.Decode(codec.Encode(&sent), &reply))
	return reply
}

func (s *testSigner) expect(want Outcome, request Request) Reply {
	s.t.Helper()
	reply := s.handle(request)
	if reply.Outcome != want {
		s.t.Fatalf("step %d of round %d: outcome %d (%s), want %d", request.Step, reply.Round, reply.Outcome, reply.Reason, want)
	}
	return reply
}

// A seat answers a driver's requests, or returns nil to stay silent.
type seat struct {
	id     trust.SignerID
	answer func(Request) *Reply
	// delay is how many ticks an answer takes.
	delay int
}

func answerTo(request Request, outcome Outcome) *Reply {
	return &Reply{Height: request.Height, Step: request.Step, Round: request.Opening.Round, Outcome: outcome}
}

// statusOnly helps to open every round, admits to no lock, and never votes.
func (f *fixture) statusOnly(id trust.SignerID) func(Request) *Reply {
	return func(request Request) *Reply {
		if request.Step != StepStatus {
			return nil
		}
		reply := answerTo(request, Signed)
		reply.Signature = f.vote(id, StepStatus, reply.Round, f.blocks[0]).Signature
		return reply
	}
}

// A table connects a driver to seats, which answer in their order.
type table struct {
	*fixture
	driver  *Driver
	seats   []seat
	replies []delivery
	ticks   int
	calls   []*Call
}

type delivery struct {
	from  trust.SignerID
	reply *Reply
	due   int
}

func (f *fixture) table() *table {
	return &table{fixture: f, driver: NewDriver(f.head, f.ballot.verifier)}
}

func (t *table) seat(signers ...*testSigner) {
	for _, s := range signers {
		t.seats = append(t.seats, seat{id: s.id, answer: func(request Request) *Reply {
			reply := s.handle(request)
			return &reply
		}})
	}
}

func (t *table) send(call *Call) {
	if call == nil {
		return
	}
	t.calls = append(t.calls, call)
	for _, s := range t.seats {
		if !slices.Contains(call.To, s.id) {
			continue
		}
		if reply := s.answer(call.Request); reply != nil {
			t.replies = append(t.replies, delivery{s.id, reply, t.ticks + s.delay})
		}
	}
}

// drive proposes a block, if there is one, and runs until a seal or for so many ticks.
func (t *table) drive(proposal *trust.Block, ticks int) *trust.SealedBlock {
	if proposal != nil {
		t.send(t.driver.Propose(proposal))
	}
	for end := t.ticks + ticks; t.driver.Sealed() == nil; {
		if t.driver.Round() > 50 {
			return nil // it is going round in circles
		}
		if i := slices.IndexFunc(t.replies, func(d delivery) bool { return d.due <= t.ticks }); i >= 0 {
			d := t.replies[i]
			t.replies = slices.Delete(t.replies, i, i+1)
			t.send(t.driver.Receive(d.from, d.reply))
			continue
		}
		if t.ticks == end {
			return nil
		}
		t.ticks++
		t.send(t.driver.Tick())
	}
	sealed := t.driver.Sealed()
	must(t.t, t.ballot.checkQuorum(t.ballot.statement(StepCommit, sealed.Seal.Round, sealed.Header.Hash()), sealed.Seal.Votes))
	return sealed
}
