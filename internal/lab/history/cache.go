package history

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

const (
	ledgerDir    = "ledger"
	contentsFile = "contents"
	// A cached history goes once it has been unused for keepUnused.
	keepUnused = 7 * 24 * time.Hour
)

// contents is what the cache holds beside the ledger and the log.
type contents struct {
	genesis trust.Checkpoint
	// snapshots is in the order of Spec.lags.
	snapshots                     [][]byte
	machines, revoked, rotatedOut []Machine
	changed                       []uint64
}

func (k *contents) Code(c *codec.Coder) {
	k.genesis.Code(c)
	codec.ListOf(c, &k.snapshots, math.MaxInt32, func(c *codec.Coder, s *[]byte) { c.Bytes(s, math.MaxInt32) })
	for _, machines := range []*[]Machine{&k.machines, &k.revoked, &k.rotatedOut} {
		codec.List(c, machines, math.MaxInt32)
	}
	codec.ListOf(c, &k.changed, math.MaxInt32, codec.Uint)
}

func (s *Spec) lags() []scenario.Behind {
	lags := []scenario.Behind{0, scenario.BehindAll}
	for _, behind := range s.Behind {
		lags = append(lags, ladder(scenario.Behind(behind))...)
	}
	slices.Sort(lags)
	return slices.Compact(lags)
}

// Open returns the history of a Spec, and first makes it if it is not cached.
func Open(spec Spec) (*History, error) {
	if len(spec.Machines) != spec.Fleet.Members() {
		return nil, fmt.Errorf("history: %d addresses for %d machines", len(spec.Machines), spec.Fleet.Members())
	}
	spec.Behind = slices.DeleteFunc(slices.Clone(spec.Behind), func(behind int) bool { return behind <= 0 })
	dir, err := spec.cachePath()
	if err != nil {
		return nil, fmt.Errorf("history: %w", err)
	}
	if now := time.Now(); os.Chtimes(dir, now, now) != nil {
		prune(filepath.Dir(dir))
		if err := create(&spec, dir); err != nil {
			return nil, fmt.Errorf("make a history in %s: %w", dir, err)
		}
	}
	h, err := load(&spec, dir)
	if err != nil {
		return nil, fmt.Errorf("the cached history %s is damaged; delete it: %w", dir, err)
	}
	return h, nil
}

// cachePath hashes the Spec, and all that a tiny history writes. So a change to
// this package or to a stored format starts a new cache by itself.
func (s *Spec) cachePath() (string, error) {
	root := s.CacheDir
	if root == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return "", err
		}
		root = filepath.Join(cache, "meshlab")
	}
	hash, db, address := sha256.New(), kvtest.NewMemory(), netip.MustParseAddrPort("127.0.0.1:1")
	sample, err := generate(&Spec{
		Fleet:    scenario.Fleet{Machines: 4, Depots: 2, Signers: 2, History: 60, DataCentre: 1, TrafficRelays: 1, Tags: s.Fleet.Tags},
		Machines: slices.Repeat([]netip.AddrPort{address}, 5), Gone: address, Replicas: [scenario.Replicas]string{"a", "b", "c"},
	}, db, hash)
	if err != nil {
		return "", err
	}
	hash.Write(codec.Encode(sample))
	err = errors.Join(json.NewEncoder(hash).Encode(s), db.Scan(nil, nil, func(key, value []byte) bool {
		hash.Write(slices.Concat(key, value))
		return true
	}))
	return filepath.Join(root, fmt.Sprintf("history-%d-%.10x", s.Fleet.History, hash.Sum(nil))), err
}

// prune does its best: a cache that stays is no error.
func prune(root string) {
	entries, _ := os.ReadDir(root)
	for _, entry := range entries {
		ours, _ := filepath.Match("history-*", entry.Name())
		if info, err := entry.Info(); ours && err == nil && time.Since(info.ModTime()) > keepUnused {
			_ = os.RemoveAll(filepath.Join(root, entry.Name()))
		}
	}
}

