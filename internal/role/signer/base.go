package signer

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/rollout"
)

// base is what every part of a signer has: its keys, its log and its links.
type base struct {
	env      node.Env
	cfg      Config
	verifier *trust.Verifier
	ledger   *ledger.Live
	disk     *kv.Writer
	feed     *feed.Feed
	client   *client.Client
	machines *relay.Links
	voter    *sealing.Voter
	postage  map[route]*rate.Limiter
	past     Past
	override client.Override
	repeater *node.Repeater
	rollout  rollout.Tracker
	release  wire.Release
	clocks   clocks
	stamps   *stampbook.Book
	stamper  *stampbook.Stamper
	// ledAt is when a leader last asked for a beacon at the signer's head.
	ledAt time.Duration
	// abreastUntil is when a block that it has just been shown should have come.
	abreastUntil time.Duration
	// dismissed says that a later head than its own has removed the signer.
	dismissed bool
}

// Ledger returns the signer's copy of the log, to read.
func (b *base) Ledger() *ledger.Ledger { return b.ledger.Ledger }

// Storage says how far the signer's writes have reached the disk. No method waits for
// that, so a caller that reports something as kept does.
func (b *base) Storage() *ledger.Live { return b.ledger }

// Feed returns the signer's feed, for its alarms and freshness.
func (b *base) Feed() *feed.Feed { return b.feed }

// Denials returns those that the signer holds, to read.
func (b *base) Denials() *denial.Set { return b.feed.Denials() }

func (b *base) state() *trust.State { return b.ledger.State() }

// id returns the signer's number, or ErrNotSigner if its head has yet to add it
// or has removed it.
func (b *base) id() (trust.SignerID, error) {
	authority := b.state().Authority()
	id, found := authority.Find(b.cfg.Signing.Public())
	switch {
	case found && authority.Active(id) != nil && !b.dismissed:
		return id, nil
	case !found && !b.voter.Ready():
		return 0, fmt.Errorf("%w, and its head does not list it as a signer", ErrBehind)
	}
	return 0, trust.ErrNotSigner
}

// fatal ends the signer if err is a failure of its storage, and returns err.
func (b *base) fatal(err error) error {
	if err != nil && !errors.Is(err, ledger.ErrLost) {
		err = fmt.Errorf("the signer's storage: %w", err)
		b.env.Fail(err)
	}
	return err
}
