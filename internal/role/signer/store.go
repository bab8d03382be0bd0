package signer

import (
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/role/signer/vote"
)

// The signer's own rows, beside the ledger's. Losing any of them is safe.
const (
	proposalPrefix = "Sp" // by digest: a held proposal
	proposerPrefix = "So" // by batch of machines: the signer that proposed to revoke it
	cutOffPrefix   = "Sc" // by signer and approver: the cut-off of a removal that was voided
	// "Si", "Sk" and "Sx" are taken by rows of earlier releases.
	// So are "Sd", "Sf", "St", "Su" and "ST", of which package migrate reads the tokens. Package admit has "Se" and "SU", and package notes "Sm", "SM", "Sn" and "SN".

	concludedPrefix  = "SC" // by number: a proposal that the log has lately settled
	ownDiscardPrefix = "SD" // by the approval's hash: a discard that this signer has made
	datePrefix       = "SA" // by digest: an approvalDate
	doubtPrefix      = "SQ" // by identity: a doubt
	// Package migrate reads "Sr", "Sb", "SB", "SP" and "SR".
)

// Salvage copies the record of votes and an earlier release's tokens, where they can still be
// read, from a damaged store to the one that replaces it.
func Salvage(damaged, fresh kv.Store) error {
	var batch kv.Batch
	vote.Salvage(damaged, &batch)
	migrate.SalvageTokens(damaged, &batch)
	return fresh.Write(&batch)
}
