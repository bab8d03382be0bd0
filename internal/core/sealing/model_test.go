package sealing

import (
	"bytes"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// The model of the exhaustive check. Signers 0 to 2 are honest. The adversary
// is signer 3 and the coordinator: it keeps every signature that it has seen,
// adds its own, and sends any request that it can make of them to any signer.
const (
	modelHonest = 3
	modelLiar   = trust.SignerID(3)
	modelRounds = 3
	modelBlocks = 2
)

// A claim numbers a statement: a step, a round and a block.
type claim uint8

const modelClaims = 3 * modelRounds * modelBlocks

func claimOf(step Step, round uint64, block int) claim {
	if step == StepStatus {
		block = 0
	}
	return claim((int(step-1)*modelRounds+int(round))*modelBlocks + block)
}

// A need says that a request uses so many honest signatures on a claim.
type need struct {
	claim  claim
	honest int
}

// An attack is one request that the adversary may be able to make.
type attack struct {
	request Request
	block   int          // the block that a vote would be for
	seen    *trust.Block // what the voter remembers of an earlier offer
	needs   []need
}

// A move is what the production voter does with an attack.
type move struct {
	needs  []need
	to     int    // the disk afterwards
	signed uint32 // the claims that it signs, one bit each
}

// A disk is a record that an honest signer can have saved.
type disk struct {
	saved []byte
	moves []move // nil until first needed
}

// model runs the production voter once for each disk and attack. It makes a
// new voter from the disk every time, so a crash is possible between any two
// messages, and whatever a voter fails to save is forgotten.
type model struct {
	*fixture
	attacks []attack
	disks   []*disk
	index   map[diskKey]int
}

// A diskKey is a record without its proofs. Which of several valid proofs a
// record holds is the one thing that the search does not tell apart.
type diskKey struct {
	round, lockRound uint64
	prepared, locked trust.Hash
}

func newModel(t *testing.T) *model {
	m := &model{fixture: newFixture(t, modelHonest+1), index: map[diskKey]int{}}
	m.intern(nil)
	for _, opening := range m.openings() {
		m.addAttacks(opening)
	}
	return m
}

// proof is a set of signatures on one claim.
type proof struct {
	Opening
	block int
	needs []need
}

// proofs returns the liar's signature together with one honest one, which is
// too few, and with two.
func (m *model) proofs(step Step, round uint64, block int) (proofs []proof) {
	for honest := 1; honest <= 2; honest++ {
		signers := append([]trust.SignerID{0, 1}[:honest:honest], modelLiar)
		p := proof{block: block, needs: []need{{claimOf(step, round, block), honest}}}
		p.Certificate = m.certificate(step, round, m.blocks[block], signers...)
		proofs = append(proofs, p)
	}
	return proofs
}

func (m *model) prepares() (proofs []proof) {
	for round := range uint64(modelRounds) {
		for block := range modelBlocks {
			proofs = append(proofs, m.proofs(StepPrepare, round, block)...)
		}
	}
	return proofs
}

func (m *model) openings() []proof {
	openings := []proof{{}}
	for round := range uint64(modelRounds - 1) {
		for _, p := range m.proofs(StepStatus, round, 0) {
			p.Round++
			openings = append(openings, p)
		}
	}
	for _, p := range m.prepares() {
		hash := m.blocks[p.block].Header.Hash()
		p.Prepared = &hash
		openings = append(openings, p)
	}
	return openings
}

func (m *model) addAttacks(opening proof) {
	add := func(step Step, block *trust.Block, unlock *trust.Certificate, a attack) {
		a.request = Request{Height: m.height(), Step: step, Opening: opening.Opening, Block: block, Unlock: unlock}
		a.needs = slices.Concat(a.needs, opening.needs)
		m.attacks = append(m.attacks, a)
	}
	add(StepStatus, nil, nil, attack{})
	unlocks := m.prepares()
	for i, block := range m.blocks[:modelBlocks] {
		add(StepCommit, block, nil, attack{block: opening.block})
		add(StepCommit, nil, nil, attack{block: opening.block, seen: block})
		add(StepPrepare, block, nil, attack{block: i})
		for _, unlock := range unlocks {
			add(StepPrepare, block, &unlock.Certificate, attack{block: i, needs: unlock.needs})
		}
	}
}

func (m *model) intern(saved []byte) int {
	var r record
	if saved != nil {
		must(m.t, codec.Decode(saved, &r))
	}
	key := diskKey{round: r.Opening.Round}
	if r.Prepared != nil {
		key.prepared = *r.Prepared
	}
	if r.Lock != nil {
		key.lockRound, key.locked = r.Lock.Prepares.Round, r.Lock.Block.Header.Hash()
	}
	if _, known := m.index[key]; !known {
		m.index[key] = len(m.disks)
		m.disks = append(m.disks, &disk{saved: saved})
	}
	return m.index[key]
}

// moves returns all that an honest signer with this disk can be made to do.
func (m *model) moves(from int) []move {
	d := m.disks[from]
	if d.moves != nil {
		return d.moves
	}
	proved := map[string]bool{}
	for _, a := range m.attacks {
		s := m.signer(0, d.saved)
		s.seen = a.seen
		reply := s.handle(a.request)
		next := move{needs: a.needs, to: m.intern(s.saved)}
		if reply.Outcome == Signed {
			statement := m.ballot.statement(reply.Step, reply.Round, m.blocks[a.block].Header.Hash())
			if m.keys[0].Sign(statement) != reply.Signature {
				m.t.Fatalf("the voter signed something other than %+v", a.request)
			}
			next.signed = 1 << claimOf(reply.Step, reply.Round, a.block)
		}
		if next.signed == 0 && bytes.Equal(s.saved, d.saved) {
			continue
		}
		if !proved[string(s.saved)] {
			proved[string(s.saved)] = true
			if _, _, err := m.ballot.merge(Standing{}, &s.record.Standing); err != nil {
				m.t.Fatalf("the voter saved a bad proof: %v", err)
			}
		}
		// A status binds nobody, so the adversary loses nothing by always asking.
		status := s.handle(Request{Height: m.height(), Step: StepStatus, Opening: s.Standing().Opening})
		if status.Outcome == Signed {
			next.signed |= 1 << claimOf(StepStatus, status.Round, 0)
		}
		d.moves = append(d.moves, next)
	}
	return d.moves
}
