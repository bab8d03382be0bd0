package signer

import (
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/role/signer/vote"
)

// The signer's own rows lie beside the ledger's, and losing any of them is safe. Their prefixes are:
//
//	vote     Sv SV Sw Sz
//	approve  Sp So Sc SD
//	admit    Se
//	notes    Sn
//	expiry   Sl SL
//	migrate  Sb Sd Sf Sr St Su ST, which earlier releases wrote
//
// Earlier releases also wrote Si, Sk and Sx, which nothing reads.

// Salvage copies the record of votes and an earlier release's tokens, where they can still be
// read, from a damaged store to the one that replaces it. With that record the
// signer votes on nothing until it is back at the height that it had reached.
func Salvage(damaged, fresh kv.Store) error {
	var batch kv.Batch
	vote.SalvageRecord(damaged, &batch)
	migrate.SalvageTokens(damaged, &batch)
	return fresh.Write(&batch)
}
