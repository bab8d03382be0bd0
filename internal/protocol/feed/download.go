package feed

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// What a machine pulls across its uplink comes in parts, and it asks for each. So a download can wait, go on, or be taken back.
// One download in a depot has the turn, and says so. Others stop while it does, unless the line proves to have room for them too.

const (
	// A download that may be one of many starts with probeSlices, and one that has the turn with turnSlices.
	// Each part is partGrowth times the last, up to mostSlices, while they come promptly.
	probeSlices, turnSlices, mostSlices, partGrowth = 1, 4, 512, 4
	// maxAnswerFrames is the checkpoints, and the re-vouches that they come with.
	maxAnswerFrames = 2
)

var errBadParts = errors.New("the parts make no answer")

// A download is what is being pulled from a peer: one answer, or those of a jump.
type download struct {
	// request is unset once it has been sent, under that number.
	request wire.Message
	number  uint32
	wire.Assembly
	// wantedAt is when each slice was last asked for, or 0. Of the last part on the peer's own link, which had partSlices, owed have yet to come.
	wantedAt         []time.Duration
	partSlices, owed int
	// turn says that no other download was known when the last part was asked for, and yielded that one has been since the pull.
	turn, yielded bool
	// eager marks one that tells the depot of itself before any byte has come.
	eager bool
	// roomy says that the last part found the line free. If not, it is paused beside another until doubtAt.
	roomy, paused                               bool
	partAskedAt, quickest, doubtAt, contestedAt time.Duration
	// partAt is when a part last came or went.
	partAt time.Duration
	// pace is counted from the request, or from when it got the turn.
	pace
}

func (d *download) begun() bool { return d.Bytes != nil }

func (d *download) discard() {
	d.Assembly, d.wantedAt, d.owed, d.number, d.paused = wire.Assembly{}, nil, 0, 0, false
}

// promising reports whether a download is young, or at its pace will be over within minutes. A source that drips is then passed over.
func (st *station) promising(p *peer) bool {
	took := st.env.Uptime() - p.pace.since
	return took < downloadLimit-hedgeAfter || p.begun() && took*time.Duration(p.Missing) < longestDownload/2*time.Duration(p.gained)
}

// Flowing reports whether an answer in parts has lately been moving on a link, either way. Closing that would waste what has crossed.
func (st *station) Flowing(link node.Link) bool {
	p := st.byLink[link]
	if p != nil && p.asked && st.lives(p) && st.env.Uptime()-p.askedAt < longestDownload {
		return true
	}
	return p != nil && (p.outgoing != nil || p.asked && p.begun() && st.env.Uptime()-p.askedAt < longestDownload) && st.env.Uptime()-p.partAt < downloadLimit
}

// crosses reports whether what a peer sends is thought to come over this machine's uplink.
func (st *station) crosses(p *peer) bool {
	mate, _ := st.mate(p)
	return !st.isServer() && !mate && !st.inDepot(p)
}

// flows reports whether bytes are arriving from a peer, or would be but for the round trip between two parts.
func (st *station) flows(p *peer) bool {
	return progresses(p.link) || p.asked && !p.paused && p.begun() && st.env.Uptime()-p.partAt < stalledAfter
}

// lives reports whether something is half here from a peer, and has not been given up. On a very slow line any stream stalls for seconds.
func (st *station) lives(p *peer) bool {
	return p.link.Arriving() && p.link.Silence() < downloadLimit/2 || p.asked && !p.paused && p.begun() && st.env.Uptime()-p.partAt < downloadLimit/2
}

// contested reports whether another download has the line. The top of a depot's tree takes nobody's word for that.
// One of many sources gives the other longer to move again.
func (pl *puller) contested(p *peer) bool {
	if !pl.crosses(p) {
		return false
	}
	now, heeds, patient := pl.env.Uptime(), !p.chosen || !p.standing() || pl.hasParent(), pl.isOneOfMany(p)
	return heeds && patient && pl.toldLately() && now-pl.toldAt < downloadLimit/2 || slices.ContainsFunc(pl.peers, func(other *peer) bool {
		moves := pl.downloads(other) || (patient || other.begun()) && pl.preferred(other) && pl.lives(other)
		if p.begun() && pl.promising(p) && (!other.begun() || other.Missing > p.Missing) {
			moves = false // what is nearer its end goes first
		}
		return other != p && (heeds && pl.reports(other) || moves && pl.crosses(other) && (other.asked && other.turn && pl.promising(other) || !other.asked && patient))
	})
}

