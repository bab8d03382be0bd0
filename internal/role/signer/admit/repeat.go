package admit

import (
	"cmp"
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
)

// A signer keeps no token's secret. So that a request can be repeated, the secret follows from the permit and the
// request's idempotency key. If the log has a token with that key, the request has been served before.

// ErrOtherTerms refuses an idempotency key that comes again with another request.
var ErrOtherTerms = errors.New("that idempotency key has fetched a token with other terms")

// An Idempotency names a permit's request. It is zero for one that cannot be repeated.
type Idempotency struct {
	Key string
	// Seed follows from the Key and the permit's secret, so every signer is given the same one.
	Seed [32]byte
}

// seedOf returns the seed of a request's token, or nil for a random one. While only the issuer serves
// a permit, that follows from the issuer's key. A request that was answered then keeps its token.
func (b *Book) seedOf(holder trust.PublicKey, request Idempotency) *[32]byte {
	if request.Key == "" {
		return nil
	}
	own := b.cfg.Signer.TokenSeed(append(holder[:], request.Key...))
	if key := trust.NewKey(own).Public(); !b.cfg.head().SharesTokens() || request.Seed == [32]byte{} || b.cfg.registry().Find(key) != nil || b.unsealedToken(key) != nil {
		return &own
	}
	return &request.Seed
}

// unsealedToken returns the update that is to record a fetched token, or nil.
func (b *Book) unsealedToken(key trust.PublicKey) *trust.Update {
	for _, u := range b.cfg.Signer.Unsealed() {
		if batch, isBatch := u.Record.(*trust.TokenBatch); isBatch && batch.Tokens[0].Key == key {
			return u
		}
	}
	return nil
}

// repeat answers a request whose token is in the log or on its way there, and reports whether that was so.
func (b *Book) repeat(p *PermitInfo, wanted wire.TokenWanted, seed *[32]byte, done func(Fetched, error)) bool {
	if seed == nil {
		return false
	}
	key := trust.NewKey(*seed).Public()
	answer := func(_ ledger.Receipt, err error) {
		token, recorded := b.cfg.registry().Token(key)
		if !recorded {
			done(Fetched{}, cmp.Or(err, retry.ErrBusy))
			return
		}
		done(b.grantAgain(p, wanted, token, *seed))
	}
	if b.cfg.registry().Find(key) != nil {
		answer(ledger.Receipt{}, nil)
		return true
	}
	u := b.unsealedToken(key)
	if u != nil {
		b.cfg.Signer.Submit(*u, answer)
	}
	return u != nil
}

func (b *Book) grantAgain(p *PermitInfo, wanted wire.TokenWanted, token trust.RecordedToken, seed [32]byte) (Fetched, error) {
	depot, err := p.tokenDepot(wanted.Depot)
	lifetime := cmp.Or(uint64(wanted.Seconds), uint64(p.TokenLifetime/time.Second))
	if err != nil || token.Batch().Permit != p.Key || depot != token.Depot || wanted.Uses != token.Uses || !SameOwner(wanted.Owner, token.Owner) || wanted.Life() != token.Batch().Life || lifetime != token.Expires-token.Batch().Issued {
		return Fetched{}, cmp.Or(err, ErrOtherTerms)
	}
	now, _ := b.cfg.Signer.JudgingTime()
	id, _ := b.cfg.Signer.ID() // it signs the grant, whichever signer recorded the token
	again := b.cfg.Signer.Grant(trust.Grant{Issuer: id, Uses: token.Uses, Depot: token.Depot, Expires: token.Expires}, seed)
	again.Pin = b.cfg.head().PinAt(token.Height)
	return Fetched{again, token.Label, ledger.Receipt{Head: trust.Head{Height: token.Height}}, b.describeRecorded(token, now)}, nil
}
