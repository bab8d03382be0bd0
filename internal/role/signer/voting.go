package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
)

// beaconSkew is how far a beacon's time may be from the signer's clock.
const beaconSkew = time.Minute

// groundsEvery bounds what a leader that keeps asking for a refused block costs the signer's line.
const groundsEvery = 5 * time.Second

// A sealer finds out whether the signer's head is the latest, and then votes on the next block.
type sealer struct {
	*base
	voting  voting
	startup *startup.Check
	words   words
	annex   annexWishes
	roll    *confirm.Roll
	// onReady follows each time that it begins to vote.
	onReady func()
}

type voting struct {
	rollCall *sealing.RollCall
	// votesFrom is the height at which the signer last began to vote.
	votesFrom uint64
	lender    lender
	awake     awake
	// unbroken says that the signer's Farewell matched at its start, and that its clocks have not leapt since.
	unbroken bool
	// last is a vote from before this run, on a head that the store has lost.
	last *lastVote
	// checked is the last block that was found valid, with its result.
	checked *trust.Proposal
	// requests holds each replica's latest. One that came too soon is answered when
	// it can be, which is sooner than its sender would repeat it.
	requests  []request
	answering bool
	// nextGrounds is when it may next send the denials behind a refusal.
	nextGrounds time.Duration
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
	if s.voter, err = sealing.NewVoter(config, s.state(), saved); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	}
	if err := s.loadLastVote(saved); err != nil {
		return err
	}
	s.voting.rollCall = sealing.NewBriefRollCall(s.env.Entropy(), s.verifier)
	s.drawNonce()
	s.checkAwake()
	s.sealOwnSoon() // once its closings are back, from the disk and from Inherit
	s.env.Post(s.callRoll)
	s.startup.Begin()
	return nil
}

func (se *sealer) catchUp() {
	v := &se.voting
	if !se.voter.Ready() && se.fatal(se.voter.CatchUp(v.rollCall, se.startup.MachinesAgree)) == nil && se.voter.Ready() {
		se.startup.End()
		v.votesFrom = se.state().Height()
		se.answerSoon()
		se.onReady()
	}
}

func (se *sealer) advanceVoter(next *trust.State) {
	se.voter.Advance(next)
	if se.feed.Shown() == nil {
		se.voter.Outrun(0) // the head has reached the one that was shown, or has parted from it
	}
	if se.fatal(se.recallVote()) != nil {
		return
	}
	se.voting.checked = nil
	se.catchUp()
	se.answerSoon()
	if se.feed.Shown() != nil {
		se.env.Post(se.sealLock)
	}
}

// outrun stops the voting, because a sealed head above the signer's own has been shown.
func (se *sealer) outrun() {
	if se.voter.Ready() {
		se.abreastUntil = se.env.Uptime() + wire.HealthyLag
	}
	se.voter.Outrun(se.feed.Shown().Height())
	se.startup.Begin()
	se.env.Post(se.sealLock)
}

// sealLock completes the block that the signer is locked on, if that is the one shown.
// So whoever gathers a seal gains nothing by showing it without its block.
func (se *sealer) sealLock() {
	if shown, lock := se.feed.Shown(), se.voter.Standing().Lock; shown != nil && lock != nil && lock.Block.Header == shown.Header {
		_ = se.feed.Offer([]trust.SealedBlock{{Block: lock.Block, Seal: shown.Seal}}) // the feed reports a failed write itself
	}
}

// receiveRequest leaves a request until the messages at hand are read. So a signer that is
// behind takes the sealed blocks in a batch, and votes only at the height that is open.
func (se *sealer) receiveRequest(link node.Link, m *wire.SealRequest) {
	v := &se.voting
	v.requests = append(slices.DeleteFunc(v.requests, func(r request) bool { return r.from.Peer() == link.Peer() }), request{m, link, false})
	se.answerSoon()
}

func (se *sealer) answerSoon() {
	v := &se.voting
	if v.answering || len(v.requests) == 0 {
		return
	}
	v.answering = true
	se.env.Post(func() {
		requests := v.requests
		v.answering, v.requests = false, nil
		for _, r := range requests {
			se.vote(r)
		}
	})
}