// startDownload comes before a pull. One that has had to wait is likely to be one of many.
func (pl *puller) startDownload(p *peer, waited bool) {
	p.download = download{partSlices: 2 * turnSlices, roomy: true, eager: waited && !p.standing() || p.follow != 0 && pl.hasParent() && !pl.inAuthority(p)}
	if waited || pl.contested(p) {
		p.partSlices = probeSlices
	} else if p.follow != 0 && p.announcedBytes < hugeBytes { // or helpers may come, and leave this link too little to finish its part
		p.partSlices = wire.SlicesIn(largeBytes) // as much as it might push
	}
}

// proceed sends a download's request or asks for its next part, unless it is to wait or is no longer needed.
func (pl *puller) proceed(p *peer) {
	now, own, contested := pl.env.Uptime(), pl.State().Height(), pl.contested(p)
	if p.yielded = p.yielded || contested; p.begun() && own > p.askedAfter && (p.yielded || p.height <= own) {
		pl.withdraw(p)
		return
	}
	switch {
	case !contested && p.paused && now < pl.resumeAt(p):
		return
	case !contested || p.roomy:
	case now < p.doubtAt:
		p.paused, p.turn, p.eager, p.contestedAt = true, false, true, now
		return
	default:
		p.partSlices, p.quickest = probeSlices, 0
	}
	if !p.turn || p.request != nil {
		p.pace = pace{since: now}
	}
	p.turn, p.paused, p.partAskedAt = !contested, false, now
	if p.request != nil {
		pl.sendRequest(p)
		return
	}
	if len(p.helpers) > 0 && p.turn {
		p.partSlices = turnSlices
	} else if p.turn {
		p.partSlices = max(p.partSlices, turnSlices)
	}
	first, count := p.claimFirst(p.partSlices, now)
	p.owed, p.partSlices = count, min(p.partSlices, max(count, turnSlices))
	pl.send(p, wire.Encode(&wire.Allow{Answer: p.number, First: uint32(first), Count: uint32(count)}))
	pl.reportSoon()
}

// resumeAt is when a download that has waited goes on, if no other has the line by then.
func (pl *puller) resumeAt(p *peer) time.Duration {
	at := p.contestedAt + time.Duration(p.share*float64(resumeSpread))
	if pl.toldLately() && pl.isOneOfMany(p) {
		at += pl.doubtSpread(p.share)
	}
	return at
}

func (pl *puller) sendRequest(p *peer) {
	if pl.crosses(p) {
		pl.answers++
		p.number, p.owed = pl.answers, p.partSlices
		pl.send(p, wire.Encode(&wire.Allow{Opens: true, Answer: p.number, Count: uint32(p.partSlices)}))
		pl.reportSoon()
	}
	pl.send(p, wire.Encode(p.request))
	p.request, p.askedAt = nil, pl.env.Uptime()
}

// endAnswer lets the source forget its answer, and send the next whole unless it is told otherwise.
func (pl *puller) endAnswer(p *peer) {
	if p.number != 0 && pl.byLink[p.link] == p {
		pl.send(p, wire.Encode(&wire.Allow{Opens: true}))
	}
	p.discard()
}

// withdraw takes a pull back, since the head has moved.
func (pl *puller) withdraw(p *peer) {
	p.asked, p.jump = false, nil
	pl.pulled(p)
}

