package feed

import (
	"time"

	"meshlock/internal/protocol/fetch"
)

const (
	// A node expects the next wave to bring up to waveBlocks.
	waveBlocks = 32
	// longestGrace is as long as a source is left to the tree with no sign of progress. It leaves a round trip of fetch.Patience.
	longestGrace = fetch.Patience - fetch.Hedge/2
	// A source that failed is left alone for a time that doubles between these.
	minRest, maxRest = 250 * time.Millisecond, 8 * time.Second
	// A round trip has stood in a queue if it takes longPath, and longQueue more than is usual.
	longPath, longQueue = 350 * time.Millisecond, 250 * time.Millisecond
	// One of fullTrip has met a full router, through which a stream gets about one packet in that time.
	fullTrip = 500 * time.Millisecond

	// Blocks or a denial of more than bulkBytes cost an uplink more than a link's handshake does.
	bulkBytes = 2 << 10
	// Blocks of more than wholeBytes cross an uplink only in chunks. A line of 0.2 Mbit/s carries a copy for each root in a third of a second.
	wholeBytes = 4 << 10
)
