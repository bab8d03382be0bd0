package signer

import (
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/restore"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

// base is what the signer's logic for proposals and revocations shares.
type base struct {
	env      node.Env
	cfg      Config
	view     *view.View
	verifier *trust.Verifier
	ledger   *ledger.Live
	disk     *kv.Writer
	feed     *feed.Feed
	client   *client.Client
	machines *relay.Links
	override client.Override
	rollout  rollout.Tracker
	release  wire.Release
	stamps   *stampbook.Book
	mail     *mail.Office
	clock    *clock.Clock
	sealer   *vote.Sealer
	startup  *startup.Check
	bridge   *recovery.Bridge
	outbox   *outbox.Outbox
	health   *health.Monitor
	courier  *restore.Courier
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
