package admit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// A Created permit comes with its secret.
type Created struct {
	PermitInfo
	Secret trust.PrivateKey
	// Repeated says that an earlier request made it.
	Repeated bool
}

// CreatePermit is IssuePermit for a spec that has no key. The secret follows from the permit's terms, by a function that only
// this signer can compute. So a repeat gets the permit of a request whose answer was lost, and the signer stores no secret.
func (b *Book) CreatePermit(spec PermitSpec, lifetime time.Duration, derive func([]byte) [32]byte, done func(Created, ledger.Receipt, error)) {
	request := permitRequest{spec, lifetime, derive}
	b.whenTimeIsKnown(func(err error) { done(Created{}, ledger.Receipt{}, err) }, func() {
		b.tryPermit(request, func(created Created, receipt ledger.Receipt, err error) {
			if errors.Is(err, retry.ErrOvertaken) {
				b.CreatePermit(spec, lifetime, derive, done)
				return
			}
			done(created, receipt, err)
		})
	})
}

// A permitRequest is the arguments of CreatePermit.
type permitRequest struct {
	spec     PermitSpec
	lifetime time.Duration
	derive   func([]byte) [32]byte
}

func (r permitRequest) secret(expires time.Time) trust.PrivateKey {
	terms := (&PermitInfo{PermitSpec: r.spec, Expires: expires}).record()
	terms.Key = trust.PublicKey{} // no token's origin begins with that
	return trust.NewKey(r.derive(fmt.Append(codec.Encode(terms), int64(r.lifetime))))
}

// tryPermit is one attempt of CreatePermit. It ends with retry.ErrOvertaken if the request must be judged again on a later head.
func (b *Book) tryPermit(r permitRequest, done func(Created, ledger.Receipt, error)) {
	overtaken := func(_ ledger.Receipt, err error) { done(Created{}, ledger.Receipt{}, cmp.Or(err, retry.ErrOvertaken)) }
	for _, u := range b.cfg.Signer.Unsealed() {
		if p, isPermit := u.Record.(*trust.Permit); isPermit && p.Key == r.secret(timeOf(p.Expires)).Public() {
			b.cfg.Signer.Submit(*u, overtaken)
			return
		}
	}
	p, tooFast := b.dated(r.spec, r.lifetime)
	earliest := p.Expires.Add(-min(r.lifetime/10, 24*time.Hour)) // a permit that ends before that is not what was asked for
	for _, made := range b.Permits() {
		if b.IsOwn(made.Issuer) && made.Label == r.spec.Label && !made.Withdrawn && !made.Expires.Before(earliest) && made.Key == r.secret(made.Expires).Public() {
			b.cfg.Signer.ConfirmHead(quorumPatience, func(err error) {
				if _, ended := b.ownPermit(made.Key); err != nil || errors.Is(ended, ErrNoPermit) { // another signer may have withdrawn it
					overtaken(ledger.Receipt{}, err)
					return
				}
				done(Created{made, r.secret(made.Expires), true}, ledger.Receipt{Head: trust.Head{Height: made.Height}}, nil)
			})
			return
		}
	}
	for b.cfg.registry().Find(r.secret(p.Expires).Public()) != nil { // it was made and withdrawn within this second
		p.Expires = p.Expires.Add(time.Second)
	}
	secret := r.secret(p.Expires)
	p.Key = secret.Public()
	b.logPermit(p, r.lifetime, tooFast, func(p PermitInfo, receipt ledger.Receipt, err error) {
		done(Created{PermitInfo: p, Secret: secret}, receipt, err)
	})
}

// IssuePermit logs a permit that this signer will serve.
func (b *Book) IssuePermit(spec PermitSpec, lifetime time.Duration, done func(PermitInfo, ledger.Receipt, error)) {
	b.whenTimeIsKnown(func(err error) { done(PermitInfo{}, ledger.Receipt{}, err) }, func() {
		p, tooFast := b.dated(spec, lifetime)
		b.logPermit(p, lifetime, tooFast, done)
	})
}

func (b *Book) dated(spec PermitSpec, lifetime time.Duration) (_ PermitInfo, tooFast error) {
	id, _ := b.cfg.Signer.ID()
	now, tooFast := b.cfg.Signer.IssuingTime(lifetime)
	return PermitInfo{PermitSpec: spec, Issuer: id, Expires: timeOf(seconds(now.Add(lifetime)))}, tooFast
}

func (b *Book) logPermit(p PermitInfo, lifetime time.Duration, tooFast error, done func(PermitInfo, ledger.Receipt, error)) {
	if err := cmp.Or(b.checkNewPermit(&p, lifetime), tooFast); err != nil {
		done(PermitInfo{}, ledger.Receipt{}, err)
		return
	}
	b.cfg.submitAll([]trust.Update{trust.NewRecord(p.record())}, func(receipt ledger.Receipt, err error) {
		p.Height = receipt.Head.Height
		done(p, receipt, err)
	})
}

func (b *Book) checkNewPermit(p *PermitInfo, lifetime time.Duration) error {
	var labels []string
	for _, other := range b.Permits() {
		if other.Issuer == p.Issuer {
			labels = append(labels, other.Label)
		}
	}
	for _, u := range b.cfg.Signer.Unsealed() {
		if other, isPermit := u.Record.(*trust.Permit); isPermit {
			labels = append(labels, other.Label)
		}
	}
	switch {
	case trust.CheckName(p.Label) != nil || slices.ContainsFunc(p.Depots, func(depot string) bool { return trust.CheckName(depot) != nil }):
		return trust.ErrBadName
	case len(p.Depots) > trust.MaxPermitDepots:
		return fmt.Errorf("a permit names at most %d depots", trust.MaxPermitDepots)
	case p.Key.Weak():
		return errors.New("the permit has no usable key")
	case p.scopes()&trust.ScopeTokens != 0 && p.PerDay == 0, p.scopes()&trust.ScopeRevoke != 0 && p.RevocationsPerDay == 0, p.TokenLifetime < time.Second || lifetime < time.Second:
		return errors.New("a permit must allow at least one machine a day, and it and its tokens must last a second")
	case len(labels) >= maxPermits:
		return fmt.Errorf("a signer holds at most %d permits", maxPermits)
	case slices.Contains(labels, p.Label):
		return fmt.Errorf("there is already a permit called %q", p.Label)
	}
	return nil
}