// onPart returns the messages that a part completes. It came on the peer's own link, or a helper's.
func (pl *puller) onPart(p *peer, m *wire.Part, own bool) []wire.Message {
	if !p.asked || p.number == 0 || m.Answer != p.number {
		return nil // of an answer that was taken back
	}
	missing := p.Missing
	if !pl.hasRoomFor(p, m) || !p.Add(m) {
		pl.failed(p, errBadParts)
		return nil
	}
	if len(p.wantedAt) != len(p.Has) {
		p.wantedAt, missing = make([]time.Duration, len(p.Has)), len(p.Has)
		for i := range min(p.owed, len(p.Has)) {
			p.wantedAt[i] = p.partAskedAt + 1
		}
	}
	if p.Missing < missing {
		p.partAt, p.gained = pl.env.Uptime(), p.gained+missing-p.Missing
		if p.trial.since != 0 {
			p.trial.gained += missing - p.Missing
		}
	}
	over := own && p.owed > 0 && p.owed <= wire.SlicesIn(len(m.Bytes))
	if own {
		p.owed = max(0, p.owed-wire.SlicesIn(len(m.Bytes)))
	}
	if over {
		pl.measure(p)
	}
	if p.Missing == 0 {
		return pl.unpack(p)
	} else if over {
		pl.proceed(p)
	}
	return nil
}

func (pl *puller) unpack(p *peer) (answer []wire.Message) {
	r := bytes.NewReader(p.Bytes)
	for p.Assembly, p.wantedAt, p.paused = (wire.Assembly{}), nil, false; r.Len() > 0; {
		message, err := wire.Read(r)
		if err != nil || !isAnswer(message) || len(answer) == maxAnswerFrames {
			pl.failed(p, errBadParts)
			return nil
		}
		answer = append(answer, message)
	}
	pl.endAnswer(p)
	return answer
}

func isAnswer(message wire.Message) bool {
	switch message.(type) {
	case *wire.Blocks, *wire.Checkpoints, *wire.Revouched, *wire.Pages, *wire.Run, *wire.Changes:
		return true
	}
	return false
}

// hasRoomFor bounds the answers of all that have dialled this node together. Only a part that starts one may set its size.
func (pl *puller) hasRoomFor(p *peer, m *wire.Part) bool {
	if p.begun() {
		return int(m.Total) == len(p.Bytes)
	}
	held := int(m.Total)
	for _, other := range pl.peers {
		if !pl.preferred(p) && !pl.preferred(other) {
			held += len(other.Bytes)
		}
	}
	return held <= wire.MaxBody
}

// measure judges the line by a part. It has room if a larger part took hardly longer than the quickest.
func (pl *puller) measure(p *peer) {
	now := pl.env.Uptime()
	took := now - p.partAskedAt
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	p.roomy = p.quickest < longPath && took < p.quickest+roomySlack+time.Duration(p.partSlices)*roomySliceTime
	if p.doubtAt = now + node.Jitter(pl.env, downloadLimit/2, downloadLimit); pl.isOneOfMany(p) {
		p.doubtAt += 3 * downloadLimit // or their tries alone would fill a thin line
	}
	if took < min(p.quickest, longPath)+partTime {
		p.partSlices = min(p.partSlices*partGrowth, mostSlices)
	} else if took > p.quickest+stalledAfter || took > 2*stalledAfter { // packets were lost
		p.partSlices = max(p.partSlices/partGrowth, probeSlices)
	}
}

// claimFirst notes up to n consecutive slices as asked for: the first that nobody has been, or else the first that are missing.
func (d *download) claimFirst(n int, now time.Duration) (first, count int) {
	unclaimed := func(i int) bool { return !d.Has[i] && d.wantedAt[i] == 0 }
	for first < len(d.Has) && !unclaimed(first) {
		first++
	}
	for ; count < n && first+count < len(d.Has) && unclaimed(first+count); count++ {
		d.wantedAt[first+count] = now + 1
	}
	if count > 0 {
		return first, count
	}
	// The rest are with helpers, which may have gone.
	first = slices.Index(d.Has, false)
	for ; count < n && first+count < len(d.Has) && !d.Has[first+count]; count++ {
		d.wantedAt[first+count] = now + 1
	}
	return first, count
}
