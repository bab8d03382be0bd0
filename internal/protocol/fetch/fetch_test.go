package fetch_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// A rig is a scheduler whose sources all answer from one shelf.
type rig struct {
	fetch.Scheduler[string]
	t     *testing.T
	now   time.Duration
	shelf fetch.Shelf
	// received counts each source's bytes.
	received map[string]int
}

func newRig(t *testing.T) *rig { return &rig{t: t, now: time.Minute, received: map[string]int{}} }

func (r *rig) offer(source string, way fetch.Way, object *fetch.Object) *fetch.Offer[string] {
	r.shelf.Put(r.now, object)
	o := &fetch.Offer[string]{Manifest: object.Manifest, Source: source, Way: way, Preferred: true, Since: r.now}
	r.Add(r.now, o)
	return o
}

func (r *rig) answer(get *wire.Get) *wire.Piece {
	piece := new(wire.Piece)
	return trusttest.Must(piece, codec.Decode(codec.Encode(r.shelf.Answer(r.now, get)), piece))
}

// exchange answers one window of requests, after a round trip of 10 ms. Spoil may change each answer.
func (r *rig) exchange(spoil func([]byte)) (err error) {
	requests, _ := r.Next(r.now)
	r.now += 10 * time.Millisecond
	for _, request := range requests {
		piece := r.answer(&request.Get)
		if spoil != nil {
			spoil(piece.Bytes)
		}
		r.received[request.To] += len(piece.Bytes)
		_, failure := r.Receive(r.now, request.To, piece)
		err = errors.Join(err, failure)
	}
	return err
}

func (r *rig) finish() *fetch.Offer[string] {
	r.t.Helper()
	for range 100 {
		if err := r.exchange(nil); err != nil {
			r.t.Fatal(err)
		}
		if o := r.Complete(); o != nil {
			return o
		}
	}
	r.t.Fatal("no object is complete")
	return nil
}

func flip(b []byte) { b[len(b)-1] ^= 1 }

func largeBlock() trust.SealedBlock {
	n := trusttest.New(1, 1)
	n.Enrol(0, "oslo", 800)
	return n.Blocks[len(n.Blocks)-1]
}

func chunkOf(block trust.SealedBlock, object *fetch.Object, i int) *wire.SharedChunk {
	return &wire.SharedChunk{Hash: object.Manifest.Chunks[i].Hash, Bytes: bytes.Clone(block.Body[i*trust.ChunkSize:][:trust.ChunkSize])}
}

func TestF1ADownloadGoesOnFromAnotherSourceAndOnlyTheLiarIsBlamed(t *testing.T) {
	block := largeBlock()
	object := fetch.OfBlocks([]trust.SealedBlock{block})
	for rounds := range 3 {
		r := newRig(t)
		first := r.offer("liar", fetch.Lead, object)
		for range rounds {
			trusttest.Must(r, r.exchange(nil))
		}
		// The first window is less than a chunk, so that lie is found only when the next source completes the chunk.
		if err := r.exchange(flip); errors.Is(err, fetch.ErrBadChunk) != (rounds > 0) {
			t.Fatalf("after %d rounds, a lie gave %v", rounds, err)
		}
		r.Drop(r.now, first)
		r.offer("honest", fetch.Lead, object)
		o := r.finish()
		if !bytes.Equal(o.Bytes(0, len(o.Chunks)), block.Body) || rounds == 2 && r.received["honest"] > len(block.Body)-trust.ChunkSize {
			t.Errorf("after %d rounds the body is wrong, or %v were sent for %d bytes", rounds, r.received, len(block.Body))
		}
	}
}

