package ledger

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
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
	check := func(when string, exact bool) {
		t.Helper()
		l = trusttest.Must(Open(db, n.Genesis, n.Verifier))
		if !l.MayHaveRevokedName(trust.NameHashOf(name)) || !l.MayHaveRevokedHost(host) || l.MayHaveRevokedName(trust.NameHashOf(left.Application.Name)) == exact {
			t.Errorf("wrong %s", when)
		}
	}
	check("at first", true)
	var older kv.Batch
	for _, key := range [][]byte{vacatedRow.key(), vacatedName(trust.NameHashOf(name)), vacatedHost(host)} {
		older.Delete(key)
	}
	trusttest.Must(0, db.Write(&older))
	check("without the rows", false)
	commit(n.Admit(0, n.NewMachine("hq")))
	check("after the next block", true)
}

func TestAFirstNameIsFoundInAStoreThatAnEarlierReleaseWrote(t *testing.T) {
	n, db := trusttest.New(1, 4), kvtest.NewMemory()
	l := trusttest.Must(Open(db, n.Genesis, n.Verifier))
	commit := func(u trust.Update) {
		applied := n.Commit(u)
		trusttest.Must(0, l.Append(n.State, []trust.Applied{applied}))
	}
	commit(n.Set(func(s *trust.Settings) { s.Binds, s.OldAgentsEnded = true, true }))
	m := n.NewMachine("hq")
	commit(n.Admit(0, m))
	name := trust.NameHashOf(m.Application.Name)
	commit(n.Amendment(n.Relabel(m, "shop", "")))
	want := Renaming{m.Application.Identity, n.State.Height()}
	var older kv.Batch
	older.Delete(vacatedRow.key())
	older.Delete(renamedRow(name, want.Identity))
	trusttest.Must(0, db.Write(&older))
	l = trusttest.Must(OpenHead(db, n.Genesis, n.Verifier)) // a block may come before the directory has loaded
	commit(n.Admit(0, n.NewMachine("hq")))
	if got := trusttest.Must(l.RenamedFrom(name)); len(got) != 1 || got[0] != want {
		t.Errorf("got %v", got)
	}
}
