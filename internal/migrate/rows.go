package migrate

import (
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/kv"
)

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
