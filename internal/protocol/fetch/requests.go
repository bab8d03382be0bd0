package fetch

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/wire"
)

var (
	// ErrBadChunk reports bytes that are not those which the source's own manifest names.
	ErrBadChunk = errors.New("a chunk does not match its hash")
	// ErrGone reports that a source no longer holds the object that it offered.
	ErrGone = errors.New("the source no longer holds the object")
)

// A Request is to be sent to a source.
type Request[S comparable] struct {
	To  S
	Get wire.Get
}

// Next starts the offers that are due, and fills each source's window with requests for its most urgent object.
// Unless something else happens, it is to be called again at wake. That is 0 if no offer waits.
func (s *Scheduler[S]) Next(now time.Duration) (requests []Request[S], wake time.Duration) {
	for _, o := range s.offers {
		if o.Way == Shared {
			continue
		}
		if !o.running() {
			if at := s.startsAt(o); at > now {
				wake = earlier(wake, at)
			} else {
				s.start(now, o)
			}
		}
		if !o.started {
			continue
		}
		st := s.streamOf(now, o)
		if o.Queued && s.allSmall() {
			st.window = max(st.window, eagerWindow)
		}
		atOnce := o.Class == wire.ClassDenial && o.Way == Lead
		for (st.hasRoom(now) || atOnce && st.inFlight < denialWindow) && o.nextJob() {
			s.unsent = append(s.unsent, Request[S]{o.Source, s.request(now, st, o.job)})
		}
	}
	requests, s.unsent = s.unsent, nil
	return requests, wake
}

func earlier(wake, at time.Duration) time.Duration {
	if wake == 0 {
		return at
	}
	return min(wake, at)
}

// streamOf starts a window afresh after a pause, in which other traffic may have taken the line.
func (s *Scheduler[S]) streamOf(now time.Duration, o *Offer[S]) *stream[S] {
	st := s.streams[o.Source]
	if st != nil && (len(st.asked) > 0 || now-st.heardAt < Patience) {
		return st
	}
	st = &stream[S]{window: firstWindow, quickest: o.RoundTrip, free: o.RoundTrip, contested: o.Queued, measuredAt: now, heardAt: now, patchBytes: leastPiece}
	if o.Way == Near {
		st.window, st.near = nearWindow, true
	}
	if s.streams == nil {
		s.streams = map[S]*stream[S]{}
	}
	s.streams[o.Source] = st
	return st
}

// nextJob reports whether there is more to ask for. A stream that is outpaced still finishes its chunk, so that its bytes are not wasted.
func (o *Offer[S]) nextJob() bool {
	if j := o.job; j != nil && o.lacks(int(j.index)) && j.asked < o.Chunks[j.index].Size {
		return true
	}
	for o.job = nil; o.job == nil && o.running() && len(o.order) > 0; o.order = o.order[1:] {
		if index := o.order[0]; o.lacks(int(index)) {
			o.job = o.newJob(index)
		}
	}
	return o.job != nil
}

func (o *Offer[S]) newJob(index uint32) *job[S] {
	j := &job[S]{offer: o, index: index}
	if p := o.parts[index]; !p.afresh && len(p.draft) > 0 && len(p.draft) < int(o.Chunks[index].Size) {
		j.bytes, j.asked, j.resumed = slices.Clone(p.draft), uint32(len(p.draft)), true
	}
	return j
}

func (s *Scheduler[S]) request(now time.Duration, st *stream[S], j *job[S]) wire.Get {
	o, size := j.offer, j.offer.Chunks[j.index].Size
	s.tag++
	get := wire.Get{Tag: s.tag, Object: o.name, Chunk: j.index, Offset: j.asked, Length: min(size-j.asked, uint32(st.pieceBytes()), wire.MaxPiece)}
	if size <= 2*leastPiece { // a small block is not worth cutting
		get.Length = size - j.asked
	}
	expected := int(get.Length)
	if j.asked == 0 && o.patches(j.index) && !o.parts[j.index].afresh {
		j.base = o.Base.Page(j.index)
		get.Length, get.Sums, expected = size, roster.PageSums(j.base), st.patchBytes
	}
	j.asked += get.Length
	st.add(ask[S]{tag: s.tag, job: j, bytes: expected, at: now})
	return get
}

// An Arrival is what a piece has led to.
type Arrival[S comparable] struct {
	// Offer is the one that the piece was asked for, or nil if it is of no more use.
	Offer *Offer[S]
	// Chunk is set if the piece has completed one.
	Chunk *wire.SharedChunk
}

// Receive takes the answer to a request. After an error, the caller drops the Arrival's offer.
func (s *Scheduler[S]) Receive(now time.Duration, from S, piece *wire.Piece) (Arrival[S], error) {
	st := s.streams[from]
	if st == nil {
		return Arrival[S]{}, nil
	}
	if at := slices.IndexFunc(st.asked, func(a ask[S]) bool { return a.tag == piece.Tag }); at != 0 {
		if at > 0 { // answers come in order, so the source has dropped the requests before this one
			s.Forget(from)
		}
		return Arrival[S]{}, nil
	}
	a := st.asked[0]
	st.asked[0], st.asked = ask[S]{}, st.asked[1:]
	st.answered(now, a)
	j, o := a.job, a.job.offer
	if !o.lacks(int(j.index)) || !slices.Contains(s.offers, o) {
		return Arrival[S]{}, nil
	}
	arrival, p := Arrival[S]{Offer: o}, o.parts[j.index]
	switch {
	case len(piece.Bytes) == 0:
		return arrival, ErrGone
	case j.base != nil:
		st.patchBytes = max(len(piece.Bytes), roster.PageSumsBytes) // the requests must not fill the line either
		page, err := roster.Patched(j.base, piece.Bytes)
		if err != nil {
			return arrival, err
		}
		j.bytes = page
	case len(piece.Bytes) != a.bytes:
		return arrival, ErrBadChunk
	default:
		j.bytes = append(j.bytes, piece.Bytes...)
	}
	switch {
	case len(j.bytes) < int(o.Chunks[j.index].Size):
		if len(j.bytes) > len(p.draft) {
			p.draft = j.bytes
		}
	case p.fits(j.bytes):
		p.bytes, arrival.Chunk = j.bytes, &wire.SharedChunk{Hash: p.hash, Bytes: j.bytes}
		s.progressed(now, p, o)
	case j.base != nil, j.resumed: // two entries had the same checksum, or an earlier source lied
		p.afresh, o.order = true, append(o.order, j.index)
	default:
		return arrival, ErrBadChunk
	}
	return arrival, nil
}

// Take takes a chunk that a machine of the depot has shared, and reports whether it was wanted and right.
func (s *Scheduler[S]) Take(now time.Duration, chunk *wire.SharedChunk) (taken bool) {
	for class := range wire.ClassPages + 1 {
		if p := s.parts[partKey{chunk.Hash, class}]; p != nil && p.bytes == nil && p.fits(chunk.Bytes) {
			p.bytes, taken = chunk.Bytes, true
			s.progressed(now, p, nil)
		}
	}
	return taken
}
