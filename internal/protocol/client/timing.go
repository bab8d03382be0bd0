package client

import "time"

// Requests.
const (
	// A replica may be silent for leastPatience and four round trips, which outlasts TCP's repair of one lost packet. Behind
	// a full queue TCP waits ever longer, and longestPatience ends that. A liar that keeps talking gets longestTurn.
	leastPatience, longestPatience, longestTurn = 200 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// The pause after a round of all replicas, or after one that is busy, doubles between these.
	firstPause, lastPause = 200 * time.Millisecond, 3 * time.Second
)

// Paced requests, which a crowd may make at one moment through one uplink.
const (
	// After a step that took longer than slowLag, which may have stood in a queue, the replica is asked for the size of the crowd.
	slowLag = 400 * time.Millisecond
	// The next step waits a random time of up to turnEach for each in that crowd beyond fewJoins. A join costs an uplink
	// 7 kB, and a replica sees a third of them, so that leaves room on 1 Mbit/s. The waits end within P2's minute.
	turnEach, fewJoins       = 450 * time.Millisecond, 8
	firstSpread, laterSpread = 35 * time.Second, 8 * time.Second
)

// Links.
const (
	upkeepInterval = 500 * time.Millisecond
	// A standing link is pinged at each upkeep, and is dead after deadAfter without a byte. Any other is
	// first left quiet for quietFor, or in a crowd for crowdQuiet. The pings of a crowd would fill a thin uplink.
	deadAfter, quietFor, crowdQuiet = 3 * time.Second, 2 * time.Second, 12 * time.Second
	// A signer is back within lastRedial of its replica.
	firstRedial, lastRedial = 20 * time.Millisecond, 100 * time.Millisecond
)
