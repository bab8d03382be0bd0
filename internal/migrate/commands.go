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
	// It also stored the notes that it had yet to seal, with two numbers after each. 0.9.0 stored only the notes.
	keptNotePrefix, olderNotePrefix = "SN", "Sn"
)

// KeptCommands are what a signer of 0.9.1 had yet to carry out. They are only reported.
type KeptCommands struct {
	// Revoked are the machines of its `revoke` commands.
	Revoked     []trust.Target
	Withdrawals []KeptWithdrawal
	// Notes are signed statements in all but form, so they may still be logged.
	Notes []trust.Note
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
	note := func(c *codec.Coder) {
		var n trust.Note
		n.Code(c)
		kept.Notes = append(kept.Notes, n)
	}
	err = errors.Join(decodeEach(db, olderNotePrefix, note), decodeEach(db, keptNotePrefix, func(c *codec.Coder) { note(c); skipDate(c) }),
		decodeEach(db, keptRevocationPrefix, revocation), decodeEach(db, keptWithdrawalPrefix, withdrawal))
	for _, prefix := range []string{keptRevocationPrefix, keptWithdrawalPrefix, keptApprovalPrefix, keptNotePrefix, olderNotePrefix} {
		err = errors.Join(err, db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, _ []byte) bool {
			batch.Delete([]byte(string(key)))
			return true
		}))
	}
	return kept, err
}

// DropPardons deletes the stored proposals of a kind that 0.5.0 had. A pardon with all its approvals was
// a notice at once, so these have lifted nothing.
func DropPardons(disk *kv.Writer, prefix string) error {
	var batch kv.Batch
	err := disk.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, row []byte) bool {
		const pardon, laterPardon = 3, 4
		var kind uint8
		_ = codec.Decode(row, codec.Func(func(c *codec.Coder) { // the rest of the row is left unread
			codec.Uint(c, new(uint64))
			codec.Uint(c, new(trust.SignerID))
			c.Bool(new(bool))
			codec.Uint(c, &kind)
		}))
		if kind == pardon || kind == laterPardon {
			batch.Delete([]byte(string(key)))
		}
		return true
	})
	disk.Put(&batch)
	return err
}

// ProposedRevocation returns the hash under which a signer of 0.9.1 stored who proposed to revoke some machines.
func ProposedRevocation(targets []trust.Target) trust.Hash {
	return trust.HashOf("proposed revocation", codec.Func(func(c *codec.Coder) { codec.List(c, &targets, trust.MaxItems) }))
}
