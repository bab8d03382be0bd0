package fetch_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

func TestTheTopOfTheTreeFetchesADenialOfAThousandInOneRoundTrip(t *testing.T) {
	r := newRig(t)
	denial := r.offer("replica", fetch.Lead, fetch.OfDenial(trust.Hash{1}, largeBlock().Body[:37_000]))
	trusttest.Must(r, r.exchange(nil))
	if r.Complete() != denial {
		t.Fatalf("one round trip brought %v", r.received)
	}
}

func TestASharedDenialWaitsForItsSendersOfferAndIsNotFetchedAgain(t *testing.T) {
	r, frame := newRig(t), largeBlock().Body[:37_000]
	object := fetch.OfDenial(trust.Hash{1}, frame)
	shared := r.offer("parent", fetch.Shared, object)
	for chunk := range slices.Chunk(frame, trust.ChunkSize) {
		r.Take(r.now, &wire.SharedChunk{Hash: sha256.Sum256(chunk), Bytes: chunk})
	}
	if r.Complete() != nil || r.Abandoned(r.now) != nil {
		t.Fatal("the shared denial did not wait for an offer")
	}
	if r.Abandoned(r.now+fetch.Patience) != shared {
		t.Fatal("a denial that nobody offers is not given up")
	}
	own := r.offer("parent", fetch.Near, object)
	if r.Complete() != own || !bytes.Equal(own.Bytes(0, len(own.Chunks)), frame) {
		t.Fatal("the shared chunks did not complete the parent's offer")
	}
}
