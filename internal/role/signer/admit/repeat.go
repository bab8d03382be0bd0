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

// A signer keeps no token's secret. So that a request can be repeated, the secret follows from the signer's key,
// the permit and the request's idempotency key. If the log has a token with that key, the request has been served before.

// ErrOtherTerms refuses an idempotency key that comes again with another request.
var ErrOtherTerms = errors.New("that idempotency key has fetched a token with other terms")

// originOf names a permit's request. It is nil for one that has no idempotency key.
func originOf(holder trust.PublicKey, idempotency string) []byte {
	if idempotency == "" {
		return nil
	}
	return append(holder[:], idempotency...)
}

// repeat answers a request whose token is in the log or on its way there, and reports whether that was so.
func (b *Book) repeat(p *PermitInfo, wanted wire.TokenWanted, origin []byte, done func(Fetched, error)) bool {
	if origin == nil {
		return false
	}
	key := b.cfg.Signer.Grant(trust.Grant{}, origin).Grant.Key
	answer := func(_ ledger.Receipt, err error) {
		token, recorded := b.cfg.registry().Token(key)
		if !recorded {
			done(Fetched{}, cmp.Or(err, retry.ErrBusy))
			return
		}
		done(b.grantAgain(p, wanted, token, origin))
	}
	if b.cfg.registry().Find(key) != nil {
		answer(ledger.Receipt{}, nil)
		return true
	}
	for _, u := range b.cfg.Signer.Unsealed() {
		if batch, isBatch := u.Record.(*trust.TokenBatch); isBatch && batch.Tokens[0].Key == key {
			b.cfg.Signer.Submit(*u, answer)
			return true
		}
	}
	return false
}

func (b *Book) grantAgain(p *PermitInfo, wanted wire.TokenWanted, token trust.RecordedToken, origin []byte) (Fetched, error) {
	depot, err := p.tokenDepot(wanted.Depot)
	lifetime := cmp.Or(uint64(wanted.Seconds), uint64(p.TokenLifetime/time.Second))
	if err != nil || token.Signer != p.Issuer || depot != token.Depot || wanted.Uses != token.Uses || lifetime != token.Expires-token.Batch().Issued {
		return Fetched{}, cmp.Or(err, ErrOtherTerms)
	}
	now, _ := b.cfg.Signer.JudgingTime()
	again := b.cfg.Signer.Grant(trust.Grant{Issuer: token.Signer, Uses: token.Uses, Depot: token.Depot, Expires: token.Expires}, origin)
	again.Pin = b.cfg.head().PinAt(token.Height)
	return Fetched{again, token.Label, ledger.Receipt{Head: trust.Head{Height: token.Height}}, b.describeRecorded(token, now)}, nil
}