func TestF2ADenialTakesTheWindowBeforeBlocks(t *testing.T) {
	r := newRig(t)
	r.offer("replica", fetch.Lead, fetch.OfBlocks([]trust.SealedBlock{largeBlock()}))
	trusttest.Must(r, r.exchange(nil))
	denial := r.offer("replica", fetch.Lead, fetch.OfDenial(trust.Hash{1}, largeBlock().Body[:36_000]))
	requests, _ := r.Next(r.now)
	for _, request := range requests {
		if request.Get.Object != denial.Name() {
			t.Fatal("blocks were asked for before the denial")
		}
	}
	if len(requests) == 0 {
		t.Fatal("nothing was asked for")
	}
}

func TestF3OnlyNewVerifiedChunksKeepAMachineWaiting(t *testing.T) {
	block := largeBlock()
	object := fetch.OfBlocks([]trust.SealedBlock{block})
	for name, c := range map[string]struct {
		everySecond func(r *rig, second int)
		least, most time.Duration
	}{
		"silence":        {func(*rig, int) {}, fetch.Patience, fetch.Patience},
		"more manifests": {func(r *rig, _ int) { r.offer("parent", fetch.Shared, object) }, fetch.Patience, fetch.Patience},
		"the same chunk": {func(r *rig, _ int) { r.Take(r.now, chunkOf(block, object, 0)) }, fetch.Patience, 2 * fetch.Patience},
		"false chunks": {func(r *rig, i int) {
			chunk := chunkOf(block, object, i)
			flip(chunk.Bytes)
			r.Take(r.now, chunk)
		}, fetch.Patience, fetch.Patience},
		"made-up denials": {func(r *rig, i int) {
			o := r.offer("parent", fetch.Shared, fetch.OfDenial(trust.Hash{1}, []byte{byte(i)}))
			r.Take(r.now, &wire.SharedChunk{Hash: o.Chunks[0].Hash, Bytes: []byte{byte(i)}})
		}, fetch.Patience, fetch.Patience},
		"a drip of true chunks": {func(r *rig, i int) { r.Take(r.now, chunkOf(block, object, i)) }, fetch.Limit / 2, fetch.Limit},
	} {
		r := newRig(t)
		began := r.now
		r.offer("parent", fetch.Shared, object)
		r.offer("replica", fetch.Standby, object)
		for second := 0; r.now-began <= fetch.Limit; second++ {
			if requests, _ := r.Next(r.now); len(requests) > 0 {
				break
			}
			r.now += time.Second
			c.everySecond(r, second)
		}
		if waited := r.now - began; waited < c.least || waited > c.most {
			t.Errorf("%s held the machine for %v", name, waited)
		}
	}
}

func TestF6SourcesThatAreOnlySlowDrawFewRequests(t *testing.T) {
	for slack, most := range map[time.Duration]int{0: 3, 2 * time.Second: 1} {
		r, asked := newRig(t), 0
		r.Slack = slack
		claims := make([]fetch.Claim[string], 20)
		for i := range claims {
			claims[i] = fetch.Claim[string]{Preferred: true, Since: r.now}
		}
		for end := r.now + 1800*time.Millisecond; r.now < end; r.now += 10 * time.Millisecond {
			if c, _ := r.Choose(r.now, claims); c != nil {
				c.Asked, c.AskedAt = true, r.now
				asked++
			}
		}
		if asked != most {
			t.Errorf("with a slack of %v, %d sources were asked", slack, asked)
		}
	}
}

func TestAPageWhosePatchComesOutWrongIsFetchedWhole(t *testing.T) {
	n := trusttest.New(1, 1)
	machines := n.Enrol(0, "oslo", 300)
	old := n.State.Roster
	n.Commit(n.Rotate(machines[200]))
	r, object := newRig(t), fetch.OfRoster(n.State.Roster)
	trusttest.Must(r, errors.Join(fetch.CheckSizes(object.Manifest), fetch.CheckPages(object.Manifest, &n.State.Summary)))
	r.shelf.Put(r.now, object)
	r.Add(r.now, &fetch.Offer[string]{Manifest: object.Manifest, Base: old})
	if err := r.exchange(flip); err != nil || r.Complete() != nil || r.received[""] > 100 {
		t.Fatalf("a patch of %d bytes gave %v", r.received[""], err)
	}
	if o := r.finish(); !bytes.Equal(o.Chunk(1), n.State.Roster.Page(1)) || o.Chunk(0) != nil {
		t.Error("the pages are not the one that changed")
	}
}

