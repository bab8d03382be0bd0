package admit

import (
	"bytes"
	"slices"

	"meshlock/internal/core/trust"
)

// A TokenQuery selects a page of the recorded tokens. A field that is zero selects all.
type TokenQuery struct {
	// ID is a token's key, and Permit that of the permit which fetched it.
	ID, Permit trust.PublicKey
	Depots     []string
	Owner      string
	// All adds the tokens that have ended.
	All   bool
	After trust.PublicKey
	Limit int
}

func (q *TokenQuery) selects(t trust.RecordedToken) bool {
	var anyKey trust.PublicKey
	return (q.ID == anyKey || q.ID == t.Key) && (q.Permit == anyKey || q.Permit == t.Batch().Permit) && bytes.Compare(t.Key[:], q.After[:]) > 0 &&
		(q.Owner == "" || t.Owner != "" && SameOwner(q.Owner, t.Owner)) &&
		(len(q.Depots) == 0 || slices.ContainsFunc(q.Depots, func(depot string) bool { return SameDepot(depot, t.Depot) }))
}

// SelectTokens returns a page in the order of the keys. It fails until the log records tokens.
func (b *Book) SelectTokens(q TokenQuery) (page []TokenInfo, _ error) {
	if err := b.cfg.Signer.RequireRecords(); err != nil {
		return nil, err
	}
	now := b.cfg.now()
	var selected []trust.RecordedToken
	for token := range b.recorded() {
		if q.selects(token) && (q.All || !now.After(timeOf(token.Expires))) {
			selected = append(selected, token)
		}
	}
	slices.SortFunc(selected, func(a, b trust.RecordedToken) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	for i := 0; i < len(selected) && len(page) < q.Limit; i++ {
		if info := b.describeRecorded(selected[i], now); q.All || info.Live() {
			page = append(page, info)
		}
	}
	return page, nil
}
