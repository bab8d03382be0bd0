package sealing

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// VoterConfig is what a Voter needs from its signer.
type VoterConfig struct {
	// Key is the signer's sealing key.
	Key      trust.PrivateKey
	Verifier *trust.Verifier
	// Check says whether a block is valid on the current head. It is not asked
	// about a block that a quorum has prepared, so a signer that has since
	// learned to dislike the block cannot leave the others locked on it for ever.
	Check func(*trust.Block) error
	// Save replaces the voter's record. No reply may leave until that, and the head, are durable.
	Save func(record []byte) error
}

// A record is all that a voter must remember. One write replaces it, and it
// must not reach the disk before the head below its height.
type record struct {
	Height uint64
	Standing
	// Prepared is the block that it prepared in the current round.
	// Whether it committed in this round shows in the round of the lock.
	Prepared *trust.Hash
}

func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Height)
	r.Standing.Code(c)
	codec.Optional(c, &r.Prepared)
}

// enter moves to a proved round if it is higher.
func (r *record) enter(o Opening) {
	if o.Round > r.Opening.Round {
		r.Opening, r.Prepared = o, nil
	}
}

// A Voter is one signer's side of sealing.
type Voter struct {
	config VoterConfig
	ballot ballot
	record record       // as it was last saved
	seen   *trust.Block // the last block offered, so that a commit need not carry it
	ready  bool
	// sealed is a height that is known to have a seal, though the head may be lower.
	sealed uint64
	failed error
}

// NewVoter resumes from the last record saved, which is nil if there is none.
// The voter cannot know that the record is its latest, so it signs nothing but
// reports until CatchUp has succeeded.
func NewVoter(config VoterConfig, head *trust.State, saved []byte) (*Voter, error) {
	v := &Voter{config: config}
	if len(saved) > 0 {
		if err := codec.Decode(saved, &v.record); err != nil {
			return nil, fmt.Errorf("record of votes: %w", err)
		}
	}
	v.Advance(head)
	return v, nil
}

// CheckRecord reports whether NewVoter could read a saved record.
func CheckRecord(saved []byte) error { return codec.Decode(saved, new(record)) }

// Advance moves the voter to the height after a new head.
func (v *Voter) Advance(head *trust.State) {
	v.ballot = ballotAfter(head, v.config.Verifier)
	if v.record.Height < v.ballot.height {
		v.record, v.seen = record{Height: v.ballot.height}, nil
	}
}

// Ready reports whether the voter has caught up, and so votes.
func (v *Voter) Ready() bool { return v.ready && v.ballot.height > v.sealed }

// Outrun tells the voter that a height is sealed. It is not ready until its head is that high, or until 0 takes that back.
func (v *Voter) Outrun(height uint64) { v.sealed = height }

// Doubt makes a voter that had caught up do so again, with a new roll call. It reports whether it had.
func (v *Voter) Doubt() (had bool) {
	had, v.ready = v.ready, false
	return had
}

// Standing is the voter's round and lock.
func (v *Voter) Standing() Standing { return v.record.Standing }

// Handle answers a request, after saving whatever the reply relies on.
// An error is a failed Save: nothing may be sent, and the voter is finished,
// because nobody knows which record the disk now holds.
func (v *Voter) Handle(request *Request) (Reply, error) {
	reply := Reply{Height: request.Height, Step: request.Step, Round: request.Opening.Round}
	switch {
	case v.failed != nil:
		return Reply{}, v.failed
	case request.Height < v.record.Height:
		reply.Outcome = Passed
		return reply, nil
	case request.Height > v.ballot.height || !v.Ready():
		reply.Outcome = NotYet
		return reply, nil
	}

	next := v.record
	outcome, block, invalid := v.decide(&next, request)
	// The commit point. A crash before it loses a vote that nobody has seen.
	if err := v.save(next); err != nil {
		return Reply{}, err
	}
	reply.Outcome = outcome
	if invalid != nil {
		reason := invalid.Error()
		reply.Reason = strings.ToValidUTF8(reason[:min(len(reason), MaxReason)], "")
	}
	if outcome == Signed {
		reply.Signature = v.config.Key.Sign(v.ballot.statement(request.Step, reply.Round, block))
	}
	if outcome == Conflict || outcome == Signed && request.Step == StepStatus {
		reply.Standing = &next.Standing
	}
	return reply, nil
}