func FuzzManifest(f *testing.F) {
	n := trusttest.New(1, 1)
	n.Enrol(0, "oslo", 200)
	blocks := fetch.OfBlocks(n.Blocks).Manifest
	f.Add(codec.Encode(blocks))
	f.Add(codec.Encode(fetch.OfRoster(n.State.Roster).Manifest))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m wire.Manifest
		if codec.Decode(data, &m) != nil || fetch.CheckSizes(&m) != nil {
			return
		}
		if fetch.CheckPages(&m, &n.State.Summary) == nil && m.Chunks[0].Hash != n.State.Roster.PageHash(0) {
			t.Error("another page passes for the roster's")
		}
		outlined, err := fetch.Outlined(&m)
		sealed := err == nil && outlined[len(outlined)-1].Head() == n.State.Head()
		if sealed && m.Chunks[0].Hash != blocks.Chunks[0].Hash || !sealed && bytes.Equal(data, codec.Encode(blocks)) {
			t.Error("the head does not follow from the chunks")
		}
	})
}

func FuzzAnswer(f *testing.F) {
	object := fetch.OfDenial(trust.Hash{}, make([]byte, 20_000))
	f.Add(uint32(2), uint32(3000), uint32(1<<32-1), []byte(nil))
	f.Fuzz(func(t *testing.T, chunk, offset, length uint32, sums []byte) {
		var shelf fetch.Shelf
		shelf.Put(0, object)
		answer := shelf.Answer(0, &wire.Get{Object: object.Manifest.Name(), Chunk: chunk, Offset: offset, Length: length, Sums: sums})
		if _, err := wire.Read(bytes.NewReader(wire.Encode(answer))); err != nil {
			t.Error(err)
		}
	})
}

func TestOfStreamsThatAllLoseTheirRacesTheLastToBringAChunkGoesOn(t *testing.T) {
	block := largeBlock()
	object := fetch.OfBlocks([]trust.SealedBlock{block})
	for _, last := range []bool{true, false} {
		r := newRig(t)
		r.Rank = 8
		o := r.offer("signer", fetch.Standby, object)
		requests, _ := r.Next(r.now)
		r.Take(r.now, chunkOf(block, object, 1))
		r.Take(r.now, chunkOf(block, object, 2))
		for _, request := range requests {
			trusttest.Must(r.Receive(r.now, request.To, r.answer(&request.Get)))
		}
		if trusttest.Must(r, r.exchange(nil)); !o.Outpaced() || o.Chunk(0) == nil {
			t.Fatal("the stream has not stopped after its first chunk")
		}
		if !last {
			r.Take(r.now, chunkOf(block, object, 3))
		}
		if requests, _ = r.Next(r.now + 2*fetch.Hedge); (len(requests) > 0) != last {
			t.Errorf("it made %d requests, where its chunk was the last: %v", len(requests), last)
		}
	}
}

func TestMachinesThatWaitForTheNextObjectStartInTheOrderOfTheirRanks(t *testing.T) {
	block := largeBlock()
	object := fetch.OfBlocks([]trust.SealedBlock{block})
	var before time.Duration
	for _, rank := range []int{0, 8, 9, 16} {
		r := newRig(t)
		r.Rank = rank
		shared := r.offer("parent", fetch.Shared, object)
		r.offer("signer", fetch.Standby, object)
		r.Take(r.now, chunkOf(block, object, 0))
		r.Drop(r.now, shared)
		r.Advanced(r.now)
		_, start := r.Next(r.now)
		if start < before+10*time.Millisecond {
			t.Errorf("rank %d starts at %v, and the one before at %v", rank, start, before)
		}
		before = start
	}
}
