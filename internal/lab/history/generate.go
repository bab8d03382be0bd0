package history

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/lab/record"
	"meshlock/internal/protocol/ledger"
)

// stretchSteps is about how many updates go through each stage at a time.
const stretchSteps = 4096

// The log's clock runs through one year.
var logStart, logLength = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC), 365 * 24 * time.Hour

// A generator turns a plan into a log. Only the hash chain and the signers'
// sequences are made in order. Machines' signatures do not depend on them and
// seals lie outside them, so both are made on every core.
type generator struct {
	*plan
	spec      *Spec
	keys      keyring
	signers   []SignerKeys
	state     *trust.State
	directory *trust.Directory
	positions [][trust.Sequences]trust.Position
	// tickets holds the oldest ticket that each signer has yet to spend.
	tickets     []trust.Ticket
	changesMade int
	// tokens is indexed by batch.
	tokens [][]trust.TokenTerms
	// targets is indexed by life, and zero until the admission is built.
	targets []trust.Target
	// wanted holds the states to keep, by the number of steps before them.
	wanted map[int]*trust.State
	result contents
}

// A stretch is consecutive blocks, of which only some are sealed yet.
type stretch struct {
	blocks []trust.Applied
	// last is the state after the blocks.
	last *trust.State
}

// generate writes the log to db and, without most seals, to log.
func generate(spec *Spec, db kv.Store, log io.Writer) (*contents, error) {
	g, err := newGenerator(spec)
	if err != nil {
		return nil, err
	}
	genesis := g.state.Checkpoint
	book, err := ledger.Open(db, genesis, new(trust.Verifier))
	if err != nil {
		return nil, err
	}
	if _, err := log.Write(record.AppendLogItem(nil, &genesis)); err != nil {
		return nil, err
	}
	stages, ctx := errgroup.WithContext(context.Background())
	built, sealed := make(chan stretch, 1), make(chan stretch, 1)
	stages.Go(func() error {
		defer close(built)
		return g.buildAll(ctx, built)
	})
	stages.Go(func() error {
		defer close(sealed)
		for s := range built {
			parallel.For(len(s.blocks), func(i int) { g.seal(s.last, &s.blocks[i].SealedBlock) })
			select {
			case sealed <- s:
			case <-ctx.Done():
			}
		}
		return nil
	})
	stages.Go(func() error { return store(sealed, book, log) })
	if err := stages.Wait(); err != nil {
		return nil, err
	}
	return g.conclude(), nil
}

func store(sealed <-chan stretch, book *ledger.Ledger, log io.Writer) error {
	var file []byte
	for s := range sealed {
		file = file[:0]
		for i := range s.blocks {
			file = record.AppendLogItem(file, &trust.SealedBlock{Block: s.blocks[i].Block})
		}
		if _, err := log.Write(file); err != nil {
			return err
		}
		if err := book.Append(s.last, s.blocks); err != nil {
			return err
		}
	}
	return nil
}

func newGenerator(spec *Spec) (*generator, error) {
	g := &generator{plan: newPlan(spec), spec: spec, keys: keyring(spec.Seed)}
	g.signers = g.keys.signers(min(spec.Fleet.Signers+1, trust.MaxActiveSigners))
	authority := trust.Authority{Policy: trust.DefaultPolicy(), Disablements: []trust.Hash{new(g.keys.disablement(0)).Hash()}}
	for i, keys := range g.signers {
		authority.Signers = append(authority.Signers, trust.Signer{
			Name: fmt.Sprintf("signer-%d", i), Votes: 1, SigningKey: keys.Signing.Public(), SealingKey: keys.Sealing.Public(),
		})
	}
	for i, address := range spec.Replicas {
		authority.Coordinators = append(authority.Coordinators, trust.Coordinator{Address: address, Key: g.keys.replica(i).Public()})
	}
	genesis, err := trust.NewGenesis(authority, uint64(logStart.UnixMilli()))
	if err != nil {
		return nil, err
	}
	if g.state, err = trust.Begin(genesis.Header.Hash(), genesis, nil); err != nil {
		return nil, err
	}
	g.directory = trust.NewDirectory(g.state, func(head trust.Head) bool { return head == g.state.Head() })
	g.positions, g.tickets = make([][trust.Sequences]trust.Position, len(g.signers)), make([]trust.Ticket, len(g.signers))
	for number := range g.batches {
		g.tokens = append(g.tokens, g.termsOf(number))
	}
	g.targets = make([]trust.Target, len(g.lives))
	g.result.machines, g.result.changed = make([]Machine, spec.Fleet.Members()), make([]uint64, spec.Fleet.Members())
	g.wanted = map[int]*trust.State{}
	for _, behind := range spec.lags() {
		g.wanted[g.blockEnd(behind)] = nil
	}
	g.wanted[0], g.result.genesis = g.state, genesis
	return g, nil
}

