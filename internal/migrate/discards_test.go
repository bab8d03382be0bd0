package migrate

import (
	"testing"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

func FuzzDiscards(f *testing.F) {
	list := append([]byte{1, 7, 1}, make([]byte, 32+64)...)
	acts := append([]byte{2, 1}, make([]byte, 32+1+1+64)...)
	f.Add(list, acts)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		db, batch := kvtest.NewMemory(), new(kv.Batch)
		batch.Set([]byte(retractionsPrefix), first)
		batch.Set([]byte(discardsPrefix), second)
		if err := db.Write(batch); err != nil {
			t.Fatal(err)
		}
		found, err := Discards(db)
		if len(found) > 2*maxDiscards || string(first) == string(list) && string(second) == string(acts) && (err != nil || len(found) != 2) {
			t.Fatalf("it found %d: %v", len(found), err)
		}
	})
}
