package ledger

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

func TestARevokedNameIsFoundInAStoreThatAnEarlierReleaseWrote(t *testing.T) {
	n, db := trusttest.New(1, 4), kvtest.NewMemory()
	l := trusttest.Must(Open(db, n.Genesis, n.Verifier))
	commit := func(u trust.Update) {
		applied := n.Commit(u)
		trusttest.Must(0, l.Append(n.State, []trust.Applied{applied}))
	}
	revoked, left := n.NewMachine("hq"), n.NewMachine("hq")
	commit(n.Admit(0, revoked, left))
	name, host := revoked.Application.Name, n.Credential(revoked).Host()
	commit(n.Revoke(0, revoked))
	commit(n.Leave(left))
	check := func(when string) {
		t.Helper()
		l = trusttest.Must(Open(db, n.Genesis, n.Verifier))
		if !l.MayHaveRevokedName(trust.NameHashOf(name)) || !l.MayHaveRevokedHost(host) || l.MayHaveRevokedName(trust.NameHashOf(left.Application.Name)) {
			t.Errorf("wrong %s", when)
		}
	}
	check("at first")
	var older writer
	older.putFormat(n.State, plainFormat)
	older.batch.Delete(vacatedNameRows.ofName(trust.NameHashOf(name)))
	older.batch.Delete(vacatedHostRows.ofHost(host))
	trusttest.Must(0, db.Write(&older.batch))
	check("without the rows")
	commit(n.Admit(0, n.NewMachine("hq")))
	check("after the next block")
}
