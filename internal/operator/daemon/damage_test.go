package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

func TestAReplicaThatLostItsLastWritesSaysSoAndIsNotKept(t *testing.T) {
	net := trusttest.New(1, 1)
	for _, damaged := range []bool{false, true} {
		o := &Options{Dir: home.Dir(t.TempDir()), Log: slog.New(slog.DiscardHandler)}
		db := trusttest.Must(o.openReplicasStore(o.Dir.Data()))
		var last kv.Batch
		last.Delete([]byte("no row"))
		err := errors.Join(trusttest.Must(ledger.Open(db, net.Genesis, net.Verifier)).SetKept(true), db.Write(&last), db.Close())
		if log := slices.Max(trusttest.Must(filepath.Glob(o.Dir.Path("data/*.log")))); damaged {
			err = errors.Join(err, os.Truncate(log, trusttest.Must(os.Stat(log)).Size()-15))
		}
		db = trusttest.Must(o.openReplicasStore(o.Dir.Data()))
		kept := trusttest.Must(trusttest.Must(ledger.Open(db, net.Genesis, net.Verifier)).Kept())
		if err := errors.Join(err, db.Close()); err != nil || kept == damaged || (o.Dir.LostWrites() != "") != damaged {
			t.Errorf("damaged %t: kept %t, noted in %q, %v", damaged, kept, o.Dir.LostWrites(), err)
		}
	}
}
