package migrate

import (
	"errors"
	"math"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A signer of 0.9.1 stored the commands that it could not finish, and carried them out later if their dates allowed it.
const (
	keptRevocationPrefix = "SR"
	keptWithdrawalPrefix = "SP"
	keptApprovalPrefix   = "SB"
)

// KeptCommands are what a signer of 0.9.1 had yet to carry out. They are only reported.
type KeptCommands struct {
	// Revoked are the machines of its `revoke` commands.
	Revoked     []trust.Target
	Withdrawals []KeptWithdrawal
}

// A KeptWithdrawal was asked of a signer that had no quorum, at the height Known.
type KeptWithdrawal struct {
	// Names are labels, or the starts of tokens' IDs.
	Depots, Names []string
	Known         uint64
}

// TakeKeptCommands reads them from a signer's store, and adds the deletion of their rows to a batch.
// It drops the wishes to repeat an approval, since `proposal show` tells of an approval that does not count.
func TakeKeptCommands(db kv.Reader, batch *kv.Batch) (kept KeptCommands, err error) {
	skipDate := func(c *codec.Coder) {
		codec.Uint(c, new(uint64))
		codec.Uint(c, new(uint64))
	}
	revocation := func(c *codec.Coder) {
		var targets []trust.Target
		codec.List(c, &targets, math.MaxInt32)
		skipDate(c)
		codec.Uint(c, new(uint64))
		c.Bool(new(bool))
		codec.Uint(c, new(uint64))
		kept.Revoked = append(kept.Revoked, targets...)
	}
	withdrawal := func(c *codec.Coder) {
		var w KeptWithdrawal
		for _, texts := range []*[]string{&w.Depots, &w.Names} {
			codec.ListOf(c, texts, math.MaxInt32, func(c *codec.Coder, text *string) { c.String(text, math.MaxInt32) })
		}
		skipDate(c)
		codec.Uint(c, &w.Known)
		kept.Withdrawals = append(kept.Withdrawals, w)
	}
	err = errors.Join(decodeEach(db, keptRevocationPrefix, revocation), decodeEach(db, keptWithdrawalPrefix, withdrawal))
	for _, prefix := range []string{keptRevocationPrefix, keptWithdrawalPrefix, keptApprovalPrefix} {
		err = errors.Join(err, db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, _ []byte) bool {
			batch.Delete([]byte(string(key)))
			return true
		}))
	}
	return kept, err
}
