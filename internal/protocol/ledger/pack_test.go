package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

// A handLoop runs its callbacks only when the test says so.
type handLoop struct {
	queue   []func()
	failure error
}

func (*handLoop) Uptime() time.Duration      { return 0 }
func (h *handLoop) Post(f func())            { h.queue = append(h.queue, f) }
func (h *handLoop) Beside(work, done func()) { h.queue = append(h.queue, work, done) }
func (h *handLoop) Fail(err error)           { h.failure = err }

func (h *handLoop) run(steps int) {
	for ; steps > 0 && len(h.queue) > 0; steps-- {
		next := h.queue[0]
		h.queue = h.queue[1:]
		next()
	}
}

func startLive(db kv.Store, n *trusttest.Network) (*Live, *handLoop) {
	loop := new(handLoop)
	return trusttest.Must(Start(loop, db, func(db kv.Map) (*Ledger, error) { return Open(db, n.Genesis, n.Verifier) })), loop
}

func packEagerly(t *testing.T) {
	usual := packing
	packing = packingRule{keptSeals: 10, leastBlocks: 3, mostBlocks: 17}
	t.Cleanup(func() { packing = usual })
}

// plainStore returns a store at the genesis, as a release up to 0.8.0 leaves it.
func plainStore(t *testing.T, n *trusttest.Network) *kvtest.Memory {
	db := kvtest.NewMemory()
	var w writer
	w.putFormat(open(t, db, n).State(), plainFormat)
	trusttest.Must(0, db.Write(&w.batch))
	return db
}

func requireSameLog(t *testing.T, l *Ledger, n *trusttest.Network, want []byte) {
	t.Helper()
	if got, err := answers(l, n); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the answers differ; error %v", err)
	}
	trusttest.Must(0, l.Verify(n.Verifier))
	for state := n.Begin(); state.Height() < n.State.Height(); {
		next, _, err := state.Replay(n.Verifier, trusttest.Must(l.Blocks(state.Height(), 0)))
		if err != nil {
			t.Fatalf("after block %d: %v", state.Height(), err)
		}
		state = next
	}
}

func TestPackingChangesNoAnswerAndKeepsTheNewestSeals(t *testing.T) {
	n := history(1, 120)
	plain, plainDB := filled(t, n, 1)
	want := trusttest.Must(answers(plain, n))
	packEagerly(t)
	db := plainDB.Clone()
	for l, loop := startLive(db, n); l.packable() > 0; l, loop = startLive(db, n) {
		l.Probe()
		loop.run(100)
		requireSameLog(t, l.Ledger, n, want)
	}
	l, sealed := open(t, db, n), uint64(0)
	for height := n.State.Height(); height > 0; height-- {
		if !trusttest.Must(l.Block(height)).Seal.Empty() {
			sealed++
		} else if height+packing.keptSeals > n.State.Height() {
			t.Errorf("block %d has lost its seal", height)
		}
	}
	if sealed > n.State.Height()/4 || len(allRows(db)) >= len(allRows(plainDB)) {
		t.Errorf("%d of %d blocks have a seal", sealed, n.State.Height())
	}
}

func TestPackingRefusesABlockThatWasNotSealed(t *testing.T) {
	n := history(1, 30)
	_, sound := filled(t, n, 1)
	packEagerly(t)
	redated, emptied := n.Blocks[7], n.Blocks[7]
	redated.Header.Time++
	emptied.Body = nil
	for _, block := range []*trust.SealedBlock{&redated, &emptied} {
		var w writer
		db := sound.Clone()
		w.put(blockRows.at(block.Header.Height), block)
		trusttest.Must(0, db.Write(&w.batch))
		l, loop := startLive(db, n)
		l.Probe()
		loop.run(100)
		if !errors.Is(loop.failure, ErrDamaged) {
			t.Errorf("got %v", loop.failure)
		}
	}
}

func TestDamageIsReportedInBundlesToo(t *testing.T) {
	packEagerly(t)
	TestDamageToAnyRowIsReported(t)
}

func TestACrashWhileGatheringLeavesAWholeLedger(t *testing.T) {
	n := history(2, 200)
	plain, _ := filled(t, n, 1)
	want := trusttest.Must(answers(plain, n))
	packEagerly(t)
	for seed := range uint64(8) {
		db, random := kvtest.NewMemory(), rand.New(rand.NewPCG(seed, 3))
		l, loop := startLive(db, n)
		gathered := false
		for from := 0; from < len(n.Blocks); from = int(l.State().Height()) {
			next, applied, err := l.State().Replay(n.Verifier, n.Blocks[from:min(from+leastGathered-2+random.IntN(10), len(n.Blocks))])
			trusttest.Must(0, errors.Join(err, l.Gather(next, applied)))
			l.StoreHead(nil)
			gathered = gathered || l.Disk.Gathering()
			if random.IntN(4) == 0 {
				l.Probe()
			}
			loop.run(random.IntN(4))
			if kept := open(t, db.Clone(), n); kept.State().Height() < l.Stored() || kept.Verify(n.Verifier) != nil {
				t.Fatalf("seed %d: height %d was called stored, and a crash leaves %d", seed, l.Stored(), kept.State().Height())
			}
		}
		requireSameLog(t, l.Ledger, n, want)
		l.Probe()
		loop.run(100)
		if !gathered || loop.failure != nil || l.Stored() != n.State.Height() {
			t.Fatalf("seed %d: gathered %v, stored %d, error %v", seed, gathered, l.Stored(), loop.failure)
		}
		requireSameLog(t, open(t, db, n), n, want)
	}
}

