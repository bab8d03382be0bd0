package ledger

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Discarded reports whether the log has taken an approval back. It knows of none until the directory is set.
func (l *Ledger) Discarded(s trust.Statement, approval trust.Vote) bool {
	return !l.Loading() && l.directory.Registry.Discarded(s, approval)
}

// DiscardOf returns the update that took an approval back, or nil if there is none that it can read.
func (l *Ledger) DiscardOf(s trust.Statement, approval trust.Vote) *trust.Update {
	if !l.Discarded(s, approval) {
		return nil
	}
	wanted := trust.NewDiscard(s, approval.Signature)
	matches := func(signer trust.SignerID, r trust.Record) bool {
		discard, is := r.(*trust.Discard)
		return is && signer == approval.Signer && *discard == *wanted
	}
	for _, logged := range slices.Backward(l.records) {
		if !matches(logged.Signer, logged.Record) {
			continue
		}
		block, err := l.Decoded(logged.Height)
		if err != nil {
			return nil
		}
		for i := range block.Entries {
			if u := &block.Entries[i].Update; matches(u.Signer, u.Record) {
				return u
			}
		}
	}
	return nil
}
