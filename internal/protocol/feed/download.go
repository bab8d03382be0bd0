package feed

import (
	"bytes"
	"errors"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// What a machine pulls across its uplink comes in parts, and it asks for each. So a download can wait, go on, or be taken back.
// It stops while another has the turn, unless the line proves to have room for both.

const (
	// Beside another, a download starts with probeSlices. One that may be one of many starts with packetSlices, and then has turnSlices at least.
	// Each part is up to partGrowth times the last, until one takes the line partTime or has mostSlices.
	probeSlices, packetSlices, turnSlices, mostSlices, partGrowth = 1, 4, 16, 2048, 4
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
	// resumes is what the source was last told that this machine has from another. unlike says that it went on without.
	resumes []byte
	unlike  bool
	// Of the last part, which had partSlices, owed have yet to come.
	partSlices, owed int
	// turn says that no other download was known when the last part was asked for, and yielded that one has been since the pull.
	turn, yielded bool
	// eager marks one that tells the depot of itself before any byte has come.
	eager bool
	// roomy says that the last part found the line free. If not, it is paused beside another until doubtAt.
	roomy, paused                               bool
	partAskedAt, quickest, doubtAt, contestedAt time.Duration
	// path is the least time from asking for a part to its first slices.
	path time.Duration
	// partAt is when a part last came or went.
	partAt time.Duration
	// gained counts the slices since gainedSince: the request, or when it got the turn.
	gained      int
	gainedSince time.Duration
}

func (d *download) begun() bool { return d.Bytes != nil }

func (d *download) discard() {
	d.Assembly, d.resumes, d.owed, d.number, d.paused = wire.Assembly{}, nil, 0, 0, false
}

// promising reports whether a download is young, or at its pace will be over within minutes. A source that drips is then passed over.
func (st *station) promising(p *peer) bool {
	took := st.env.Uptime() - p.gainedSince
	return took < downloadLimit-hedgeAfter || p.begun() && took*time.Duration(p.Missing()) < longestDownload/2*time.Duration(p.gained)
}

// Flowing reports whether an answer in parts has lately been moving on a link, either way. Closing that would waste what has crossed.
func (st *station) Flowing(link node.Link) bool {
	p := st.byLink[link]
	if p != nil && arrives(link) || p != nil && p.asked && st.lives(p) && st.env.Uptime()-p.askedAt < longestDownload {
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
	return progresses(p.Link) || p.asked && !p.paused && p.begun() && st.env.Uptime()-p.partAt < stalledAfter
}

func arrives(link node.Link) bool { return link.Arriving() && link.Silence() < longestStall }

// lives reports whether something is half here from a peer, and has not been given up.
func (st *station) lives(p *peer) bool {
	return arrives(p.Link) || p.asked && !p.paused && p.begun() && st.env.Uptime()-p.partAt < longestStall
}

// startDownload comes before a pull. One that has had to wait is likely to be one of many.
func (pl *puller) startDownload(p *peer, waited bool) {
	p.download = download{partSlices: 2 * turnSlices, roomy: true, eager: waited && !p.Standing() || p.Follow != 0 && pl.hasParent() && !pl.inAuthority(p)}
	if pl.contested(p) || len(pl.kept) > 0 && pl.keptAfter == pl.State().Height() {
		p.partSlices = probeSlices
	} else if waited {
		p.partSlices = packetSlices
	} else if p.Follow != 0 && p.announcedBytes < hugeBytes {
		p.partSlices = wire.SlicesIn(largeBytes) // as much as it might push
	}
}

// proceed sends a download's request or asks for its next part, unless it is to wait or is no longer needed.
func (pl *puller) proceed(p *peer) {
	now, own, contested := pl.env.Uptime(), pl.State().Height(), pl.contested(p)
	relieves := p == pl.relief.from
	if p.yielded = !relieves && (p.yielded || contested); (p.begun() || p.paused && p.jump == nil) && own > p.askedAfter && (p.yielded || p.Height <= own) {
		pl.withdraw(p)
		return
	}
	switch {
	case relieves:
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
		p.gained, p.gainedSince = 0, now
	}
	p.turn, p.paused, p.partAskedAt = !contested, false, now
	if p.request != nil {
		pl.sendRequest(p)
		return
	}
	if p.turn || p.roomy || relieves {
		p.partSlices = max(p.partSlices, turnSlices)
	}
	next := &wire.Allow{Answer: p.number, First: uint32(wire.SlicesIn(len(p.Bytes))), Count: uint32(p.partSlices)}
	if p.owed, p.resumes = p.partSlices, nil; p.jump == nil && !p.unlike && pl.keptAfter == p.askedAfter && len(pl.kept) > len(p.Bytes) {
		p.resumes, next.Kept = pl.kept, wire.PrefixOf(pl.kept)
	}
	pl.send(p, wire.Encode(next))
	pl.reportSoon()
}

// resumeAt is when a download that has waited goes on, if no other has the line by then.
func (pl *puller) resumeAt(p *peer) time.Duration {
	at := p.contestedAt + time.Duration(p.share*float64(resumeSpread))
	if pl.toldWithin(downloadLimit) && pl.isOneOfMany(p) {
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
	if p.number != 0 && pl.byLink[p.Link] == p {
		pl.send(p, wire.Encode(&wire.Allow{Opens: true}))
	}
	p.discard()
}

// withdraw takes a pull back, since the head has moved.
func (pl *puller) withdraw(p *peer) {
	p.asked, p.jump = false, nil
	pl.pulled(p)
}

// onPart returns the messages that a part completes.
func (pl *puller) onPart(p *peer, m *wire.Part) []wire.Message {
	if !p.asked || p.number == 0 || m.Answer != p.number {
		return nil // of an answer that was taken back
	}
	if !pl.hasRoomFor(p, m) || !p.Add(m, p.resumes) {
		pl.failed(p, errBadParts)
		return nil
	}
	p.unlike, p.resumes = p.unlike || int(m.First)*wire.SliceBytes < len(p.resumes), nil
	if p.jump == nil && p.Missing() > 0 && p.askedAfter == pl.State().Height() && (pl.keptAfter != p.askedAfter || len(p.Bytes) > len(pl.kept)) {
		pl.kept, pl.keptAfter = p.Bytes, p.askedAfter
	}
	got := wire.SlicesIn(len(m.Bytes))
	pl.relief.count(p, got)
	if took := pl.env.Uptime() - p.partAskedAt; p.path == 0 || took < p.path {
		p.path = took
	}
	over := p.owed > 0 && p.owed <= got
	if p.partAt, p.gained, p.owed = pl.env.Uptime(), p.gained+got, max(0, p.owed-got); over {
		pl.measure(p)
	}
	if p.Missing() == 0 {
		return pl.unpack(p)
	} else if over {
		pl.proceed(p)
	}
	return nil
}

func (pl *puller) unpack(p *peer) (answer []wire.Message) {
	r := bytes.NewReader(p.Bytes)
	for p.Assembly, p.paused = (wire.Assembly{}), false; r.Len() > 0; {
		message, err := wire.Read(r)
		if err != nil || !isAnswer(message) || len(answer) == maxAnswerFrames {
			pl.failed(p, errBadParts)
			return nil
		}
		answer = append(answer, message)
	}
	pl.endAnswer(p)
	pl.kept = nil
	return answer
}

func isAnswer(message wire.Message) bool {
	switch message.(type) {
	case *wire.Blocks, *wire.Checkpoints, *wire.Revouched, *wire.Pages, *wire.Run, *wire.Changes:
		return true
	}
	return false
}

// hasRoomFor bounds the answers of all that have dialled this node together.
func (pl *puller) hasRoomFor(p *peer, m *wire.Part) bool {
	if p.begun() {
		return true
	}
	held := int(m.Total)
	for _, other := range pl.peers {
		if !pl.preferred(p) && !pl.preferred(other) {
			held += other.Total
		}
	}
	return held <= wire.MaxBody
}

// measure judges the line by a part. It has room if a larger part took hardly longer than the quickest, and one more round trip for TCP to speed up.
func (pl *puller) measure(p *peer) {
	now := pl.env.Uptime()
	took := now - p.partAskedAt
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	p.roomy = !pl.queued(p.quickest) && took < 2*p.quickest+roomySlack+time.Duration(p.partSlices)*roomySliceTime
	if p.doubtAt = now + node.Jitter(pl.env, downloadLimit/2, downloadLimit); !p.roomy && !pl.isTop(p) {
		p.doubtAt = pl.nextTry() // or the depot's tries alone would fill a thin line
		pl.slowUntil = p.doubtAt
	}
	// Each part leaves the line idle for a round trip, and one that is larger than the last takes TCP a few more.
	aim := max(partTime, partTrips*(p.path-longestPath))
	if onLine := took - p.path; onLine < aim {
		p.partSlices = min(int(time.Duration(p.partSlices)*aim/max(onLine, aim/partGrowth)), mostSlices)
	} else if onLine > partGrowth*aim { // packets were lost
		p.partSlices = max(p.partSlices/partGrowth, probeSlices)
	}
}