func (g *generator) buildAll(ctx context.Context, built chan<- stretch) error {
	for from := 0; from < len(g.steps); {
		to := min(from+stretchSteps, len(g.steps))
		for !g.steps[to-1].endsBlock {
			to++
		}
		s, err := g.build(from, to)
		if err != nil {
			return err
		}
		select {
		case built <- s:
			from = to
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (g *generator) build(from, to int) (s stretch, err error) {
	updates := make([]trust.Update, to-from)
	parallel.For(len(updates), func(i int) { updates[i] = g.draft(g.steps[from+i]) })
	builder := trust.NewBuilder(g.state, g.directory, nil)
	for i := from; i < to; i++ {
		if err := g.add(builder, g.steps[i], &updates[i-from]); err != nil {
			return s, fmt.Errorf("update %d of the history: %w", i+1, err)
		}
		if !g.steps[i].endsBlock {
			continue
		}
		elapsed := logLength / time.Duration(len(g.steps)) * time.Duration(i+1)
		proposal := builder.Finish(uint64(logStart.Add(elapsed).UnixMilli()))
		block := trust.SealedBlock{Block: proposal.Block}
		_, wanted := g.wanted[i+1]
		if wanted || i == to-1 || g.steps[i].kind == trust.KindChange { // a state that outlives this loop holds its seal
			g.seal(g.state, &block)
		}
		next, applied := proposal.Adopt(block.Seal)
		g.directory.Record(proposal.Effects)
		if g.state, s.blocks = next, append(s.blocks, applied...); wanted {
			g.wanted[i+1] = next
		}
		g.note(proposal.Effects)
		builder = trust.NewBuilder(g.state, g.directory, nil)
	}
	s.last = g.state
	return s, nil
}

func (g *generator) add(builder *trust.Builder, s step, u *trust.Update) error {
	if err := g.finish(s, u); err != nil {
		return err
	}
	outcomes, err := builder.Add(u)
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		if outcome.Refusal != 0 {
			return outcome.Refusal
		}
		if s.kind == trust.KindAdmit {
			g.targets[s.life+i] = trust.Target{Identity: u.Admissions[i].Identity, Slot: outcome.Slot, Admitted: g.state.Height() + 1}
		}
	}
	return nil
}

// seal signs a block with a quorum of its epoch, a different one at each height.
func (g *generator) seal(later *trust.State, block *trust.SealedBlock) {
	if !block.Seal.Empty() {
		return
	}
	authority := &later.OpeningOf(block.Header.Epoch).Summary.Authority
	ids, statement := authority.ActiveIDs(), trust.CommitStatement(later.Network, block.Head(), 0)
	for i := range authority.Quorum() {
		id := ids[(block.Header.Height+uint64(i))%uint64(len(ids))]
		block.Seal.Votes = append(block.Seal.Votes, trust.Vote{Signer: id, Signature: g.signers[id].Sealing.Sign(statement)})
	}
}

// keptKeys is how many revoked and rotated-out keys a history offers.
const keptKeys = 500

// note keeps the keys that a run will need.
func (g *generator) note(effects []trust.Effect) {
	r := &g.result
	for _, e := range effects {
		if e.Kind == trust.KindRevoke {
			r.revoked = append(r.revoked[max(len(r.revoked)-keptKeys+1, 0):], g.keys.machine(lifeOf(e.Old), e.Old))
		}
		if e.New == nil {
			continue
		}
		if who := lifeOf(e.New); g.lives[who].machine >= 0 {
			index := g.lives[who].machine
			if e.Kind == trust.KindRotate {
				r.rotatedOut = append(r.rotatedOut[max(len(r.rotatedOut)-keptKeys+1, 0):], r.machines[index])
			}
			r.machines[index], r.changed[index] = g.keys.machine(who, e.New), g.state.Height()
		}
	}
}

func (g *generator) conclude() *contents {
	r := &g.result
	slices.Reverse(r.revoked)
	slices.Reverse(r.rotatedOut)
	for _, behind := range g.spec.lags() {
		r.snapshots = append(r.snapshots, g.wanted[g.blockEnd(behind)].Snapshot())
	}
	return r
}
