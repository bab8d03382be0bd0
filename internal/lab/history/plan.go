package history

import (
	"math/rand/v2"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/scenario"
)

const (
	// changes is the number of authority changes.
	changes = 3
	// leastChurn is the fewest updates after the fleet is built, so that even
	// the shortest history has revoked and rotated-out keys.
	leastChurn = 20
	// One departure in revokedShare is a revocation, and the others leave.
	revokedShare = 10
	// One update in sharedShare has the next for company in its block.
	sharedShare = 25
	// batchTokens is the size of the batch that each signer records at the start, and after each change.
	batchTokens = 16
)

// A plan is a history without its cryptography: who does what, in which order.
type plan struct {
	steps []step
	// lives holds every machine that was ever admitted, in order of admission.
	lives []life
	// batches holds every batch of tokens, in the order recorded.
	batches []batch
}

// A batch is a record of tokens. Each has exactly the uses that the history makes of it, or else one.
type batch struct {
	issuer trust.SignerID
	// tags has one in a fleet with tags. Each token then names a depot.
	tags   []trust.TagID
	uses   []uint32
	depots []int
}

type life struct {
	// machine is its index in the fleet at the head, or -1 if it departed.
	machine int
	depot   int
	voucher trust.SignerID
	// batch and token say which token admitted it.
	batch, token int
}

// A step is one update.
type step struct {
	kind trust.Kind
	// life is whom it is about. An admission covers count lives from there.
	life, count int
	// generation is a rotation's, or the number of an authority change or of a batch of tokens.
	generation uint32
	// namesRelays and setsRules mark the two changes that are not counted among the changes.
	namesRelays, setsRules bool
	endsBlock              bool
}

type planner struct {
	plan
	random      *rand.Rand
	vouchers    scenario.Zipf
	present     []int
	generations []uint32
	departures  int
	// latest is the index of signer 0's latest batch. Those of the other signers follow it.
	latest int
	// tags is the fleet's. Each signer has a batch for each, or else just one.
	tags int
}

func newPlan(spec *Spec) *plan {
	fleet := spec.Fleet
	p := &planner{random: scenario.Rand(spec.Seed, "history"), vouchers: scenario.NewZipf(fleet.Signers, fleet.SignerSkew), tags: fleet.Tags}
	if fleet.Tags > 0 {
		p.steps = append(p.steps, step{kind: trust.KindChange, setsRules: true})
	}
	p.recordTokens(fleet.Signers)
	p.nameRelays(fleet)
	p.buildFleet(fleet)
	churn := max(fleet.History-len(p.steps)-changes*(1+fleet.Signers*max(1, p.tags)), leastChurn)
	for i := range changes {
		p.churn(churn / (changes + 1))
		p.steps = append(p.steps, step{kind: trust.KindChange, generation: uint32(i)})
		p.recordTokens(fleet.Signers)
	}
	p.churn(churn - changes*(churn/(changes+1)))

	depots := Depots(fleet)
	for i := range p.lives {
		p.lives[i].depot = depots[p.random.IntN(fleet.Machines)]
	}
	for i, machine := range p.random.Perm(fleet.Machines) {
		p.lives[p.present[i]].machine, p.lives[p.present[i]].depot = machine, depots[machine]
	}
	for relay := range fleet.TrafficRelays {
		p.lives[relay].machine, p.lives[relay].depot = fleet.Machines+relay, depots[fleet.Machines+relay]
	}
	p.assignTokens()
	for i := range p.steps {
		p.steps[i].endsBlock = p.random.IntN(sharedShare) > 0 || p.steps[i].endsBlock || p.steps[i].kind == trust.KindChange || p.steps[i].kind == trust.KindTokens ||
			p.steps[i].count > 1 || i == len(p.steps)-1
	}
	return &p.plan
}

