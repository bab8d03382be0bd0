package migrate

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// proposalPrefix begins a signer's rows of proposals, in every release so far.
const proposalPrefix = "Sp"

// DropPardons adds to a batch the deletion of a signer's proposals of a kind that 0.5.0 had. A pardon with all its
// approvals was a notice at once, so these have lifted nothing.
func DropPardons(db kv.Reader, batch *kv.Batch) error {
	const pardon, laterPardon = 3, 4
	return db.Scan([]byte(proposalPrefix), kv.PrefixEnd([]byte(proposalPrefix)), func(key, row []byte) bool {
		var kind uint8
		// Only the start of the row is read, so decoding always reports bytes left over.
		_ = codec.Decode(row, codec.Func(func(c *codec.Coder) {
			codec.Uint(c, new(uint64))         // the order of arrival
			codec.Uint(c, new(trust.SignerID)) // the signer that it is charged to
			c.Bool(new(bool))                  // whether it is discarded
			codec.Uint(c, &kind)
		}))
		if kind == pardon || kind == laterPardon {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
}
