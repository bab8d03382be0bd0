package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// spoilRow overwrites one row of a stopped node's store.
func spoilRow(key string) func(data string) error {
	return func(data string) error {
		db, err := kv.Open(data)
		if err != nil {
			return err
		}
		var batch kv.Batch
		batch.Set([]byte(key), []byte("\xffspoilt"))
		return errors.Join(db.Write(&batch), db.Close())
	}
}

// spoilFiles changes the files of a store, after an opening has moved its rows into tables.
func spoilFiles(pattern string, spoil func(path string) error) func(data string) error {
	return func(data string) error {
		db, err := kv.Open(data)
		if err != nil {
			return err
		}
		closeErr := db.Close()
		paths, err := filepath.Glob(filepath.Join(data, pattern))
		for _, path := range paths {
			err = errors.Join(err, spoil(path))
		}
		return errors.Join(closeErr, err)
	}
}

func overwrite(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, bytes.Repeat([]byte{0x5a}, int(info.Size())), 0o600)
}

func TestADamagedStoreIsSetAsideAndFilledAgain(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 3, 4)
	must := func(err error) { t.Helper(); harness.Must(0, err)(t) }
	signer, replica := n.Signers[0], n.Replicas[0]
	harness.Must(harness.Join(ctx, n, signer, "till", "leeds"))(t)
	harness.Must(signer.Run(ctx, "", "token", "create", "--label", "outlives-damage"))(t)
	must(harness.Settle(ctx, n))
	head := harness.Must(signer.Client().Status(ctx))(t).Head

	for i, damage := range []struct {
		name  string
		spoil func(data string) error
	}{
		{"the head's row", spoilRow("Lh")},
		{"overwritten tables", spoilFiles("*.sst", overwrite)},
		{"tables cut short", spoilFiles("*.sst", func(path string) error { return os.Truncate(path, 10) })},
		{"missing tables", spoilFiles("*.sst", os.Remove)},
		{"an overwritten manifest", spoilFiles("MANIFEST-*", overwrite)},
	} {
		t.Log(damage.name)
		for _, node := range []*localnet.Node{signer, replica} {
			node.Kill()
			must(damage.spoil(node.Dir.Data()))
			must(node.Start())
			must(node.Await(ctx, "ready at the old head, with an alarm", func(s control.Status) bool {
				return s.Ready && s.Head == head && slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "disk:") })
			}))
			if kept := harness.Must(filepath.Glob(node.Dir.Path("data-*")))(t); len(kept) != min(i+1, 2) {
				t.Fatalf("%s keeps %v", node.Name, kept)
			}
		}
		if i == 0 && !bytes.Contains(harness.Must(signer.Run(ctx, "", "token", "list"))(t), []byte("outlives-damage")) {
			t.Error("the signer's own rows were readable, and were lost")
		}
	}

	t.Log("the record of votes, on a signer that the quorum needs")
	n.Signers[1].Kill()
	signer.Kill()
	must(spoilRow("Sv")(signer.Dir.Data()))
	must(signer.Start())
	must(signer.AwaitReady(ctx))
	harness.Must(signer.Run(ctx, "", "revoke", "--yes", "till"))(t)
}
