package vote

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// beaconSkew is how far a beacon's time may be from the signer's clock.
const beaconSkew = time.Minute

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
	// asker is the replica whose request is being answered. heeding says of each that has greeted the signer whether it heeds wire.Suspects.
	asker   trust.PublicKey
	heeding map[trust.PublicKey]bool
}

type request struct {
	*wire.SealRequest
	from   node.Link
	putOff bool
}

func (se *Sealer) catchUp() {
	v := &se.voting
	if !se.voter.Ready() && se.view.Fatal(se.voter.CatchUp(v.rollCall, se.startup.MachinesAgree)) == nil && se.voter.Ready() {
		se.startup.End()
		v.votesFrom = se.view.Head().Height()
		se.answerSoon()
		se.observeHead()
		se.judgeRecalled()
		se.storeHead()
		se.cfg.CaughtUp()
	}
}

func (se *Sealer) advanceVoter(next *trust.State) {
	se.voter.Advance(next)
	if se.view.Feed.Shown() == nil {
		se.voter.Outrun(0) // the head has reached the one that was shown, or has parted from it
	}
	if se.view.Fatal(se.recallVote()) != nil {
		return
	}
	se.voting.checked = nil
	se.catchUp()
	se.answerSoon()
	if se.view.Feed.Shown() != nil {
		se.env.Post(se.sealLock)
	}
}

// Outrun stops the voting, because a sealed head above the signer's own has been shown.
func (se *Sealer) Outrun(height uint64) {
	if se.voter.Ready() {
		se.abreastUntil = se.env.Uptime() + wire.HealthyLag
	}
	se.voter.Outrun(height)
	se.startup.Begin()
	se.env.Post(se.sealLock)
}

// Disowned lets the voting go on, because the head that was shown has turned out to be on another branch.
func (se *Sealer) Disowned() {
	if se.view.Feed.Shown() == nil {
		se.voter.Outrun(0)
		se.catchUp()
		se.answerSoon()
	}
}

// sealLock completes the block that the signer is locked on, if that is the one shown.
// So whoever gathers a seal gains nothing by showing it without its block.
func (se *Sealer) sealLock() {
	if shown, lock := se.view.Feed.Shown(), se.voter.Standing().Lock; shown != nil && lock != nil && lock.Block.Header == shown.Header {
		_ = se.view.Feed.Offer([]trust.SealedBlock{{Block: lock.Block, Seal: shown.Seal}}) // the feed reports a failed write itself
	}
}

// ReceiveRequest leaves a request until the messages at hand are read. So a signer that is
// behind takes the sealed blocks in a batch, and votes only at the height that is open.
func (se *Sealer) ReceiveRequest(link node.Link, m *wire.SealRequest) {
	v := &se.voting
	v.requests = append(slices.DeleteFunc(v.requests, func(r request) bool { return r.from.Peer() == link.Peer() }), request{m, link, false})
	se.answerSoon()
}

func (se *Sealer) answerSoon() {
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
func (se *Sealer) vote(r request) {
	se.CheckAwake()
	se.voting.asker = r.from.Peer()
	reply, err := se.voter.Handle(&r.Request)
	if se.view.Fatal(err) != nil {
		return
	}
	se.observeHead()
	send := func() {
		if frame := wire.Encode(&wire.SealReply{Reply: reply}); reply.Standing == nil {
			r.from.SendFirst(frame) // a vote passes the mail
		} else {
			se.mail.Repeat(r.from, frame)
		}
		if reply.Outcome == sealing.Invalid {
			se.RepeatAnnex(r.from) // a replica that was behind may have dropped the signer's start
			se.TellSuspects()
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
	se.view.Disk.Then("vote for "+r.from.Peer().String(), send)
}

// CheckBlock decides whether a block may follow the head. Beside the sealed state it goes by the signer's own start and
// its denials, of both of which it tells the replicas.
func (se *Sealer) CheckBlock(block *trust.Block) error {
	proposed, err := trust.CheckProposal(se.view.Head(), se.view.Ledger.Directory(), se.view.Verifier, block)
	if err != nil {
		return err
	}
	if err := cmp.Or(se.checkAnnex(proposed), se.checkSuspects(proposed), se.checkCancels(proposed)); err != nil {
		return err
	}
	se.voting.checked = proposed
	return nil
}

// AdoptChecked takes the block that the signer has just verified to vote on it,
// if that is the first of blocks. Only its seal is new, so only that is checked.
// Any other block, or a bad seal, is left to the feed.
func (se *Sealer) AdoptChecked(blocks []trust.SealedBlock) {
	checked := se.voting.checked
	if checked == nil || len(blocks) == 0 || blocks[0].Header != checked.Header {
		return
	}
	if next, applied, err := checked.Seal(se.view.Verifier, blocks[0].Seal); err == nil {
		_ = se.view.Feed.Adopt(next, applied) // the feed reports a failed write itself
	}
}

// SignBeacon votes for a leader's beacon, if that has the signer's head and about its time.
func (se *Sealer) SignBeacon(link node.Link, m *wire.BeaconRequest) {
	se.stamper.Repeat()
	skew := se.env.Now().Sub(time.UnixMilli(int64(m.Time))).Abs()
	if se.voter.Ready() && m.Head == se.view.Head().Head() && skew <= beaconSkew {
		beacon := trust.Beacon{Head: m.Head, Time: m.Time}
		node.Send(link, &wire.BeaconVote{Signature: se.key.Sign(beacon.Statement(se.view.Head().Network))})
	}
}
