// Package fetch decides what a node downloads, from whom, and how fast.
//
// Whatever is too large to push is an immutable object: a denial of many machines, a run of blocks, or a roster.
// A source offers an object with a manifest, which lists the hashes of its chunks. The manifest of blocks or pages is
// checked against a seal, so each chunk is verified as it arrives. Chunks are kept by their hashes, so a download
// goes on from any other source, even one whose object only overlaps.
//
// Many machines of a depot may have a source outside it, and they share one thin uplink. The top of the depot's
// tree starts at once, and passes each verified chunk to the machines that stand by. They wait for as long as
// chunks arrive, and no message can make them wait otherwise. When the chunks stop, those machines start in the
// order of their ranks, if package feed has a permit for that. Now and then one starts although chunks do arrive, in case the first source only drips.
// A later stream begins elsewhere in the object, so that little crosses twice, and a stream that is outpaced stops.
//
//	choose.go     which source to ask for a newer head
//	scheduler.go  which offers to fetch, and in what order
//	requests.go   asking for pieces, and verifying the chunks that they make
//	stream.go     the window that keeps a router's queue short
//	object.go     making and reading manifests
//	shelf.go      the objects that a node has offered, and its answers
//
// Denials come before blocks, and blocks before pages. Proofs for waiting traffic and checkpoints take one small
// round trip each. They never wait for a download, and the window is what lets them pass one.
//
// The package has no I/O, clock or randomness. Package feed passes in the time, and sends the requests that come out.
package fetch

import "time"

const (
	// Hedge is how long a source may be silent before a second is asked for something small, or near.
	Hedge = 300 * time.Millisecond
	// Patience is how long the first machines of a depot wait for a download's next verified chunk.
	Patience = 2 * time.Second
	// Limit is the longest that anything is waited for without a sign of progress: a third of P2's minute.
	Limit = 20 * time.Second
	// keepFor is how long an object is kept for which nobody asks, or of which nothing comes.
	keepFor = 3 * Limit
	// trialEvery is how often the first machines of a depot try another source beside one that makes progress.
	trialEvery = Limit * 4 / 5
	// targetQueue is how long a download aims to keep other packets waiting in a router.
	targetQueue = 100 * time.Millisecond
)