// recordTokens has each signer record the tokens on which it admits machines from now on.
func (p *planner) recordTokens(signers int) {
	p.latest = len(p.batches)
	for issuer := range trust.SignerID(signers) {
		for tag := range trust.TagID(max(1, p.tags)) {
			b := batch{issuer: issuer, uses: make([]uint32, batchTokens)}
			if p.tags > 0 {
				b = batch{issuer: issuer, tags: []trust.TagID{tag}, uses: []uint32{0}, depots: []int{0}}
			}
			p.steps = append(p.steps, step{kind: trust.KindTokens, generation: uint32(len(p.batches))})
			p.batches = append(p.batches, b)
		}
	}
}

// assignTokens gives each life a token of its batch, once its depot is known.
func (p *planner) assignTokens() {
	for who := range p.lives {
		l := &p.lives[who]
		b := &p.batches[l.batch]
		if l.token = who % batchTokens; b.tags != nil {
			if !slices.Contains(b.depots, l.depot) {
				b.depots, b.uses = append(b.depots, l.depot), append(b.uses, 0)
			}
			l.token = slices.Index(b.depots, l.depot)
		}
		b.uses[l.token]++
	}
}

// nameRelays admits the traffic relays as the first lives, and has the signers approve them. They stay for good.
func (p *planner) nameRelays(fleet scenario.Fleet) {
	if fleet.TrafficRelays > 0 {
		p.admit(fleet.TrafficRelays)
		p.present = nil
		p.steps[len(p.steps)-1].endsBlock = true
		p.steps = append(p.steps, step{kind: trust.KindChange, namesRelays: true})
	}
}

// buildFleet admits machines one at a time if the history is long enough for that.
func (p *planner) buildFleet(fleet scenario.Fleet) {
	together := 1
	if fleet.History < len(p.steps)+fleet.Machines+leastChurn+changes*(1+fleet.Signers) {
		together = min(1+fleet.Machines/max(fleet.History/2, 1), trust.MaxItems, 1+fleet.Machines/50)
	}
	for len(p.present) < fleet.Machines {
		p.admit(min(together, fleet.Machines-len(p.present)))
	}
}

func (p *planner) admit(count int) {
	p.steps = append(p.steps, step{kind: trust.KindAdmit, life: len(p.lives), count: count})
	voucher, each := trust.SignerID(p.vouchers.Draw(p.random)), max(1, p.tags)
	for range count {
		p.present, p.generations = append(p.present, len(p.lives)), append(p.generations, 0)
		p.lives = append(p.lives, life{machine: -1, voucher: voucher, batch: p.latest + int(voucher)*each + len(p.lives)%each})
	}
}

// churn adds updates in rounds of 6 rotations, 2 admissions and 2 departures.
// The fleet is as large after it as before.
func (p *planner) churn(updates int) {
	for ; updates > 0; updates -= 10 {
		size := min(updates, 10)
		pairs := size / 5
		round := slices.Concat(
			slices.Repeat([]func(){func() { p.admit(1) }, p.depart}, pairs),
			slices.Repeat([]func(){p.rotate}, size-2*pairs))
		if len(p.present) > pairs {
			p.random.Shuffle(size, func(i, j int) { round[i], round[j] = round[j], round[i] })
		}
		for _, add := range round {
			add()
		}
	}
}

func (p *planner) rotate() {
	who := p.present[p.random.IntN(len(p.present))]
	p.generations[who]++
	p.steps = append(p.steps, step{kind: trust.KindRotate, life: who, generation: p.generations[who]})
}

func (p *planner) depart() {
	i, last := p.random.IntN(len(p.present)), len(p.present)-1
	departure := step{kind: trust.KindLeave, life: p.present[i]}
	if p.departures%revokedShare == 0 {
		departure.kind = trust.KindRevoke
	}
	p.departures++
	p.steps = append(p.steps, departure)
	p.present[i], p.present = p.present[last], p.present[:last]
}

// blockEnd returns the number of steps up to the last block that leaves at
// least behind updates after it.
func (p *plan) blockEnd(behind scenario.Behind) int {
	if behind == scenario.BehindAll {
		return 0
	}
	done := max(len(p.steps)-int(behind), 0)
	for done > 0 && !p.steps[done-1].endsBlock {
		done--
	}
	return done
}
