package migrate

import (
	"testing"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

// FuzzKeptCommands checks that the rows which are read are also deleted, so that no alarm comes twice.
func FuzzKeptCommands(f *testing.F) {
	f.Add([]byte{0, 1, 1, 1, 1, 0}, []byte{1, 1, 'a', 0, 1, 1, 1})
	f.Fuzz(func(t *testing.T, revocation, withdrawal []byte) {
		var rows, taken kv.Batch
		rows.Set([]byte(keptRevocationPrefix+"1"), revocation)
		rows.Set([]byte(keptWithdrawalPrefix+"1"), withdrawal)
		db := kvtest.NewMemory()
		if err := db.Write(&rows); err != nil {
			t.Fatal(err)
		}
		if _, err := TakeKeptCommands(db, &taken); err != nil {
			return
		}
		if err := db.Write(&taken); err != nil {
			t.Fatal(err)
		}
		if kept, err := TakeKeptCommands(db, new(kv.Batch)); err != nil || len(kept.Revoked)+len(kept.Withdrawals) > 0 {
			t.Fatalf("%+v is left: %v", kept, err)
		}
	})
}
