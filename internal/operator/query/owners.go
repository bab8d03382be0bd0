package query

import (
	"slices"

	"meshlock/internal/core/trust"
)

// ownerOf returns the owner that a machine's token named. It reads the log's records, since the registry begins again at each recovery.
func (v View) ownerOf(k *trust.Credential) string {
	token, err := v.Ledger.TokenOf(k)
	if err != nil || token == (trust.PublicKey{}) { // the machine's state does not rest on it
		return ""
	}
	for _, logged := range slices.Backward(v.records) {
		batch, isBatch := logged.Record.(*trust.TokenBatch)
		for i := 0; isBatch && logged.Height <= k.Admitted && i < len(batch.Tokens); i++ {
			if batch.Tokens[i].Key == token {
				return batch.Tokens[i].Owner
			}
		}
	}
	return ""
}
