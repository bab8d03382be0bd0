package ledger

import (
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

func TestARestartedServerAgreesOnTheTagsThatANameKeeps(t *testing.T) {
	n, db := trusttest.New(1, 4), kvtest.NewMemory()
	l, m := open(t, db, n), n.NewMachine("hq")
	name := trust.NameHashOf(m.Application.Name)
	commit := func(u trust.Update, want roster.Tags) {
		t.Helper()
		applied := n.Commit(u)
		trusttest.Must(0, l.Append(n.State, []trust.Applied{applied}))
		l = open(t, db, n)
		atOnce, _ := filled(t, n, len(n.Blocks))
		for _, d := range []*trust.Directory{n.Directory, l.Directory(), atOnce.Directory()} {
			if got := d.KeptTags(name); got != want {
				t.Fatalf("the name keeps %v, want %v", got.Numbers(), want.Numbers())
			}
		}
	}
	commit(n.Set(func(s *trust.Settings) {
		s.Tags = []trust.Tag{{Name: "a", Granters: []trust.SignerID{0}}, {Name: "b", Granters: []trust.SignerID{0}}}
	}), "")
	commit(n.AdmitTagged(0, m, 0, 1), "")
	commit(n.Retag(1, m), trust.TagSet(0, 1))
	commit(n.Retag(0, m, 0), trust.TagSet(0, 1))
	commit(n.Retag(0, m), trust.TagSet(1))
	commit(n.Retag(0, m, 0), trust.TagSet(1))
	commit(n.Revoke(0, m), trust.TagSet(0, 1))
	commit(n.Admit(0, n.NewMachine("hq")), trust.TagSet(0, 1))
	commit(n.Recover(), trust.TagSet(0, 1))
}
