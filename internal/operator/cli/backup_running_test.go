package cli

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

func TestARunningSignerThatHasLostItsLogIsNotBackedUp(t *testing.T) {
	s := newShelf(t, "")
	s.check(s.dir.SavePast(home.Past{Height: s.net.State.Height()}))
	s.check(os.RemoveAll(s.dir.Data()))
	defer trusttest.Must(s.dir.Lock())()
	db := trusttest.Must(kv.Open(s.dir.Data()))
	defer db.Close()
	trusttest.Must(ledger.Open(db, s.net.Genesis, s.net.Verifier))
	server := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler))
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Signer), StoredHeight: new(uint64), Authority: &control.Authority{}}, nil
	})
	control.Handle(server, control.SnapshotRoute, func(context.Context, control.None) (string, error) {
		scratch := trusttest.Must(s.dir.NewScratch())
		err := db.Checkpoint(scratch.Data())
		return scratch.Release(), err
	})
	s.check(server.Listen(string(s.dir)))
	defer server.Close()
	if err := s.backUp(); err == nil || !strings.Contains(err.Error(), "its files end at 0") {
		t.Errorf("the backup gives %v", err)
	}
}
