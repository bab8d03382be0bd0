package sealing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

// A history is an honest signer's disk, and every claim that it has signed.
type history uint64

func (h history) disk() int      { return int(h >> 32) }
func (h history) signed() uint32 { return uint32(h) }

// A situation is the honest signers' histories. They are kept in order, since
// signers with equal votes are interchangeable.
type situation [modelHonest]history

func (s situation) tally() (counts [modelClaims]int) {
	for _, h := range s {
		for c := range counts {
			counts[c] += int(h.signed() >> c & 1)
		}
	}
	return counts
}

func (s situation) String() string {
	var text strings.Builder
	for _, h := range s {
		text.WriteString("\n  a signer has signed:")
		for c := range modelClaims {
			if step := c / modelBlocks / modelRounds; h.signed()>>c&1 == 1 && Step(step+1) != StepStatus {
				fmt.Fprintf(&text, " %s(round %d, %c)", []string{"prepare", "commit"}[step], c/modelBlocks%modelRounds, 'A'+c%modelBlocks)
			}
		}
	}
	return text.String()
}

// explore visits every situation that the adversary can bring about.
func (m *model) explore(visit func(s situation, counts *[modelClaims]int)) int {
	queue := []situation{{}}
	found := map[situation]bool{{}: true}
	for ; len(queue) > 0; queue = queue[1:] {
		now := queue[0]
		counts := now.tally()
		visit(now, &counts)
		lacks := func(n need) bool { return counts[n.claim] < n.honest }
		for i, h := range now {
			for _, move := range m.moves(h.disk()) {
				next := now
				next[i] = history(move.to)<<32 | history(h.signed()|move.signed)
				if next == now || slices.ContainsFunc(move.needs, lacks) {
					continue
				}
				if slices.Sort(next[:]); !found[next] {
					found[next] = true
					queue = append(queue, next)
				}
			}
		}
	}
	return len(found)
}

// honestForSeal asks the production check how many honest commits make a seal
// together with the liar's.
func (m *model) honestForSeal() int {
	signers := []trust.SignerID{modelLiar}
	statement := m.ballot.statement(StepCommit, 0, m.blocks[0].Header.Hash())
	for m.ballot.checkQuorum(statement, m.certificate(StepCommit, 0, m.blocks[0], signers...).Votes) != nil {
		signers = slices.Insert(signers, len(signers)-1, trust.SignerID(len(signers)-1))
	}
	return len(signers) - 1
}

// A start is where recovery begins: the honest signers' disks, and the block
// that the adversary can already seal, or -1.
type start struct {
	disks  [modelHonest]int
	sealed int
}

func TestExhaustiveNoForkAndNoDeadEnd(t *testing.T) {
	m := newModel(t)
	enough := m.honestForSeal()
	starts := map[start]situation{}
	situations := m.explore(func(s situation, counts *[modelClaims]int) {
		from := start{[modelHonest]int{s[0].disk(), s[1].disk(), s[2].disk()}, -1}
		for block := range modelBlocks {
			for round := range uint64(modelRounds) {
				if counts[claimOf(StepCommit, round, block)] < enough {
					continue
				}
				if from.sealed >= 0 && from.sealed != block {
					t.Fatalf("fork: both blocks can be sealed%v", s)
				}
				from.sealed = block
			}
		}
		starts[from] = s
	})
	if len(m.disks) < 2*modelRounds*modelBlocks {
		t.Fatalf("the search reached only %d records", len(m.disks))
	}

	results := map[recovery]int{}
	for from, s := range starts {
		for _, r := range recoveries(from.disks) {
			if _, done := results[r]; !done {
				results[r] = m.recover(r)
			}
			if results[r] < 0 {
				t.Fatalf("dead end: %+v seals nothing%v", r, s)
			}
			if from.sealed >= 0 && results[r] != from.sealed {
				t.Fatalf("fork: %+v seals a rival%v", r, s)
			}
		}
	}
	t.Logf("%d requests, %d records, %d situations, %d recoveries", len(m.attacks), len(m.disks), situations, len(results))
}

// A recovery is an honest leader's attempt with a bare quorum.
type recovery struct {
	// disks are those of the honest signers that are up. If one is -1, it is
	// down, and the fourth signer votes properly in its place, from an empty disk.
	disks [modelHonest]int
	// fickle makes the fourth signer the first to give a status, and then silent.
	fickle bool
}

func recoveries(disks [modelHonest]int) []recovery {
	all := []recovery{{disks, false}, {disks, true}}
	for down := range disks {
		r := recovery{disks: disks}
		r.disks[down] = -1
		slices.Sort(r.disks[:])
		all = append(all, r)
	}
	return all
}

// recover runs the production driver, and returns the block that it seals or -1.
// It proposes only the first block: every situation has a mirror image with the
// blocks swapped.
func (m *model) recover(r recovery) int {
	table := m.table()
	for id, d := range r.disks {
		if d >= 0 {
			table.seat(m.signer(trust.SignerID(id), m.disks[d].saved))
		} else {
			table.seat(m.signer(modelLiar, nil))
		}
	}
	if r.fickle {
		table.seats = slices.Insert(table.seats, 0, seat{id: modelLiar, answer: m.statusOnly(modelLiar)})
	}
	sealed := table.drive(m.blocks[0], 100)
	if sealed == nil {
		return -1
	}
	return slices.IndexFunc(m.blocks, func(b *trust.Block) bool { return b.Header.Hash() == sealed.Header.Hash() })
}
