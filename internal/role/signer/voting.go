package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	rollCallInterval = 250 * time.Millisecond
	// beaconSkew is how far a beacon's time may be from the signer's clock.
	beaconSkew = time.Minute
)

type voting struct {
	voter    *sealing.Voter
	rollCall *sealing.RollCall
	// checked is the last block that was found valid, with its result.
	checked *trust.Proposal
	// requests holds each replica's latest. One that came too soon is answered when
	// it can be, which is sooner than its sender would repeat it.
	requests  []request
	answering bool
}

type request struct {
	*wire.SealRequest
	from   node.Link
	putOff bool
}

// startVoting applies the start-up rule: the disk may be old or empty, so there
// is no vote until a quorum has said where sealing stands.
func (s *Signer) startVoting() error {
	saved, err := s.disk.Get([]byte(voteKey))
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	config := sealing.VoterConfig{Key: s.cfg.Sealing, Verifier: s.verifier, Check: s.checkBlock, Save: s.saveVote}
	if s.voting.voter, err = sealing.NewVoter(config, s.state(), saved); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	}
	s.voting.rollCall = sealing.NewRollCall(s.env.Entropy(), s.verifier)
	s.adoptOwnNotices()
	s.env.Post(s.callRoll)
	s.startCanvass()
	return nil
}

func (s *Signer) saveVote(record []byte) error {
	var batch kv.Batch
	batch.Set([]byte(voteKey), record)
	return s.disk.Write(&batch)
}

func (s *Signer) callRoll() {
	if s.catchUp(); !s.voting.voter.Ready() {
		s.broadcast(&wire.RollCall{Nonce: s.voting.rollCall.Nonce})
		s.env.After(rollCallInterval, s.callRoll)
	}
}

func (s *Signer) report(call *wire.RollCall) *wire.RollReport {
	return &wire.RollReport{Report: s.voting.voter.Report(call.Nonce)}
}

func (s *Signer) receiveReport(m *wire.RollReport) {
	s.roll.Heard(&m.Report)
	if !s.voting.voter.Ready() {
		s.voting.rollCall.Add(s.state(), &m.Report)
		s.catchUp()
	}
}

func (s *Signer) catchUp() {
	v := &s.voting
	if !v.voter.Ready() && s.fatal(v.voter.CatchUp(v.rollCall, s.machinesAgree)) == nil && v.voter.Ready() {
		s.answerSoon()
		s.caughtUp()
	}
}

func (s *Signer) advanceVoter(next *trust.State) {
	s.voting.voter.Advance(next)
	s.voting.checked = nil
	s.catchUp()
	s.answerSoon()
	if s.feed.Shown() != nil {
		s.env.Post(s.sealLock)
	}
}

// outrun stops the voting, because a sealed head above the signer's own has been shown.
func (s *Signer) outrun() {
	s.voting.voter.Outrun(s.feed.Shown().Height())
	s.startCanvass()
	s.env.Post(s.sealLock)
}

// sealLock completes the block that the signer is locked on, if that is the one shown.
// So whoever gathers a seal gains nothing by showing it without its block.
func (s *Signer) sealLock() {
	if shown, lock := s.feed.Shown(), s.voting.voter.Standing().Lock; shown != nil && lock != nil && lock.Block.Header == shown.Header {
		_ = s.feed.Offer([]trust.SealedBlock{{Block: lock.Block, Seal: shown.Seal}}) // the feed reports a failed write itself
	}
}

// receiveRequest leaves a request until the messages at hand are read. So a signer that is
// behind takes the sealed blocks in a batch, and votes only at the height that is open.
func (s *Signer) receiveRequest(link node.Link, m *wire.SealRequest) {
	v := &s.voting
	v.requests = append(slices.DeleteFunc(v.requests, func(r request) bool { return r.from.Peer() == link.Peer() }), request{m, link, false})
	s.answerSoon()
}

func (s *Signer) answerSoon() {
	v := &s.voting
	if v.answering || len(v.requests) == 0 {
		return
	}
	v.answering = true
	s.env.Post(func() {
		requests := v.requests
		v.answering, v.requests = false, nil
		for _, r := range requests {
			s.vote(r)
		}
	})
}

// vote answers a request once all that the answer relies on is on disk.
func (s *Signer) vote(r request) {
	reply, err := s.voting.voter.Handle(&r.Request)
	if s.fatal(err) != nil {
		return
	}
	send := func() { node.Send(r.from, &wire.SealReply{Reply: reply}) }
	switch reply.Outcome {
	case sealing.NotYet:
		if !r.putOff {
			send()
		}
		r.putOff = true
		s.voting.requests = append(s.voting.requests, r)
		return
	case sealing.Invalid:
		s.env.Log().Warn("refused to vote for a block", "height", reply.Height, "reason", reply.Reason)
	default:
	}
	s.disk.Then("vote for "+r.from.Peer().String(), send)
}

// checkBlock decides whether a block may follow the head.
func (s *Signer) checkBlock(block *trust.Block) error {
	proposed, err := trust.CheckProposal(s.state(), s.ledger.Directory(), s.verifier, block)
	if err != nil {
		return err
	}
	for i := range proposed.Entries {
		u := &proposed.Entries[i].Update
		if _, signed := u.Kind.Sequence(); signed && s.Notices().Suspends(s.state(), u.Signer) {
			return fmt.Errorf("update %d of block %d: %w", i, block.Header.Height, trust.ErrSignerSuspended)
		}
	}
	s.voting.checked = proposed
	return nil
}

// adoptChecked takes the block that the signer has just verified to vote on it,
// if that is the first of blocks. Only its seal is new, so only that is checked.
// Any other block, or a bad seal, is left to the feed.
func (s *Signer) adoptChecked(blocks []trust.SealedBlock) {
	checked := s.voting.checked
	if checked == nil || len(blocks) == 0 || blocks[0].Header != checked.Header {
		return
	}
	if next, applied, err := checked.Seal(s.verifier, blocks[0].Seal); err == nil {
		_ = s.feed.Adopt(next, applied) // the feed reports a failed write itself
	}
}

func (s *Signer) signBeacon(link node.Link, m *wire.BeaconRequest) {
	s.heardTime(m.Time)
	skew := s.env.Now().Sub(time.UnixMilli(int64(m.Time))).Abs()
	if s.voting.voter.Ready() && m.Head == s.state().Head() && skew <= beaconSkew {
		beacon := trust.Beacon{Head: m.Head, Time: m.Time}
		node.Send(link, &wire.BeaconVote{Signature: s.cfg.Sealing.Sign(beacon.Statement(s.state().Network))})
	}
}