// vote answers a request once all that the answer relies on is on disk.
func (se *sealer) vote(r request) {
	se.checkAwake()
	reply, err := se.voter.Handle(&r.Request)
	if se.fatal(err) != nil {
		return
	}
	se.observeHead()
	send := func() {
		if frame := wire.Encode(&wire.SealReply{Reply: reply}); reply.Standing == nil {
			r.from.SendFirst(frame) // a vote passes the mail
		} else {
			se.repeater.Send(r.from, frame)
		}
		if reply.Outcome == sealing.Invalid {
			se.repeatAnnex(r.from) // a replica that was behind may have dropped the signer's start
		}
	}
	switch reply.Outcome {
	case sealing.NotYet:
		if !r.putOff {
			send()
		}
		r.putOff = true
		se.voting.requests = append(se.voting.requests, r)
		return
	case sealing.Invalid:
		se.env.Log().Warn("refused to vote for a block", "height", reply.Height, "reason", reply.Reason)
	default:
	}
	se.disk.Then("vote for "+r.from.Peer().String(), send)
}

// checkBlock decides whether a block may follow the head.
func (se *sealer) checkBlock(block *trust.Block) error {
	proposed, err := trust.CheckProposal(se.state(), se.ledger.Directory(), se.verifier, block)
	if err != nil {
		return err
	}
	if err := se.Denials().CheckBlock(proposed, se.ledger.Directory()); err != nil {
		se.offerGrounds(proposed)
		return err
	}
	if err := se.checkAnnex(proposed); err != nil {
		return err
	}
	se.voting.checked = proposed
	return nil
}

// offerGrounds sends the replicas the denials that may stand against a block. A leader that held them would not have
// proposed it, and the feed tells a link only once. It tells them all, since the leader may be the one that drops them.
func (se *sealer) offerGrounds(block *trust.Proposal) {
	if se.env.Uptime() < se.voting.nextGrounds {
		return
	}
	se.voting.nextGrounds = se.env.Uptime() + groundsEvery
	atStake := map[trust.Target]bool{}
	for _, e := range block.Entries {
		if e.Update.Change != nil {
			for _, target := range se.Denials().Awaited(e.Update.Change) {
				atStake[target] = true
			}
		}
	}
	for _, d := range se.Denials().Open() {
		if d.Kind == trust.DenyRemoval || d.Kind == trust.DenyRelease || slices.ContainsFunc(d.Targets, func(t trust.Target) bool { return atStake[t] }) {
			frame := wire.Encode(wire.Deny(d))
			for _, link := range se.client.Links() {
				se.repeater.Send(link, frame)
			}
		}
	}
}

// adoptChecked takes the block that the signer has just verified to vote on it,
// if that is the first of blocks. Only its seal is new, so only that is checked.
// Any other block, or a bad seal, is left to the feed.
func (se *sealer) adoptChecked(blocks []trust.SealedBlock) {
	checked := se.voting.checked
	if checked == nil || len(blocks) == 0 || blocks[0].Header != checked.Header {
		return
	}
	if next, applied, err := checked.Seal(se.verifier, blocks[0].Seal); err == nil {
		_ = se.feed.Adopt(next, applied) // the feed reports a failed write itself
	}
}

func (s *Signer) signBeacon(link node.Link, m *wire.BeaconRequest) {
	s.stamper.Repeat()
	if s.clocks.leader = s.startOf(m.Time); m.Head == s.state().Head() {
		s.ledAt = s.env.Uptime()
	}
	skew := s.env.Now().Sub(time.UnixMilli(int64(m.Time))).Abs()
	if s.voter.Ready() && m.Head == s.state().Head() && skew <= beaconSkew {
		beacon := trust.Beacon{Head: m.Head, Time: m.Time}
		node.Send(link, &wire.BeaconVote{Signature: s.cfg.Sealing.Sign(beacon.Statement(s.state().Network))})
	}
}