// decide applies a request to r. It returns the block voted for, or with
// Invalid the reason. A refused request may still have raised the round.
func (v *Voter) decide(r *record, request *Request) (Outcome, trust.Hash, error) {
	if request.Opening.Round < r.Opening.Round {
		return Conflict, trust.Hash{}, nil
	}
	if err := v.ballot.checkOpening(&request.Opening); err != nil {
		return Invalid, trust.Hash{}, fmt.Errorf("opening of round %d: %w", request.Opening.Round, err)
	}
	r.enter(request.Opening)
	switch {
	case request.Step == StepStatus:
		return Signed, trust.Hash{}, nil
	case request.Step == StepPrepare && request.Block != nil:
		hash := request.Block.Header.Hash()
		outcome, err := v.prepare(r, request, hash)
		return outcome, hash, err
	case request.Step == StepCommit && request.Opening.Prepared != nil:
		hash := *request.Opening.Prepared
		outcome, err := v.commit(r, request, hash)
		return outcome, hash, err
	default:
		return Invalid, trust.Hash{}, errors.New("incomplete request")
	}
}

func (v *Voter) prepare(r *record, request *Request, hash trust.Hash) (Outcome, error) {
	if err := v.ballot.checkWhole(request.Block); err != nil {
		return Invalid, err
	}
	v.seen = request.Block
	if r.Prepared != nil {
		if *r.Prepared != hash {
			return Conflict, nil
		}
		return Signed, nil
	}
	unlock := request.Unlock
	if unlock != nil {
		if unlock.Round >= r.Opening.Round {
			return Invalid, errors.New("the unlocking prepares are not from an earlier round")
		}
		if err := v.ballot.checkPrepares(unlock, hash); err != nil {
			return Invalid, fmt.Errorf("unlocking prepares: %w", err)
		}
	}
	if !r.Lock.allows(hash, unlock) {
		return Conflict, nil
	}
	if unlock == nil && r.Lock == nil {
		if err := v.config.Check(request.Block); err != nil {
			return Invalid, err
		}
	}
	r.Prepared = &hash
	return Signed, nil
}

// allows is the lock rule.
func (l *Lock) allows(block trust.Hash, unlock *trust.Certificate) bool {
	return l == nil || l.Block.Header.Hash() == block || unlock != nil && unlock.Round > l.Prepares.Round
}

func (v *Voter) commit(r *record, request *Request, hash trust.Hash) (Outcome, error) {
	if r.Lock != nil && r.Lock.Prepares.Round == r.Opening.Round {
		if r.Lock.Block.Header.Hash() != hash {
			return Conflict, nil
		}
		return Signed, nil
	}
	block := request.Block
	if block == nil {
		block = v.seen
	} else if err := v.ballot.checkWhole(block); err != nil {
		return Invalid, err
	}
	if block == nil || block.Header.Hash() != hash {
		return NeedBlock, nil
	}
	r.Lock = &Lock{Block: *block, Prepares: request.Opening.Certificate}
	return Signed, nil
}

// save makes next the record. It writes only if that is a change.
func (v *Voter) save(next record) error {
	now := &v.record
	if next.Opening.Round == now.Opening.Round && next.Lock == now.Lock && next.Prepared == now.Prepared {
		return nil
	}
	if err := v.config.Save(codec.Encode(&next)); err != nil {
		v.failed = fmt.Errorf("saving a vote: %w", err)
		return v.failed
	}
	v.record = next
	return nil
}

// Report answers a roll call. The voter need not be ready, so signers that all
// start at once do not wait for each other, but its signature says whether it is.
func (v *Voter) Report(nonce Nonce) Report {
	report := Report{Key: v.config.Key.Public(), Height: v.record.Height, Standing: v.record.Standing}
	if nonce.asksHead() {
		report.Head = new(v.ballot.trail.Lineage().Point())
	}
	report.Signature = v.config.Key.Sign(report.statement(v.ballot.network, nonce, v.Ready()))
	if nonce.brief() {
		report.Standing = report.Standing.withoutBody()
	}
	return report
}

// CatchUp is the start-up rule. It needs a quorum that reports no higher head: of signers
// that have caught up, or else of any, the voter included, if machines agree. The voter
// then adopts their round and lock and becomes ready. Otherwise call it again later.
// The roll call must be younger than the voter. An error is a failed Save.
func (v *Voter) CatchUp(call *RollCall, machinesAgree func() bool) error {
	if v.ready || v.failed != nil || v.record.Height != v.ballot.height || v.ballot.height <= v.sealed {
		return v.failed
	}
	call.supply(&v.ballot, v.record.Lock)
	if !slices.Contains(call.counted(&v.ballot, false), v.config.Key.Public()) {
		own := v.Report(call.Nonce)
		own.Standing = v.record.Standing
		call.answers = append(call.answers, answer{Report: &own})
	}
	standing := call.merge(&v.ballot, v.record.Standing)
	ok := call.quorate(&v.ballot, true) || call.quorate(&v.ballot, false) && machinesAgree()
	if !ok {
		return nil
	}
	next := v.record
	next.enter(standing.Opening)
	next.Lock = standing.Lock
	if err := v.save(next); err != nil {
		return err
	}
	v.ready = true
	return nil
}
