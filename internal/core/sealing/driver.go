package sealing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// TickInterval is how often a leader calls Driver.Tick.
const TickInterval = 100 * time.Millisecond

const (
	// resendTicks is how often a silent signer is asked again.
	resendTicks = 10
	// patienceTicks is how much longer each round waits than the one before,
	// once a signer has claimed a conflict. The wait must grow: a liar can
	// claim one in every round, and the honest signers may be slow.
	patienceTicks = 3
	// lingerTicks is how long a seal that has its quorum waits for the votes that are preferred.
	lingerTicks = 5
)

// A Call is a request and the signers to send it to.
type Call struct {
	Request Request
	To      []trust.SignerID
}

// A Driver is a leader's side of sealing one height. It keeps nothing that
// matters, so it may be thrown away and made anew at any time.
//
// Its methods return what to send, or nil. Messages may be lost, late or
// repeated. With an honest quorum answering, it ends with a seal, though
// perhaps of another leader's block.
type Driver struct {
	ballot   ballot
	standing Standing     // the highest round and lock that have been proved
	proposal *trust.Block // what to offer if there is no lock
	patience int
	phase    *phase // nil while there is nothing to seal
	sealed   *trust.SealedBlock
	// preferred, if it is set, reports whether a seal by some signers is worth no more waiting.
	preferred func([]trust.SignerID) bool
}

// A phase is one request and the answers to it.
type phase struct {
	request   Request
	block     *trust.Block
	statement trust.Statement
	answers   map[trust.SignerID]Outcome // the latest of each signer
	votes     []trust.Vote
	lacking   []trust.SignerID // those who need the block with the commit
	reason    string           // of the latest Invalid
	ticks     int
	lingered  int // ticks since a commit has had its quorum
}

// NewDriver returns an idle driver for the block after head.
func NewDriver(head *trust.State, verifier *trust.Verifier) *Driver {
	return &Driver{ballot: ballotAfter(head, verifier), patience: patienceTicks}
}

// Sealed returns the result, or nil if there is none yet.
func (d *Driver) Sealed() *trust.SealedBlock { return d.sealed }

// Prefer has the seal wait a moment beyond its quorum, for votes that satisfy a test. Tick may then complete the seal.
func (d *Driver) Prefer(test func([]trust.SignerID) bool) { d.preferred = test }

// Busy reports whether it awaits answers.
func (d *Driver) Busy() bool { return d.phase != nil }

// Round is the highest round known.
func (d *Driver) Round() uint64 { return d.standing.Opening.Round }

// Rejected returns an error once the block on offer has been called invalid by
// more signers than may lie. The leader should propose another.
func (d *Driver) Rejected() error {
	if d.phase == nil || d.proposal == nil || d.phase.block != d.proposal || d.weigh(Invalid) <= d.ballot.Tolerance() {
		return nil
	}
	return fmt.Errorf("signers refuse block %d: %q", d.ballot.height, d.phase.reason)
}

// Disputed reports whether a quorum has judged the block on offer, and some of it has called the block invalid.
// They may be lying, and the rest may yet vote. But if the rest are down, only another block can be sealed.
func (d *Driver) Disputed() bool {
	return d.phase != nil && d.proposal != nil && d.phase.block == d.proposal && d.phase.request.Step == StepPrepare &&
		d.weigh(Invalid) > 0 && d.weigh(Invalid)+d.weigh(Signed) >= d.ballot.Quorum()
}

// Propose sets the block to seal unless a lock turns up. It replaces any
// earlier proposal, which costs a round and may come too late.
func (d *Driver) Propose(block *trust.Block) *Call {
	if d.sealed != nil || d.proposal != nil && d.proposal.Header.Hash() == block.Header.Hash() {
		return nil
	}
	d.proposal = block
	switch {
	case d.phase == nil && d.Round() == 0:
		return d.prepare()
	case d.phase == nil || d.phase.request.Step == StepPrepare && d.standing.Lock == nil:
		return d.survey()
	default:
		return nil
	}
}

// Resume takes the result of a roll call. If that holds a lock, the driver
// seals its block without any proposal.
func (d *Driver) Resume(standing Standing) *Call {
	if d.sealed != nil || !d.learn(&standing) || d.proposal == nil && d.standing.Lock == nil {
		return nil
	}
	return d.survey()
}

// Receive takes a reply. The caller vouches for its sender.
func (d *Driver) Receive(from trust.SignerID, reply *Reply) *Call {
	p := d.phase
	if p == nil || reply.Height != d.ballot.height || d.ballot.Weight(from) == 0 || p.signedBy(from) ||
		reply.Step != p.request.Step || reply.Round != p.request.Opening.Round {
		return nil
	}
	// Proved news is acted on at once. A liar has only so much of it, because
	// rounds and locks are made by leaders.
	round := d.Round()
	if reply.Standing != nil && d.learn(reply.Standing) && (d.Round() > round || p.request.Step == StepPrepare) {
		return d.survey()
	}
	if reply.Outcome == Signed {
		return d.count(trust.Vote{Signer: from, Signature: reply.Signature})
	}
	p.answers[from] = reply.Outcome
	switch {
	case reply.Outcome == Invalid:
		p.reason = reply.Reason
	case reply.Outcome == NeedBlock && !slices.Contains(p.lacking, from):
		p.lacking = append(p.lacking, from)
		return d.Resend(from)
	case reply.Outcome == Conflict && p.request.Step != StepStatus && d.ballot.TotalVotes()-d.weigh(Conflict) < d.ballot.Quorum():
		return d.survey()
	}
	return nil
}

