package migrate

import (
	"encoding/binary"
	"time"

	"meshlock/internal/edge/kv"
)

// arrivalPrefix begins the rows in which a signer of 0.8.0 or older noted when each vouch reached it.
const arrivalPrefix = "Sa"

// LastArrival returns the latest time at which an old signer's store noted a vouch, or zero.
func LastArrival(db kv.Reader) (last time.Time) {
	_ = db.Scan([]byte(arrivalPrefix), kv.PrefixEnd([]byte(arrivalPrefix)), func(_, row []byte) bool { // a start meets the fault itself
		if len(row) == 8 && int64(binary.BigEndian.Uint64(row)) > last.UnixMilli() {
			last = time.UnixMilli(int64(binary.BigEndian.Uint64(row)))
		}
		return true
	})
	return last
}
