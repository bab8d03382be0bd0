package admit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A signer can adopt another signer's tokens, so that they work while their issuer is down and after it retires.
// That takes an operator. If it were automatic, a thief could issue a token and hang up, and an honest signer would
// vouch for the thief's machine. For the same reason an adoption covers only the tokens that the operator was shown.

// ErrNotAdoptable is wrapped by each refusal of an adoption.
var ErrNotAdoptable = errors.New("those tokens cannot be adopted")

var errNotServed = errors.New("the token is another signer's")

// Adopt has this signer also admit machines on the tokens that an issuer had recorded up to a height, which must be that of a live token.
func (b *Book) Adopt(adoption trust.Adoption, done func(ledger.Receipt, error)) {
	b.whenTimeIsKnown(func(err error) { done(ledger.Receipt{}, err) }, func() {
		live, err := b.Adoptable(adoption.Issuer)
		if err == nil && !slices.ContainsFunc(live, func(t TokenInfo) bool { return t.Recorded == adoption.Through }) {
			err = fmt.Errorf("%w: the newest has just ended, so repeat the command", ErrNotAdoptable)
		}
		if err != nil {
			done(ledger.Receipt{}, err)
			return
		}
		b.cfg.submitAll([]trust.Update{trust.NewRecord(&adoption)}, done)
	})
}

// Adoptable lists the live tokens of another signer, unless that signer is said to be stolen. A token that has ended never works again.
func (b *Book) Adoptable(issuer trust.SignerID) ([]TokenInfo, error) {
	live := b.LiveTokens(func(t *TokenInfo) bool { return t.Issuer == issuer })
	switch {
	case b.IsOwn(issuer):
		return nil, fmt.Errorf("%w: they are this signer's own, so run this on another signer", ErrNotAdoptable)
	case b.cfg.Signer.Suspects(issuer):
		return nil, fmt.Errorf("%w: a proposal would remove their issuer as stolen", ErrNotAdoptable)
	case len(live) == 0 && b.cfg.head().Authority().Active(issuer) == nil:
		return nil, fmt.Errorf("%w: they have ended, and their issuer is removed, so issue new ones", ErrNotAdoptable)
	}
	return live, nil
}

// judgeAdmitters completes the description of a token that has not ended in any other way.
func (b *Book) judgeAdmitters(info *TokenInfo) {
	if token, recorded := b.cfg.registry().Token(info.Key); recorded {
		info.Recorded, info.Adopters = token.Height, b.adopters(token.Logged)
	}
	if b.cfg.head().Authority().Active(info.Issuer) == nil && len(info.Adopters) == 0 {
		info.Refusal = trust.ErrNotSigner
	}
}

// adopters lists the current signers, other than its issuer, that admit on a batch. None admits on a stolen signer's,
// however old: a thief can work out the secret of a token that was fetched with an idempotency key.
func (b *Book) adopters(batch *trust.Logged) (ids []trust.SignerID) {
	authority := b.cfg.head().Authority()
	if handOver := authority.Signers[batch.Signer].HandOver; handOver != nil && handOver.Stolen {
		return nil
	}
	for id := range trust.SignerID(len(authority.Signers)) {
		if id != batch.Signer && b.cfg.registry().Serves(authority, id, batch) {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkAdopted says why this signer does not admit on another signer's grant, if so. The log's record stands in for the issuer's signature.
func (b *Book) checkAdopted(grant *trust.Grant) error {
	id, err := b.cfg.Signer.ID()
	token, recorded := b.cfg.registry().Token(grant.Key)
	switch {
	case err != nil || !recorded || !slices.Contains(b.adopters(token.Logged), id) || b.cfg.Signer.Suspects(token.Signer):
		return cmp.Or(err, errNotServed)
	case token.Signer != grant.Issuer || *token.TokenTerms != termsOf(grant, token.Label):
		return trust.ErrTokenForged
	}
	return nil
}

// EndsUnder reports whether no signer would admit on the token after a change of authority.
func (t *TokenInfo) EndsUnder(next *trust.Authority) bool {
	handOver := next.Signers[t.Issuer].HandOver
	return handOver != nil && (handOver.Stolen || !slices.ContainsFunc(t.Adopters, func(id trust.SignerID) bool { return next.Active(id) != nil }))
}

// AdmittedByAdopters returns the machines that other signers admitted on the tokens which an issuer recorded above a height.
// The issuer's cut-off does not reach those machines, since their vouches are honest. It reads blocks only if such tokens were adopted.
func (b *Book) AdmittedByAdopters(issuer trust.SignerID, above uint64) ([]ledger.Machine, error) {
	through, adopters := uint64(0), map[trust.SignerID]bool{}
	for _, logged := range b.cfg.Ledger.Records() {
		if adoption, is := logged.Record.(*trust.Adoption); is && adoption.Issuer == issuer && adoption.Through > above && logged.Signer != issuer {
			through, adopters[logged.Signer] = max(through, adoption.Through), true
		}
	}
	if through == 0 {
		return nil, nil
	}
	var keys []trust.PublicKey
	adopted := func(t trust.RecordedToken) bool { return t.Signer == issuer && t.Height > above && t.Height <= through }
	for token := range b.recorded() {
		if adopted(token) {
			keys = append(keys, token.Key)
		}
	}
	old, err := b.cfg.Ledger.OldTokens(adopted)()
	for _, token := range old {
		keys = append(keys, token.Key)
	}
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	var candidates []ledger.Machine
	for k := range b.cfg.Ledger.Credentials() {
		if adopters[k.Voucher] && k.Admitted > above && k.Vouched == k.Admitted { // a later vouch was an operator's choice
			candidates = append(candidates, ledger.Machine{Credential: k})
		}
	}
	return b.cfg.Ledger.AdmittedBy(keys, candidates, nil)
}
