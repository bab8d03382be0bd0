package tkalog

import (
	"testing"

	"tailscale.com/types/tkatype"
)

// A follower that took anything would make TKA look faster than it is.
func TestFollowerVerifiesEachUpdate(t *testing.T) {
	log, err := New(3)
	if err != nil {
		t.Fatal(err)
	}
	follower, err := Follow(log.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 60 { // past a checkpoint
		updates, err := log.Append()
		if err != nil {
			t.Fatal(err)
		}
		forged := append(tkatype.MarshaledAUM(nil), updates[0]...)
		forged[len(forged)-1] ^= 1
		if follower.Verify([]tkatype.MarshaledAUM{forged}) == nil {
			t.Fatalf("update %d passed with a damaged signature", i)
		}
		if err := follower.Verify(updates); err != nil {
			t.Fatal(err)
		}
	}
	if follower.authority.Head() != log.Authority.Head() {
		t.Error("the follower is at another head")
	}
}
