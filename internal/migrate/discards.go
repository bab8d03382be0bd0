package migrate

import (
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// Up to 0.8.0, signers told each other by mail which approvals they had taken back. Each stored one row of each kind for every signer.
const (
	// retractionsPrefix begins the latest list of proposals that a signer sent.
	retractionsPrefix = "Sr"
	// discardsPrefix begins the single acts that 0.8.0 sent as well, some of them undone by a later approval.
	discardsPrefix = "Sb"
	maxDiscards    = 256
)

// A Discard says that a signer took back its approval of a proposal before version 3 of the rules.
type Discard struct {
	Signer trust.SignerID
	// Proposal is the digest of the proposal's statements.
	Proposal trust.Hash
}

// Discards reads those that a signer's store had heard of. Their signatures were checked when they came.
func Discards(db kv.Reader) (map[Discard]bool, error) {
	found := map[Discard]bool{}
	list := func(c *codec.Coder) {
		var signer trust.SignerID
		var proposals []trust.Hash
		codec.Uint(c, &signer)
		codec.Uint(c, new(uint64)) // the version
		codec.List(c, &proposals, maxDiscards)
		new(trust.Signature).Code(c)
		for _, proposal := range proposals {
			found[Discard{signer, proposal}] = true
		}
	}
	acts := func(c *codec.Coder) {
		var signer trust.SignerID
		codec.Uint(c, &signer)
		codec.ListOf(c, new([]trust.Hash), maxDiscards, func(c *codec.Coder, proposal *trust.Hash) {
			var undone bool
			proposal.Code(c)
			codec.Uint(c, new(uint64)) // the serial number
			c.Bool(&undone)
			new(trust.Signature).Code(c)
			if !undone {
				found[Discard{signer, *proposal}] = true
			}
		})
	}
	return found, errors.Join(decodeEach(db, retractionsPrefix, list), decodeEach(db, discardsPrefix, acts))
}

// ErrBadRow reports an old row of a signer that cannot be decoded.
var ErrBadRow = errors.New("a row that an earlier release stored cannot be read")

func decodeEach(db kv.Reader, prefix string, read codec.Func) error {
	var damage error
	err := db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, row []byte) bool {
		if err := codec.Decode(row, read); err != nil {
			damage = fmt.Errorf("%w: row %x: %w", ErrBadRow, key, err)
		}
		return damage == nil
	})
	return errors.Join(err, damage)
}
