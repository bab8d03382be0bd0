package signer

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// WithdrawPermit logs a permit's key as if it were a token's, so that no old disk
// brings the permit back. It carries on after a crash, like any withdrawal.
func (book *tokenBook) WithdrawPermit(key trust.PublicKey, done func(ledger.Receipt, error)) {
	var batch kv.Batch
	book.putToken(&batch, book.addMark(key))
	book.logWithdrawal(&batch, []trust.PublicKey{key}, done)
}

// PermitWithdrawn finds out whether a permit was withdrawn, on this disk or on one
// that it replaced. Being ready is not enough for a no, because a quorum may know the
// last block only as a lock. So the head is confirmed, but only once after each start:
// later withdrawals are this signer's own. A token for a depot needs it each time, as IssueTokens says.
func (s *Signer) PermitWithdrawn(key trust.PublicKey, forDepot bool, patience time.Duration, done func(bool, error)) {
	switch {
	case s.withdrawnByKey(key):
		done(true, nil)
	case !s.voter.Ready():
		done(false, ErrBehind)
	case s.confirmed && !forDepot:
		done(false, nil)
	default:
		s.ConfirmHead(patience, func(err error) {
			s.confirmed = s.confirmed || err == nil
			done(s.withdrawnByKey(key), err)
		})
	}
}
