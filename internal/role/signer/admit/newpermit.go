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

// A PermitRequest asks for a permit, whose spec has no key yet.
type PermitRequest struct {
	PermitSpec
	Lifetime time.Duration
	// RequestKey names the request. Requests with the same key and terms get the same permit, and no others do.
	RequestKey string
}

// ErrLabelTaken refuses a second permit with one label.
var ErrLabelTaken = errors.New("there is already a permit")

// ErrRequestSpent refuses a request key whose permit has ended.
var ErrRequestSpent = errors.New("the permit that this request key made has ended")

// CreatePermit is IssuePermit with a secret that follows from the request, by a function that only this signer can compute.
// So a repeat gets the permit of a request whose answer was lost, and the signer stores no secret.
func (b *Book) CreatePermit(r PermitRequest, derive func([]byte) [32]byte, done func(Created, ledger.Receipt, error)) {
	fail := func(err error) { done(Created{}, ledger.Receipt{}, err) }
	if r.RequestKey == "" {
		fail(errors.New("the request has no key"))
		return
	}
	r.Key = trust.PublicKey{} // no token's origin begins with that
	b.whenTimeIsKnown(fail, func() {
		tags, _ := b.cfg.head().Settings().FindTags(r.Tags) // an unknown tag is refused with the other terms
		origin := fmt.Appendf(codec.Encode((&PermitInfo{PermitSpec: r.PermitSpec}).record(tags)), "%d %s", r.Lifetime, r.RequestKey)
		b.tryPermit(r, trust.NewKey(derive(origin)), func(created Created, receipt ledger.Receipt, err error) {
			if errors.Is(err, retry.ErrOvertaken) {
				b.CreatePermit(r, derive, done)
				return
			}
			done(created, receipt, err)
		})
	})
}

// tryPermit is one attempt of CreatePermit. It ends with retry.ErrOvertaken if the request must be judged again on a later head.
func (b *Book) tryPermit(r PermitRequest, secret trust.PrivateKey, done func(Created, ledger.Receipt, error)) {
	r.Key = secret.Public()
	for _, u := range b.cfg.Signer.Unsealed() {
		if p, isPermit := u.Record.(*trust.Permit); isPermit && p.Key == r.Key {
			b.cfg.Signer.Submit(*u, func(_ ledger.Receipt, err error) { done(Created{}, ledger.Receipt{}, cmp.Or(err, retry.ErrOvertaken)) })
			return
		}
	}
	if b.cfg.registry().Find(r.Key) == nil {
		b.logPermit(r.PermitSpec, r.Lifetime, func(p PermitInfo, receipt ledger.Receipt, err error) {
			done(Created{PermitInfo: p, Secret: secret}, receipt, err)
		})
		return
	}
	b.cfg.Signer.ConfirmHead(quorumPatience, func(err error) { // another signer may have withdrawn it
		made, ended := b.Permit(r.Key)
		if errors.Is(ended, ErrNoPermit) || errors.Is(ended, errExpired) {
			ended = ErrRequestSpent
		}
		if err := cmp.Or(err, ended); err != nil {
			done(Created{}, ledger.Receipt{}, err)
			return
		}
		done(Created{made, secret, true}, ledger.Receipt{Head: trust.Head{Height: made.Height}}, nil)
	})
}

// IssuePermit logs a permit that this signer will serve.
func (b *Book) IssuePermit(spec PermitSpec, lifetime time.Duration, done func(PermitInfo, ledger.Receipt, error)) {
	b.whenTimeIsKnown(func(err error) { done(PermitInfo{}, ledger.Receipt{}, err) }, func() {
		b.logPermit(spec, lifetime, done)
	})
}

func (b *Book) logPermit(spec PermitSpec, lifetime time.Duration, done func(PermitInfo, ledger.Receipt, error)) {
	id, _ := b.cfg.Signer.ID()
	p := PermitInfo{PermitSpec: spec, Issuer: id, Expires: timeOf(seconds(b.cfg.now().Add(lifetime)))}
	tags, err := b.cfg.grantable(spec.Tags)
	if err := cmp.Or(err, b.checkNewPermit(&p, lifetime)); err != nil {
		done(PermitInfo{}, ledger.Receipt{}, err)
		return
	}
	b.cfg.submitAll([]trust.Update{trust.NewRecord(p.record(tags))}, func(receipt ledger.Receipt, err error) {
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
	case p.scopes()&trust.ScopeTokens != 0 && p.PerDay == 0, p.scopes()&(trust.ScopeRevoke|trust.ScopeSuspend) != 0 && p.RevocationsPerDay == 0, p.TokenLifetime < time.Second || lifetime < time.Second:
		return errors.New("a permit must allow at least one machine a day, and it and its tokens must last a second")
	case len(labels) >= maxPermits:
		return fmt.Errorf("a signer holds at most %d permits", maxPermits)
	case slices.Contains(labels, p.Label):
		return fmt.Errorf("%w called %q", ErrLabelTaken, p.Label)
	}
	return nil
}
