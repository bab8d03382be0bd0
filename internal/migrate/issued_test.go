package migrate

import (
	"errors"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

func FuzzReadIssued(f *testing.F) {
	f.Add(uint8(2), codec.Encode(&Token{Grant: trust.Grant{Uses: 1, Depot: "york"}, Label: "tills", dated: true}))
	f.Add(uint8(3), []byte("\x04york\x00"))
	n := trusttest.New(1, 1)
	f.Fuzz(func(t *testing.T, table uint8, row []byte) {
		var batch kv.Batch
		batch.Set([]byte([]string{plainPrefix, foundPrefix, datedPrefix, closingPrefix}[table%4]+"key"), row)
		db := kvtest.NewMemory()
		trusttest.Must(0, db.Write(&batch))
		old, err := ReadIssued(db, nil, n.Signers[0].Signing)
		if err != nil && !errors.Is(err, ledger.ErrDamaged) {
			t.Fatal(err)
		}
		for _, token := range old.Tokens() {
			if ended := old.Ended(View{n.State, n.Directory, n.Verifier}, &token.Grant); ended != token.withdrawn {
				t.Errorf("in an empty log, %+v has ended: %t", token, ended)
			}
		}
	})
}
