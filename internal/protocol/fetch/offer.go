package fetch

import (
	"crypto/sha256"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A Way is how a source's bytes reach this node, which decides how readily it is asked.
type Way uint8

const (
	// Near sources cost the uplink nothing.
	Near Way = iota
	// Lead sources are outside the depot, and this machine is the top of the depot's tree.
	Lead
	// Standby sources are outside the depot, and another machine is likely to fetch the same.
	Standby
	// Shared sources are in the depot, and pass on what is crossing the uplink. They are never asked.
	Shared
)

// An Offer is one source's manifest. The caller has checked it as far as its class allows.
type Offer[S comparable] struct {
	*wire.Manifest
	Source S
	Way    Way
	// Preferred marks a source that is more than somebody who dialled this node.
	Preferred bool
	// RoundTrip is the link's on a free line. Queued says that a handshake across the line has just stood in a queue.
	RoundTrip time.Duration
	Queued    bool
	// Since is when the source was found to have more. It is asked for nothing before NotBefore.
	Since, NotBefore time.Duration

	// Height is that of the head which blocks or pages make.
	Height uint64
	// Trail is that head, for pages. Base is the roster that the node has, of which only the differences are fetched.
	Trail *trust.Trail
	Base  roster.Roster

	name wire.ObjectName
	// parts has one for each chunk, or nil where Base has the same page. All before the index firstMissing are here.
	parts        []*part
	firstMissing int
	// cost is about the bytes that were missing at first.
	cost int
	// order lists the chunks that the source has yet to be asked for, once the offer has been started.
	order   []uint32
	started bool
	// lag rises with each chunk that comes from elsewhere, and falls with each from this source.
	lag int
	// job is the chunk of which only some bytes have been asked for, or nil.
	job *job[S]
	// movedAt is when its goal last gained a chunk, or else madeAt.
	madeAt, movedAt time.Duration
}

// A stream stops when its lag reaches outpaced. It can build up no more credit than leastLag.
const leastLag, outpaced = -4, 3

func (o *Offer[S]) running() bool { return o.started && o.lag < outpaced }

// Outpaced reports whether the source has been stopped for another.
func (o *Offer[S]) Outpaced() bool { return o.started && !o.running() }

// race counts a chunk. Beside another stream, this one goes on only if it is twice as quick. Two that share a line would only lengthen its queue.
func (o *Offer[S]) race(own bool) {
	switch {
	case !o.running():
	case own:
		o.lag = max(o.lag-1, leastLag)
	default:
		o.lag += 2
	}
}

// Crossing reports whether the object is coming over the uplink, to this machine or another.
func (o *Offer[S]) Crossing() bool { return o.Way == Shared || o.Way != Near && o.started }

// Name returns the name of the object.
func (o *Offer[S]) Name() wire.ObjectName { return o.name }

// goal is the same for offers that are alternatives to each other. All blocks and pages serve one goal, a newer head.
//
// Nothing proves a denial's manifest. But a chunk that fits it is exactly what the source which made it would send.
func (o *Offer[S]) goal() wire.ObjectName {
	if o.Class == wire.ClassDenial {
		return o.name
	}
	return headGoal
}

var headGoal wire.ObjectName

// Chunk returns a verified chunk, or nil if that has not come or Base has it.
func (o *Offer[S]) Chunk(index int) []byte {
	if o.parts[index] == nil {
		return nil
	}
	return o.parts[index].bytes
}

// Bytes joins consecutive chunks of a complete object.
func (o *Offer[S]) Bytes(first, count int) []byte {
	chunks := make([][]byte, count)
	for i := range chunks {
		chunks[i] = o.Chunk(first + i)
	}
	return slices.Concat(chunks...)
}

// patches reports whether Base has an older page of the same size.
func (o *Offer[S]) patches(index uint32) bool {
	return index < o.Base.Pages() && o.Base.PageBytes(index) == int(o.Chunks[index].Size)
}

func (o *Offer[S]) costOf(index uint32) int {
	if o.patches(index) {
		return leastPiece
	}
	return int(o.Chunks[index].Size)
}

func (o *Offer[S]) lacks(index int) bool { return o.parts[index] != nil && o.parts[index].bytes == nil }

func (o *Offer[S]) complete() bool {
	for o.firstMissing < len(o.parts) && !o.lacks(o.firstMissing) {
		o.firstMissing++
	}
	return o.firstMissing == len(o.parts)
}

// arrange orders the missing chunks. The first stream of a depot runs forward and the second backward from the end.
// Later ones run backward from points that the golden ratio spreads out.
func (o *Offer[S]) arrange(earlierStreams int) {
	for i := range o.parts {
		if o.lacks(i) {
			o.order = append(o.order, uint32(i))
		}
	}
	if earlierStreams > 0 {
		slices.Reverse(o.order)
		at := (earlierStreams - 1) * 618 % 1000 * len(o.order) / 1000
		o.order = slices.Concat(o.order[at:], o.order[:at])
	}
}

// A part is one chunk, which any number of offers may list.
type part struct {
	hash  trust.Hash
	class wire.Class
	// bytes is nil until they have been verified.
	bytes []byte
	// draft is the longest start that any source has sent. The next source is asked only for the rest.
	draft []byte
	// afresh is set once a draft or a patch has come out wrong. The chunk is then fetched whole from one source, which answers for it.
	afresh bool
}

func (p *part) fits(bytes []byte) bool {
	if p.class != wire.ClassPages {
		return len(bytes) > 0 && sha256.Sum256(bytes) == p.hash
	}
	hash, valid := roster.HashPage(bytes)
	return valid && hash == p.hash
}

// A partKey keeps the classes apart, since anybody can list any hash in a denial's manifest.
type partKey struct {
	hash  trust.Hash
	class wire.Class
}

// A job is one chunk that is being fetched from one source.
type job[S comparable] struct {
	offer *Offer[S]
	index uint32
	// asked counts the bytes that have been asked for, and bytes are those that have come.
	asked uint32
	bytes []byte
	// base is the old page, if a patch has been asked for.
	base []byte
	// resumed says that the first bytes are another source's.
	resumed bool
}

// putBack makes the job's chunk the next that its offer begins.
func (j *job[S]) putBack() {
	o := j.offer
	if o.job == j {
		o.job = nil
	}
	if !slices.Contains(o.order, j.index) {
		o.order = slices.Insert(o.order, 0, j.index)
	}
}

// gains reports whether a chunk brings the offer's goal nearer.
func (o *Offer[S]) gains(p *part) bool {
	if o.Class == wire.ClassDenial {
		return slices.Contains(o.parts, p)
	}
	return p.class != wire.ClassDenial
}
