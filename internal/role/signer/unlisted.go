package signer

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// LastTokenKey is the row that names the last token to be issued. Kept apart from the rest of
// Config.DB, it shows that a store is old though no block has come since.
const LastTokenKey = "ST"

// lacksLastToken reports whether that token has no record.
func (book *tokenBook) lacksLastToken() bool {
	key, err := book.disk.Get([]byte(LastTokenKey))
	return err == nil && len(key) == len(trust.PublicKey{}) && book.tokens[trust.PublicKey(key)] == nil
}

// noteLostRecords marks a store that is not the last that the signer wrote. Nothing shows that once it has caught up.
func (book *tokenBook) noteLostRecords() error {
	_, err := book.disk.Get([]byte(lostRecordsKey))
	if !errors.Is(err, kv.ErrNotFound) {
		book.lostRecords = true
		return err
	}
	if past := book.cfg.Past; past.Restored || book.cfg.LostWrites || past.Height > book.state().Height() || book.lacksLastToken() {
		var batch kv.Batch
		batch.Set([]byte(lostRecordsKey), []byte{1})
		book.disk.Put(&batch)
		book.lostRecords = true
	}
	return nil
}

// UnlistedTokens reports whether tokens that Tokens lacks may work, and returns the key that stands for them in the log.
func (book *tokenBook) UnlistedTokens() (trust.PublicKey, bool) {
	key := book.lostTokens()
	return key, book.lostRecords && !book.withdrawnByKey(key)
}