// create works in a directory of its own and renames it, so dir is whole or absent.
func create(spec *Spec, dir string) error {
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	work, err := os.MkdirTemp(filepath.Dir(dir), "history-unfinished-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	log, err := os.Create(filepath.Join(work, record.PastLog))
	if err != nil {
		return err
	}
	defer log.Close()
	db, err := kv.Open(filepath.Join(work, ledgerDir))
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(log)
	made, err := generate(spec, db, buffered)
	if err := errors.Join(err, db.Close(), buffered.Flush()); err != nil {
		return err
	}
	if err := errors.Join(compact(filepath.Join(work, ledgerDir)), os.WriteFile(filepath.Join(work, contentsFile), codec.Encode(made), 0o600)); err != nil {
		return err
	}
	if err := os.Rename(work, dir); !errors.Is(err, fs.ErrExist) { // another run may have made it too
		return err
	}
	return nil
}

// compact leaves the ledger as a year of service would. Otherwise each replica
// and signer would begin the run by compacting a year's writes.
func compact(dir string) error {
	db, err := pebble.Open(dir, &pebble.Options{Logger: quiet{pebble.DefaultLogger}, CompactionConcurrencyRange: func() (int, int) { return 4, 4 }})
	if err != nil {
		return err
	}
	return errors.Join(db.Compact(context.Background(), []byte{0}, []byte{0xff}, true), db.Close())
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func load(spec *Spec, dir string) (*History, error) {
	data, err := os.ReadFile(filepath.Join(dir, contentsFile))
	if err != nil {
		return nil, err
	}
	var stored contents
	if err := codec.Decode(data, &stored); err != nil {
		return nil, err
	}
	if len(stored.snapshots) != len(spec.lags()) || len(stored.machines) != spec.Fleet.Members() {
		return nil, errors.New("it is of another size")
	}
	keys := keyring(spec.Seed)
	h := &History{
		Genesis: stored.genesis, Signers: keys.signers(spec.Fleet.Signers), Secret: keys.disablement(0),
		Machines: stored.machines, Revoked: stored.revoked, RotatedOut: stored.rotatedOut,
		seed: spec.Seed, atHead: spec.Fleet.DataCentre + spec.Fleet.TrafficRelays, dir: dir, states: map[scenario.Behind]*trust.State{}, changed: stored.changed,
	}
	for i := range h.Replicas {
		h.Replicas[i] = keys.replica(i)
	}
	for i, behind := range spec.lags() {
		if h.states[behind], err = trust.Restore(new(trust.Verifier), h.Genesis.Header.Hash(), stored.snapshots[i], nil); err != nil {
			return nil, err
		}
	}
	h.Head = h.states[0]
	return h, nil
}

// LedgerDir holds the ledger. It must not be opened in place.
func (h *History) LedgerDir() string { return filepath.Join(h.dir, ledgerDir) }

// LinkLedger makes dir a store that holds the whole log.
func (h *History) LinkLedger(dir string) error { return LinkStore(h.LedgerDir(), dir) }

// LinkLog puts the log into a record's directory.
func (h *History) LinkLog(dir string) error {
	return place(filepath.Join(h.dir, record.PastLog), dir, true)
}

// LinkStore copies a store that is not being written. Its tables never change,
// so the copy shares them by hard links where it can.
func LinkStore(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil { // the store may be empty
		return err
	}
	entries, err := os.ReadDir(from)
	for _, entry := range entries {
		kind := filepath.Ext(entry.Name())
		err = errors.Join(err, place(filepath.Join(from, entry.Name()), to, kind == ".sst" || kind == ".blob"))
	}
	return err
}

func place(file, dir string, link bool) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, filepath.Base(file))
	if link && os.Link(file, path) == nil {
		return nil
	}
	source, err := os.Open(file)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
