package signer

import (
	"bytes"
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/sealing"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
)

// The signer's own rows, beside the ledger's. Losing any of them is safe.
const (
	voteKey        = "Sv" // the voter's record
	proposalPrefix = "Sp" // by digest: a held proposal
	proposerPrefix = "So" // by batch of machines: the signer that proposed to revoke it
	cutOffPrefix   = "Sc" // by signer and approver: the cut-off of a removal that was voided
	// "Si", "Sk" and "Sx" are taken by rows of earlier releases.
	// So are "Sd", "Sf", "St", "Su" and "ST", of which package migrate reads the tokens. Package admit has "Se", and package notes "Sm", "SM", "Sn" and "SN".

	concludedPrefix  = "SC" // by number: a proposal that the log has lately settled
	ownDiscardPrefix = "SD" // by the approval's hash: a discard that this signer has made
	datePrefix       = "SA" // by digest: an approvalDate
	doubtPrefix      = "SQ" // by identity: a doubt
	// Package migrate reads "Sr" and "Sb".
)

func rowKey(prefix string, id [32]byte) []byte { return append([]byte(prefix), id[:]...) }

// loadRows decodes every row under a prefix, in the order of their keys.
func loadRows[T any, P codec.Pointer[T]](db kv.Reader, prefix string) (rows []*T, err error) {
	var damage error
	err = db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, value []byte) bool {
		row := new(T)
		if err := codec.Decode(bytes.Clone(value), P(row)); err != nil {
			damage = fmt.Errorf("%w: row %x: %w", ledger.ErrDamaged, key, err)
		}
		rows = append(rows, row)
		return damage == nil
	})
	return rows, errors.Join(err, damage)
}

// Salvage copies the record of votes and an earlier release's tokens, where they can still be
// read, from a damaged store to the one that replaces it. With that record the
// signer votes on nothing until it is back at the height that it had reached.
func Salvage(damaged, fresh kv.Store) error {
	var batch kv.Batch
	if votes, err := damaged.Get([]byte(voteKey)); err == nil && sealing.CheckRecord(votes) == nil {
		batch.Set([]byte(voteKey), votes)
	}
	migrate.SalvageTokens(damaged, &batch)
	return fresh.Write(&batch)
}
