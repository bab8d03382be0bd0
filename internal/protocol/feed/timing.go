package feed

import (
	"time"

	"meshlock/internal/protocol/wave"
)

// Choosing a source.
const (
	// A second source is asked when the first has been silent this long, so a
	// slow or lying one delays a node only that much.
	hedgeAfter      = 300 * time.Millisecond
	hedgePagesAfter = 2 * time.Second
	// A node expects the next wave to bring up to waveBlocks, until waveOverdue after it is due.
	waveBlocks  = 32
	waveOverdue = wave.Overdue
	// passedOverFor is how long a source that we chose, a signer or a replica may
	// go unasked while it has more. Others that drip answers, or crowd in with
	// claims, delay a node only that much.
	passedOverFor = 2 * time.Second
	// wordLimit is as long as word can hold a source, which leaves a round trip to ask it.
	wordLimit = passedOverFor - hedgeAfter/2
	// pullTimeout ends the wait for an answer that has stopped arriving.
	pullTimeout = 20 * time.Second
	// A source that failed is left alone for a time that doubles between these.
	minRest = 250 * time.Millisecond
	maxRest = 8 * time.Second
)

// Downloads.
const (
	// Blocks or a denial of more than bulkBytes cost an uplink more than a link's handshake does.
	bulkBytes = 2 << 10
	// Blocks of largeBytes are not pushed across an uplink, where they could be neither paused nor taken back.
	largeBytes = 32 << 10
	// Blocks of hugeBytes take an uplink of 1 Mbit/s half a second.
	hugeBytes = 64 << 10
	// A round trip has stood in a queue if it takes longPath, and longQueue more than is usual. No free path takes much over longestPath.
	longPath, longQueue, longestPath = 350 * time.Millisecond, 250 * time.Millisecond, 650 * time.Millisecond
	// A line has room for a second download if a packet's round trip has not, and a larger part takes
	// no more than roomySlack longer, beside the roomySliceTime that each slice takes at 1 Mbit/s.
	roomySlack, roomySliceTime = 50 * time.Millisecond, 2500 * time.Microsecond
	// A download that is taken back has wasted partTime of the line, or a few times that.
	partTime = 500 * time.Millisecond
	// On a path of over longestPath, a part may take partTrips times the excess.
	partTrips = 6
	// Downloads that have waited go on within resumeSpread of the line's falling free. The first tells the rest.
	resumeSpread = 1500 * time.Millisecond
	// Ranks from FirstRanks up wait rankStep longer for each eightfold, or a large depot that is late would fill its uplink.
	FirstRanks, rankStep = 16, time.Second
	// With doubtPerRank, a depot of thousands tests its word of a download a few times a second at most.
	doubtPerRank = 500 * time.Millisecond
	// A proof waits for a download for proofWaitPerRank, so that a depot's first hundred machines keep P6's five seconds.
	proofWaitPerRank = 20 * time.Millisecond
	// A download has stalled after stalledAfter without a byte, which allows for a packet that is lost twice.
	stalledAfter = passedOverFor
	// It keeps the turn for longestStall, since on a very slow line any stream stalls for seconds.
	longestStall = downloadLimit / 2
	// downloadLimit is the longest that one download keeps a machine from trying another: a third of P2's minute.
	downloadLimit = 20 * time.Second
	// longestDownload is as long as one can keep a link open that is not wanted otherwise.
	longestDownload = 5 * time.Minute
	// An announcement holds for comingLife. It is passed down only if the blocks have not
	// come after comingFirst, so a quick path costs no messages, and then every comingEvery.
	comingFirst, comingEvery, comingLife = 200 * time.Millisecond, 600 * time.Millisecond, 3 * hedgeAfter
	// Word from within the depot holds for depotsWord, since a machine cannot repeat it while it verifies the blocks.
	depotsWord = passedOverFor - 2*hedgeAfter
	// The machines of a depot that could each fetch the same from outside wait up to spread longer.
	spread = 3 * time.Second
	// A root waits rootFirst for its replica to announce a large denial too, before it asks elsewhere.
	// One whose bytes keep arriving is waited for until announcementLimit, and each next one for twice as long.
	rootFirst, announcementLimit = 250 * time.Millisecond, 4 * time.Second
)