func TestAnOlderStoreKeepsItsFormatUntilTheSwitch(t *testing.T) {
	packEagerly(t)
	n := trusttest.New(1, 4, trusttest.FirstRules)
	db, m := plainStore(t, n), n.Enrol(0, "north", 1)[0]
	var rotations []trust.Update
	rotate := func() {
		for range 30 {
			rotations = append(rotations, n.Rotate(m))
			n.Commit(rotations[len(rotations)-1])
		}
	}
	follow := func() (bundles int) {
		l, loop := startLive(db, n)
		trusttest.Must(0, extend(l.Ledger, n, 100))
		l.Probe()
		loop.run(100)
		for _, u := range rotations {
			if len(trusttest.Must(l.ByKey(u.Claim.NodeKey))) != 1 || trusttest.Must(l.HeightOf(u.Hash())) == 0 {
				t.Errorf("generation %d is not found", u.Claim.Generation)
			}
		}
		trusttest.Must(0, reader{db}.scan(blockRows.key(), func(_, row []byte) error {
			if isBundle(row) {
				bundles++
			}
			return nil
		}))
		return bundles
	}
	rotate()
	if bundles := follow(); bundles > 0 || trusttest.Must(reader{db}.loadFormat()) != plainFormat {
		t.Fatalf("before the switch the store has %d bundles, or another format", bundles)
	}
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Rules = trust.RulesRecords }))
	rotate()
	if bundles := follow(); bundles == 0 || trusttest.Must(reader{db}.loadFormat()) != packedFormat {
		t.Fatalf("after the switch the store has %d bundles, or the old format", bundles)
	}
	rotate()
	follow()
}

func TestAStoreOfALaterReleaseIsRefusedAndNotCalledDamaged(t *testing.T) {
	n := history(1, 5)
	_, db := filled(t, n, 1)
	var w writer
	w.putFormat(n.State, packedFormat+1)
	w.batch.Set(headRow.key(), []byte("in a form that is not known yet"))
	trusttest.Must(0, db.Write(&w.batch))
	if _, err := Open(db, n.Genesis, n.Verifier); !errors.Is(err, ErrNewer) || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestTheStartOfAHashOrKeyAloneFindsNothing(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "north", 1)[0]
	rotation := n.Rotate(m)
	n.Commit(rotation)
	l, _ := filled(t, n, 1)
	hash, key := rotation.Hash(), m.Application.NodeKey
	hash[indexedBytes]++
	key[indexedBytes]++
	if height, holders := trusttest.Must(l.HeightOf(hash)), trusttest.Must(l.ByKey(key)); height != 0 || len(holders) > 0 {
		t.Fatalf("found height %d and %d machines", height, len(holders))
	}
}

func TestABundleKeepsEitherHashOfALargeBody(t *testing.T) {
	body := make([]byte, 3*trust.ChunkSize)
	for _, hash := range []trust.Hash{trust.ObjectHash(body), sha256.Sum256(body)} {
		var w writer
		blocks := []trust.SealedBlock{{Block: trust.Block{Header: trust.Header{Height: 1, Body: hash}, Body: body}}}
		w.putBundles(blocks)
		var got []trust.SealedBlock
		w.batch.Each(func(key, row []byte, _ bool) { got = trusttest.Must(decodeBlocks(key, row)) })
		if !reflect.DeepEqual(got, blocks) {
			t.Errorf("the block with the body's hash %s has changed", hash)
		}
	}
}

func FuzzRowOfBlocks(f *testing.F) {
	var w writer
	w.putBundles(history(1, 5).Blocks[1:])
	w.batch.Each(func(_, row []byte, _ bool) { f.Add(row[:len(row)-4]) })
	f.Fuzz(func(t *testing.T, encoding []byte) {
		key := blockRows.at(1)
		blocks, err := decodeBlocks(key, binary.BigEndian.AppendUint32(bytes.Clone(encoding), checksum(key, encoding)))
		for i := 1; i < len(blocks) && err == nil; i++ {
			if blocks[i].Header.Parent != blocks[i-1].Header.Hash() || !blocks[i].Intact() {
				t.Fatalf("block %d of a bundle does not follow", i)
			}
		}
	})
}
