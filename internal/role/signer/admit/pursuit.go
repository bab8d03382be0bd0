package admit

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/retry"
)

const (
	// pursuitPrefix starts the rows of pursuits, by their hashes.
	pursuitPrefix = "SP"
	maxPursuits   = 256
)

// A Pursuit is a withdrawal that a signer was asked for while it had no quorum, and so may not have known the tokens.
// Once the signer is back, it withdraws those that were issued before the request.
type Pursuit struct {
	// Names are as for FindTokens.
	Depots, Names []string
	// Asked is by the clock of the signer's host.
	Asked time.Time
}

type pursuit struct {
	depots, names []string
	asked         stampbook.Moment
	known         uint64
	started       bool
}

// Code implements codec.Value.
func (p *pursuit) Code(c *codec.Coder) {
	for _, texts := range []*[]string{&p.depots, &p.names} {
		codec.ListOf(c, texts, math.MaxInt32, func(c *codec.Coder, text *string) { c.String(text, math.MaxInt32) })
	}
	p.asked.Code(c)
	codec.Uint(c, &p.known)
}

func (p *pursuit) row() []byte {
	hash := trust.HashOf("pursuit", p)
	return append([]byte(pursuitPrefix), hash[:]...)
}

// Pursue stores a pursuit, and carries it out as soon as the signer can.
func (b *Book) Pursue(p Pursuit) error {
	if _, err := b.cfg.Signer.ID(); errors.Is(err, trust.ErrNotSigner) {
		return err
	}
	if len(b.pursuits) >= maxPursuits {
		return retry.ErrBusy
	}
	b.keepPursuit(&pursuit{depots: p.Depots, names: p.Names, asked: b.cfg.Signer.MomentAt(p.Asked), known: b.cfg.head().Height()})
	return nil
}

func (b *Book) keepPursuit(p *pursuit) {
	var batch kv.Batch
	batch.Set(p.row(), codec.Encode(p))
	b.cfg.Ledger.Disk.Put(&batch)
	b.pursuits = append(b.pursuits, p)
	if b.caughtUp {
		b.resumePursuits()
	}
}

func (b *Book) loadPursuits() error {
	var damage error
	err := b.cfg.Ledger.Disk.Scan([]byte(pursuitPrefix), kv.PrefixEnd([]byte(pursuitPrefix)), func(key, row []byte) bool {
		p := new(pursuit)
		if codec.Decode(bytes.Clone(row), p) != nil || !bytes.Equal(key, p.row()) {
			damage = fmt.Errorf("%w: row %x", ledger.ErrDamaged, key)
			return false
		}
		p.asked = p.asked.Resumed(b.cfg.Env)
		b.pursuits = append(b.pursuits, p)
		return true
	})
	return errors.Join(err, damage)
}

func (b *Book) resumePursuits() {
	for _, p := range slices.Clone(b.pursuits) {
		if !p.started {
			p.started = true
			b.cfg.Signer.HeightAt(p.asked, p.known, func(sealed uint64) { b.endPursuit(p, sealed) })
		}
	}
}

// endPursuit names the tokens by their keys, so a name that was mistyped never reaches the log.
func (b *Book) endPursuit(p *pursuit, through uint64) {
	tokens := b.LiveTokens(func(t *TokenInfo) bool {
		return t.Depot != "" && slices.ContainsFunc(p.depots, func(depot string) bool { return SameDepot(t.Depot, depot) })
	})
	var keys []trust.PublicKey
	named := map[trust.PublicKey]bool{}
	for _, t := range append(tokens, slices.Concat(b.FindTokens(p.names...)...)...) {
		if t.Issued <= through && t.Refusal != trust.ErrTokenWithdrawn && !named[t.Key] {
			keys, named[t.Key] = append(keys, t.Key), true
		}
	}
	b.end(withdrawals(keys), func(ledger.Receipt, error) {})
	b.pursuits = slices.DeleteFunc(b.pursuits, func(other *pursuit) bool { return other == p })
	var batch kv.Batch
	batch.Delete(p.row())
	b.cfg.Ledger.Disk.Put(&batch)
}
