package relay

import "time"

// Signs of life. A followed link is dead once it has missed two beats, which are in seconds, or a beat and a beacon.
const (
	// Few machines follow a replica, and a depot waits for each.
	replicaBeat = 1
	// In a quiet network, one beat falls between two beacons. A spare covers for a silent parent.
	machineBeat = 6
	// A spare carries a mark with each wave, so it is asked for a sign of life only in a quiet network.
	spareQuiet = 25 * time.Second
	// A door's quiet link is one of many, and is also tested when another door closes.
	doorQuiet = 2 * spareQuiet
	// A hidden depot's first root asks one relay sooner, which costs about 15 MB a day.
	relayQuiet = 3 * time.Second
	// A link that is asked for one is dead after pingTime without it, which allows for a WAN and a lost packet.
	pingTime = 1500 * time.Millisecond
	// A dead link has answerTime to speak again before it is closed.
	answerTime = 5 * time.Second
)

// Dialling.
const (
	// After one or two hedges without a byte, the next candidate is dialled too. One that connects and is
	// slow shows a crowd, which more dials would only swell, so each such makes the hedge grow, up to crowdedHedge.
	hedge, crowdedHedge = time.Second, 8 * time.Second
	// A node whose own timer is late is short of processor time, or was stopped. It allows others lateFactor times as much.
	lateFactor = 8
	// Above crowdedSlack of such allowance, spares and better parents wait.
	crowdedSlack = 500 * time.Millisecond
	// A moment is time enough for a datagram's round trip, or for a machine of the same depot to take a connection.
	moment = 300 * time.Millisecond
	// An address that failed is left alone for a time that doubles from minRest. The limit is
	// headRest for a depot without a replica, orphanRest for the far more numerous machines
	// without a parent, and longRest for one that only wants a better link.
	minRest, headRest, orphanRest, longRest = 100 * time.Millisecond, time.Second, 3 * time.Second, 30 * time.Second
	// A dial that nothing takes counts as offFailures more, which makes the first rest 6 s.
	offFailures = 6
	// One that is shed counts as busyFailures at least, which makes it 1.6 s.
	busyFailures = 5
	// Heads that have spares try dead replicas less often the more they are, about 400 times a second in all.
	restPerDepot = 20 * time.Millisecond
	// A search for machines in other depots goes in rounds, which thin out from searchRound to longRest.
	searchRound = 400 * time.Millisecond
	// A small depot gives that search detourTime before it falls back on a replica. A high rank starts it only after that long.
	detourTime = 3 * time.Second
	// One that has gone stale follows a replica for letDownFor, before it relies on another depot again.
	letDownFor = 10 * time.Minute
	// A machine dials to look for news dialBurst times at once, and then once in dialGap.
	dialBurst, dialGap = 12, time.Second
	// DoubtAfter is how long traffic waits on a denial before the machine dials anyone about it. Nearly every denial is real.
	DoubtAfter = 2 * hedge
	// A trial lasts trialTime, and goes on while it brings heads that the parent does not.
	// On a slow line each step of its handshake has that long.
	trialTime = 3 * time.Second
	// Reading a roster takes 20 ns a slot, so a machine does it again no sooner than after this much for each.
	chartLifePerSlot = 500 * time.Microsecond
	// Sorting it into depots takes up to fifty times as long, and any machines of other depots will do.
	abroadLives = 50
)

// Doors.
const (
	// A door tells its parents of itself once in doorReportEvery, and is forgotten after missing that twice.
	doorReportEvery, doorReportLife = 20 * time.Second, 45 * time.Second
	// A machine of a high rank has doorTrial to become a door, which allows for several relays that do not answer.
	// One that has been a door goes on trying for doorTenure, since it may be the depot's only way out.
	doorTrial, doorTenure = 2 * answerTime, 5 * time.Minute
	// The ranks that have tried double with each refillStep, which is time enough to hear that others have succeeded.
	// In a depot that is shut in, nearly all dials come to nothing, and so cost nobody a handshake.
	refillStep, urgentStep = 3 * time.Second, 300 * time.Millisecond
	// A door gives the tree shoutAfter to bring a denial that has come from outside, and shoutGap more for each lower door.
	// That covers the difference between two paths across a WAN, since the roots hear from every relay.
	shoutAfter, shoutGap = 30 * time.Millisecond, 10 * time.Millisecond
)

// Mobile machines.
const (
	// A pulse leaves the radio 20 s of silence, and brings a head or a beacon before the last one is stale.
	// Relays that withhold a block are found out one pulse and feed.StaleAfter later, which is within P2's minute.
	pulseEvery = 23 * time.Second
	// A machine whose clock is wrong tries a replica once in datedEvery.
	datedEvery = 10 * time.Minute
	// The pulses are the signs of life, so the beat that is asked of a relay is longer.
	restingBeat = 60
	// A machine that may be mobile gives its relays bearingsTime to say so, before it dials a replica.
	bearingsTime = 1500 * time.Millisecond
	// One whose traffic waits gives them relaysLead to take a link, which leaves a replica most of surveyLimit.
	relaysLead = 2 * moment
)

// Datagrams.
const (
	// A ping and its answer every one or two pingEvery cost 2.5 MB a day.
	pingEvery = 5 * time.Second
	// Answers are limited to a burst and then one in answerGap, so that a machine is no use as a reflector.
	answerBurst, answerGap = 64, 20 * time.Millisecond
	// A depot that is cut off starts to hail its peers one machine in hailPerRank.
	hailPerRank = 10 * time.Millisecond
	// A visit that a hail has prompted waits for its turn until the next hail is overdue. A peer that is no longer cut off sends none.
	hailLife = 35 * time.Second
	// callEvery keeps the wait of a machine that knows no address within P6's five seconds.
	callEvery = 1500 * time.Millisecond
	// The first root shouts a denial after shoutAllAfter, when the tree has had the processors, and each next root or door a shoutAllStep later.
	// Any other head waits one or two echoAfter.
	shoutAllAfter, shoutAllStep, echoAfter = 100 * time.Millisecond, 75 * time.Millisecond, 400 * time.Millisecond
	// A denial has usually reached a whole depot after broadcastAfter.
	broadcastAfter = 250 * time.Millisecond
	// A run of denials is shouted to other depots only up to a burst, and then one in broadcastGap. The links carry them all.
	broadcastBurst, broadcastGap = 16, 250 * time.Millisecond
)

// Asking the replicas for a place.
const (
	// All that waited are answered together, and spread their dials over at most maxStagger.
	// A small fleet needs less, and a machine's slot is all that tells it of the fleet's size.
	maxStagger, firstSlotStagger, staggerPerSlot = 2 * time.Second, 200 * time.Millisecond, 500 * time.Microsecond
)

// After a start or a wake.
const (
	// surveyLimit is the longest that traffic waits for answers.
	surveyLimit = 2 * time.Second
	// A machine asks a replica to dial it back, at first after knockAfter, when a burst of joins is over, and then every knockEvery.
	// A random wait of up to knockPerSlot for each slot keeps a fleet to ten handshakes a second.
	knockAfter, knockEvery, knockPerSlot = 20 * time.Second, time.Hour, 100 * time.Millisecond
)

// Signers.
const (
	// A signer tries a random machine this often, in case its standing links all end in one cut-off place.
	signerTrial = 2 * time.Second
	// urgentFor is P2's minute.
	urgentFor = time.Minute
	// welcomeAfter lets a newcomer get its roster from its own depot first.
	welcomeAfter = time.Second
)
