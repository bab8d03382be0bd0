package client

import "time"

// Requests.
const (
	// hedgeDelay is how long one replica has before the next is asked too. It
	// is long enough for a seal across a continent.
	hedgeDelay = 400 * time.Millisecond
	// The pause after a round of all replicas doubles between these.
	firstPause, lastPause = 200 * time.Millisecond, 3 * time.Second
)

// Paced requests, which a crowd may make at one moment through one uplink.
const (
	// A replica may be silent for pacedHedge, or for two of its link's lags. A liar that keeps talking gets pacedLimit.
	pacedHedge, pacedLimit = 2 * time.Second, 10 * time.Second
	// A step that took longer than crowdedLag has stood in a queue: a handshake round the world takes less.
	crowdedLag = 800 * time.Millisecond
	// The next step waits a random time of up to spread times the excess, and maxSpread at most. The
	// handshakes of a crowd are about a fifth of what its joins cost, so that leaves the uplink half free.
	spread, maxSpread = 12, 25 * time.Second
)

// Links.
const (
	upkeepInterval = 500 * time.Millisecond
	// A standing link is pinged at each upkeep, and is dead after deadAfter without a byte. Any other is
	// first left quiet for quietFor, and for two of its lags. The pings of a crowd would fill a thin uplink.
	deadAfter, quietFor = 3 * time.Second, time.Second
	// A signer is back within lastRedial of its replica.
	firstRedial, lastRedial = 20 * time.Millisecond, 100 * time.Millisecond
)
