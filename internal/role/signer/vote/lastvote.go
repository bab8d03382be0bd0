package vote

import (
	"bytes"
	"errors"
	"math"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// LastVoteKey is the row that repeats the voter's record. Kept apart from the rest
// of Config.DB, it gives a signer whose store has lost writes its last vote back.
const LastVoteKey = "SV"

// A lastVote is a record of the voter, and the head that it was made on.
type lastVote struct {
	head   trust.SealedHeader
	record []byte
	// outdated is set once the log has gone on from a lower head.
	outdated bool
}

func (v *lastVote) Code(c *codec.Coder) {
	v.head.Code(c)
	c.Bytes(&v.record, math.MaxInt32)
}

func (se *Sealer) saveVote(record []byte) error {
	var batch kv.Batch
	batch.Set([]byte(voteKey), record)
	batch.Set([]byte(LastVoteKey), codec.Encode(&lastVote{head: se.view.Head().SealedHeader, record: record}))
	return se.view.Disk.Write(&batch)
}

// loadLastVote compares the copy with the record in the store. Either may be the later.
func (se *Sealer) loadLastVote(saved []byte) error {
	row, err := se.view.Disk.Get([]byte(LastVoteKey))
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	last := new(lastVote)
	if codec.Decode(row, last) != nil {
		last = new(lastVote)
	}
	if bytes.Equal(last.record, saved) && last.head.Header.Height <= se.view.Head().Height() {
		return nil
	}
	se.voting.last = last
	se.startup.RaiseHeld(last.head)
	if err := se.recallVote(); err != nil || se.voting.last != nil {
		return err
	}
	return se.saveVote(se.voter.Record())
}

// recallVote gives the voter the copy, once it is back at that head. A recovery gives up votes with the blocks.
func (se *Sealer) recallVote() error {
	last := se.voting.last
	if last == nil || last.head.Header.Height > se.view.Head().Height() {
		return nil
	}
	if se.voting.last = nil; last.head.Header.Head() != se.view.Head().Head() || se.view.Ledger.Directory().AwaitsRecovery() {
		return nil
	}
	return se.voter.Recall(last.record)
}

// outdateLastVote keeps the next start from waiting for the head of the copy.
func (se *Sealer) outdateLastVote() {
	if last := se.voting.last; last != nil && !last.outdated {
		last.outdated = true
		_ = se.view.Fatal(se.saveVote(se.voter.Record()))
	}
}