// Tick repeats the request where it went unanswered, or gives the round up.
// Silence alone never ends a round: a new one would not make anyone answer.
func (d *Driver) Tick() *Call {
	p := d.phase
	if p == nil {
		return nil
	}
	if d.weigh(Signed) >= d.ballot.Quorum() {
		p.lingered++
		return d.advance()
	}
	p.ticks++
	if p.ticks >= d.patience && p.request.Step != StepStatus && d.weigh(Conflict) > 0 {
		d.patience += patienceTicks
		return d.survey()
	}
	return d.call(func(id trust.SignerID) bool { return p.answers[id] == NotYet || p.ticks%resendTicks == 0 })
}

// Resend repeats the request to one signer, such as one whose link has just opened.
func (d *Driver) Resend(to trust.SignerID) *Call {
	if d.phase == nil {
		return nil
	}
	return d.call(func(id trust.SignerID) bool { return id == to })
}

func (d *Driver) learn(claim *Standing) (news bool) {
	d.standing, news, _ = d.ballot.merge(d.standing, claim) // a false claim changes nothing
	return news
}

// count adds a vote, and takes the next step at a quorum.
func (d *Driver) count(vote trust.Vote) *Call {
	p := d.phase
	if d.ballot.CheckVote(d.ballot.verifier, p.statement, vote) != nil {
		return nil
	}
	p.answers[vote.Signer] = Signed
	p.votes = append(p.votes, vote)
	if d.weigh(Signed) < d.ballot.Quorum() {
		return nil
	}
	return d.advance()
}

// advance takes the step that follows a quorum.
func (d *Driver) advance() *Call {
	p := d.phase
	if p.request.Step == StepCommit && d.preferred != nil && p.lingered < lingerTicks && !d.preferred(p.signers()) {
		return nil
	}
	slices.SortFunc(p.votes, func(a, b trust.Vote) int { return cmp.Compare(a.Signer, b.Signer) })
	quorum := trust.Certificate{Round: d.Round(), Votes: p.votes}
	switch p.request.Step {
	case StepPrepare:
		d.standing.Lock = &Lock{Block: *p.block, Prepares: quorum}
		hash := p.block.Header.Hash()
		return d.begin(Request{Step: StepCommit, Opening: Opening{quorum, &hash}}, p.block)
	case StepCommit:
		d.sealed, d.phase = &trust.SealedBlock{Block: *p.block, Seal: quorum}, nil
		return nil
	default:
		quorum.Round++
		d.standing.Opening = Opening{Certificate: quorum}
		return d.prepare()
	}
}

// survey brings the signers to the highest round and asks for their statuses.
func (d *Driver) survey() *Call {
	return d.begin(Request{Step: StepStatus, Opening: d.standing.Opening}, nil)
}

func (d *Driver) prepare() *Call {
	request := Request{Step: StepPrepare, Opening: d.standing.Opening, Block: d.proposal}
	if lock := d.standing.Lock; lock != nil {
		request.Block, request.Unlock = &lock.Block, &lock.Prepares
	}
	return d.begin(request, request.Block)
}

func (d *Driver) begin(request Request, block *trust.Block) *Call {
	var hash trust.Hash
	if block != nil {
		hash = block.Header.Hash()
	}
	request.Height = d.ballot.height
	d.phase = &phase{
		request:   request,
		block:     block,
		statement: d.ballot.statement(request.Step, request.Opening.Round, hash),
		answers:   map[trust.SignerID]Outcome{},
	}
	return d.call(func(trust.SignerID) bool { return true })
}

// call addresses the request to the chosen signers that have not signed it.
func (d *Driver) call(chosen func(trust.SignerID) bool) *Call {
	p := d.phase
	call := Call{Request: p.request}
	for _, id := range d.ballot.voters() {
		if chosen(id) && !p.signedBy(id) {
			call.To = append(call.To, id)
			if slices.Contains(p.lacking, id) {
				call.Request.Block = p.block
			}
		}
	}
	if call.To == nil {
		return nil
	}
	return &call
}

// weigh sums the votes of the signers that gave an answer.
func (d *Driver) weigh(answer Outcome) (votes int) {
	for id, outcome := range d.phase.answers {
		if outcome == answer {
			votes += d.ballot.Weight(id)
		}
	}
	return votes
}

func (p *phase) signers() (ids []trust.SignerID) {
	for _, vote := range p.votes {
		ids = append(ids, vote.Signer)
	}
	return ids
}

func (p *phase) signedBy(id trust.SignerID) bool {
	outcome, answered := p.answers[id]
	return answered && outcome == Signed
}
