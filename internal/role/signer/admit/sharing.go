package admit

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// errNotServed is no refusal, so the machine asks again, and the replica tries another signer.
var errNotServed = errors.New("the token is for another signer to judge")

// strangersWait is how long a confirmed head serves to refuse unknown permits, so that strangers cause few roll calls.
const strangersWait = time.Second

// checkAdmitter says why this signer does not admit on a recorded token, if so. It gives a refusal only if every other signer would too.
func (b *Book) checkAdmitter(id trust.SignerID, token trust.RecordedToken) error {
	registry, head := b.cfg.registry(), &b.cfg.head().Trail
	if !head.SharesTokens() {
		return nil
	}
	if err := b.refusesEverywhere(token).Err(); err != nil {
		return err
	}
	if registry.CheckAdmitter(head, id, token) != nil || slices.ContainsFunc(registry.Backers(head, id, token).IDs(), b.cfg.Signer.Suspects) {
		return errNotServed
	}
	return nil
}

// refusesEverywhere says why no current signer may admit on a recorded token, if so. A barred token may work again under other access rules.
func (b *Book) refusesEverywhere(token trust.RecordedToken) trust.Refusal {
	if b.cfg.outdated(token) {
		return trust.ErrAmendedSince
	}
	head, refusal := &b.cfg.head().Trail, trust.ErrNotSigner
	for _, id := range append([]trust.SignerID{token.Signer}, head.Authority().ActiveIDs()...) {
		switch err := b.cfg.registry().CheckAdmitter(head, id, token); {
		case err == nil:
			return 0
		case errors.Is(err, trust.ErrTagNotGranted):
			refusal = trust.ErrTagNotGranted
		}
	}
	return refusal
}

// Outlasts reports whether an issuer's tokens and permits still work after a change of the head's authority.
func (b *Book) Outlasts(issuer trust.SignerID, next *trust.Authority) bool {
	handOver := next.HandOver(issuer)
	return handOver == nil || !handOver.Stolen && b.cfg.head().SharesTokens()
}

// TokenOutlasts is Outlasts for all the signers that a token needs.
func (b *Book) TokenOutlasts(t *TokenInfo, next *trust.Authority) bool {
	token, recorded := b.cfg.registry().Token(t.Key)
	if !recorded || token.Batch().Life.Name != "" {
		return next.Active(t.Issuer) != nil
	}
	permit := b.cfg.registry().Find(token.Batch().Permit)
	return b.Outlasts(token.Signer, next) && (permit == nil || b.Outlasts(permit.Signer, next))
}

// Authenticate is Permit for a new request. A quorum confirms the head first, unless the permit is the signer's own or has ended.
// So another's permit never works here after its withdrawal, and a signer that is behind does not call a new one unknown.
func (b *Book) Authenticate(holder trust.PublicKey, done func(PermitInfo, error)) {
	p, err := b.Permit(holder)
	if err == nil && b.IsOwn(p.Issuer) || err != nil && (!b.cfg.head().SharesTokens() || !errors.Is(err, ErrNoPermit) || b.knowsNoPermit(holder)) {
		done(p, err)
		return
	}
	b.confirm(func(err error) {
		if err != nil {
			done(PermitInfo{}, err)
			return
		}
		done(b.Permit(holder))
	})
}

// knowsNoPermit follows ErrNoPermit, and reports whether a later head would say the same.
func (b *Book) knowsNoPermit(holder trust.PublicKey) bool {
	if !b.cfg.head().SharesTokens() { // only this signer makes those that it serves
		return b.confirmed || b.withdrawn(holder)
	}
	return b.withdrawn(holder) || b.cfg.registry().Find(holder) != nil || b.confirmed && b.cfg.Env.Uptime()-b.confirmedAt < strangersWait
}

func (b *Book) confirm(done func(error)) {
	asked := b.cfg.Env.Uptime()
	b.cfg.Signer.ConfirmHead(quorumPatience, func(err error) {
		if err == nil {
			b.confirmed, b.confirmedAt = true, asked
		}
		done(err)
	})
}

// Accept lets another signer's permit revoke and suspend on this signer's tickets. It logs nothing if that is so already, or is not among its scopes.
func (b *Book) Accept(holder trust.PublicKey, done func(ledger.Receipt, error)) {
	b.confirm(func(err error) {
		if err == nil && !b.cfg.head().SharesTokens() {
			err = trust.ErrOldAgents
		}
		p, ended := b.Permit(holder)
		if err := cmp.Or(err, ended); err != nil || p.Accepted || p.scopes()&(trust.ScopeRevoke|trust.ScopeSuspend) == 0 {
			done(ledger.Receipt{Head: b.cfg.head().Head()}, err)
			return
		}
		b.cfg.submitAll([]trust.Update{trust.NewRecord(&trust.Acceptance{Permit: holder})}, func(receipt ledger.Receipt, err error) {
			if errors.Is(err, trust.ErrRecorded) { // a request from before a restart came first
				err = nil
			}
			done(receipt, err)
		})
	})
}
