// Package vote is the part of a signer that uses its sealing key to stand for the head of the log.
//
// A block is sealed by the votes of a quorum. A [Sealer] rebuilds each proposed block on its own copy of the log before it
// votes, and its answer leaves only once the vote is on disk. Package sealing has the rounds and locks; this package
// decides when they may run. A signer is in one of three states:
//
//	catching up  It has started, woken, or been shown a higher head. Its disk may be old, so it casts no vote.
//	ready        A quorum has answered its roll call, or the machines have, and it holds the latest head. It votes.
//	sound        It is ready, and knows of no lost blocks whose recovery has yet to be sealed.
//
// The files follow a signer's life:
//
//	rollcall.go, start.go              catching up, with package startup
//	lastvote.go, past.go, farewell.go  what it remembers apart from its store
//	override.go                        approvers' orders to go on without the machines' answers
//	voting.go, annex.go                votes, and what it wants the next block to say about branches
//	denials.go                         how the denials that it enforces bear on its votes
//	confirm.go, witness.go             what it asks and tells others about the head
//	wake.go                            doubting the head after a pause
package vote

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/role/signer/view"
)

// voteKey is the row of the voter's record.
const voteKey = "Sv"

// Config is what a Sealer needs of its signer.
type Config struct {
	Stamps *stampbook.Book
	Bridge *recovery.Bridge
	// Past is the last that was given to Remember, which may be nil.
	Past     Past
	Remember func(Past)
	// Farewell is that of the signer's last run, or zero.
	Farewell Farewell
	// Dials, if set, replaces startup.MostDials.
	Dials int

	// Backed returns the approved order to stop waiting that this run's operator is behind, if any.
	Backed func() *trust.Update
	// CaughtUp follows each time that the signer begins to vote.
	CaughtUp func()
	// Enacted follows an order that has started a recovery.
	Enacted func()
}

// A Sealer finds out whether the signer's head is the latest, and then votes on the next block.
type Sealer struct {
	env  node.Env
	view *view.View
	mail *mail.Office
	key  trust.PrivateKey
	cfg  Config

	voter   *sealing.Voter
	startup *startup.Check
	roll    *confirm.Roll
	stamper *stampbook.Stamper

	voting voting
	words  words
	annex  annexWishes
	past   Past
	// suspected says that the replicas were last told of some suspects.
	suspected bool
	// abreastUntil is when a block that the signer has just been shown should have come.
	abreastUntil time.Duration
}

// New returns a Sealer that signs with the sealing key. It does nothing until Start.
func New(v *view.View, office *mail.Office, key trust.PrivateKey, cfg Config) *Sealer {
	se := &Sealer{env: v.Env, view: v, mail: office, key: key, cfg: cfg, past: cfg.Past}
	se.stamper = stampbook.NewStamper(se.env, se.publishStamps)
	se.roll = se.newRoll()
	se.newStartupCheck()
	return se
}

// Start applies the start-up rule: the disk may be old or empty, so there
// is no vote until a quorum has said where sealing stands.
func (se *Sealer) Start() error {
	if err := se.loadWords(); err != nil {
		return err
	}
	saved, err := se.view.Disk.Get([]byte(voteKey))
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	config := sealing.VoterConfig{Key: se.key, Verifier: se.view.Verifier, Check: se.CheckBlock, Save: se.saveVote}
	if se.voter, err = sealing.NewVoter(config, se.view.Head(), saved); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	}
	if err := se.loadLastVote(saved); err != nil {
		return err
	}
	se.voting.rollCall = sealing.NewBriefRollCall(se.env.Entropy(), se.view.Verifier)
	se.drawNonce()
	se.watchClocks()
	se.env.Post(se.callRoll)
	se.startup.Begin()
	se.checkFarewell()
	se.storeHead()
	return nil
}

// Advanced follows each new head, before any other part acts on it.
func (se *Sealer) Advanced(next *trust.State, applied []trust.Applied) {
	se.settleAnnex(applied)
	se.advanceVoter(next)
	se.cfg.Stamps.Advanced()
	se.observeHead()
	se.storeHead()
}

// Startup returns the check that asks machines whether the signer's head is the latest.
func (se *Sealer) Startup() *startup.Check { return se.startup }

// Standing returns the round that the signer is in, and its lock.
func (se *Sealer) Standing() sealing.Standing { return se.voter.Standing() }

// Ready reports whether the signer has caught up, and so votes.
func (se *Sealer) Ready() bool { return se.voter != nil && se.voter.Ready() }

// Sound reports whether the log runs without a recovery, as far as this signer knows.
func (se *Sealer) Sound() bool {
	return se.voter.Ready() && !se.view.Ledger.Directory().AwaitsRecovery() && !se.OwesRecovery()
}

// Abreast reports whether the signer has caught up, or has only just fallen behind. It is for reports.
func (se *Sealer) Abreast() bool { return se.voter.Ready() || se.env.Uptime() < se.abreastUntil }

// CanVote reports whether a vote that was asked for now would leave.
func (se *Sealer) CanVote() bool { return se.Abreast() && se.view.Ledger.Hung() == nil }

// Salvage copies the record of votes from a damaged store, if it can still be read. With
// that record the signer votes on nothing until it is back at the height that it had reached.
func Salvage(damaged kv.Reader, batch *kv.Batch) {
	if votes, err := damaged.Get([]byte(voteKey)); err == nil && sealing.CheckRecord(votes) == nil {
		batch.Set([]byte(voteKey), votes)
	}
}
