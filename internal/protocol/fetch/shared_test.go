package fetch_test

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

func TestASharedDenialIsPulledOnceHoweverManyHoldIt(t *testing.T) {
	r, frame := newRig(t), largeBlock().Body[:37_000]
	shared := r.offer("parent", fetch.Shared, fetch.OfDenial(trust.Hash{1}, frame))
	r.share("parent", shared, nil, 0, 1)
	shared.HeldBy("parent", &wire.HaveChunks{Bits: []byte{0b01111}})
	shared.HeldBy("twin", &wire.HaveChunks{Bits: []byte{0b11111}})
	if r.finish() != shared || !bytes.Equal(shared.Bytes(0, len(shared.Chunks)), frame) || r.received["parent"]+r.received["twin"] != len(frame) {
		t.Fatalf("%v were sent for %d bytes", r.received, len(frame))
	}
}

func TestAChunkThatOneHolderWithholdsComesFromTheNext(t *testing.T) {
	r := newRig(t)
	shared := r.offer("parent", fetch.Shared, fetch.OfDenial(trust.Hash{1}, []byte("denial")))
	shared.HeldBy("parent", &wire.HaveChunks{Bits: []byte{1}})
	r.Next(r.now)
	r.share("twin", shared, nil, 0)
	early := shared.Whole()
	r.now += fetch.Patience
	if early || r.finish() != shared || r.received["parent"] > 0 {
		t.Fatalf("the twin was asked too soon: %v; %v were sent", early, r.received)
	}
}

func TestAWholeObjectTakesThePlaceOfItsPartOnTheShelf(t *testing.T) {
	r, whole := newRig(t), fetch.OfDenial(trust.Hash{1}, []byte("denial"))
	partial := r.offer("parent", fetch.Shared, whole).Partial()
	var shelf fetch.Shelf
	for i, object := range []*fetch.Object{partial, whole, partial} {
		shelf.Put(0, object)
		piece := shelf.Answer(0, &wire.Get{Object: whole.Manifest.Name(), Length: 6}).(*wire.DenialPiece)
		if len(piece.Bytes) > 0 != (i > 0) {
			t.Errorf("step %d gave %q", i, piece.Bytes)
		}
	}
}

func FuzzHaveChunks(f *testing.F) {
	object := fetch.OfDenial(trust.Hash{1}, largeBlock().Body[:37_000])
	f.Add(codec.Encode(&wire.HaveChunks{Bits: []byte{255, 255}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m wire.HaveChunks
		if codec.Decode(data, &m) != nil {
			return
		}
		r := newRig(t)
		r.offer("parent", fetch.Shared, object).HeldBy("parent", &m)
		requests, _ := r.Next(r.now)
		for _, request := range requests {
			if chunk := int(request.Get.Chunk); !m.Has(chunk) || chunk >= len(object.Manifest.Chunks) {
				t.Errorf("chunk %d was asked for", chunk)
			}
		}
	})
}
