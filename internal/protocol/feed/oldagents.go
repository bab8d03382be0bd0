package feed

import (
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// An agent of 0.8.0 knows no manifests. It paces a download by asking for its answer in parts, which it cannot verify.

// maxParted bounds the answers that a source keeps for their next parts. Beyond it they go whole, and their links hold them.
const maxParted = 32 << 20

// One packet holds packetSlices slices, and two hold twoPackets.
const packetSlices, twoPackets = 4, 9

// An upload is the answer that a peer is being sent in parts.
type upload struct {
	// allowed is what it last said of its next answer.
	allowed  wire.Allow
	outgoing []byte
	// prefixes compares it with what the peer has from other sources.
	prefixes wire.Prefixes
}

// answer sends the frames that a request has asked for, or their first part.
func (sv *server) answer(p *peer, frames wire.Frame) {
	sv.dropUpload(p)
	if p.allowed.Count == 0 || wire.SlicesIn(len(frames)) <= max(int(p.allowed.Count), packetSlices) || sv.parted+len(frames) > maxParted {
		sv.send(p, frames)
		return
	}
	p.outgoing, sv.parted = frames, sv.parted+len(frames)
	sv.sendSlices(p, 0, 1) // which shows the answer's size at once
	sv.sendSlices(p, 1, int(p.allowed.Count)-1)
}

func (sv *server) onAllow(p *peer, m *wire.Allow) {
	if m.Opens {
		sv.dropUpload(p)
		p.allowed = *m
	} else if p.outgoing != nil && m.Answer == p.allowed.Answer && p.Link.Backlog() <= maxUnread {
		first := m.First
		if kept := int(m.Kept.Slices) * wire.SliceBytes; kept > 0 && kept < len(p.outgoing) && p.prefixes.Of(p.outgoing[:kept]) == m.Kept {
			first = m.Kept.Slices
		}
		sv.sendSlices(p, int(first), int(m.Count))
	}
}

func (sv *server) sendSlices(p *peer, first, count int) {
	total := wire.SlicesIn(len(p.outgoing))
	each := wire.MaxSlices
	if count <= wire.MaxSlices { // the line may be slow, and a link that ends loses its half-read frame
		each = twoPackets
	}
	for end := min(first+count, total); first < end; first += each {
		bytes := p.outgoing[first*wire.SliceBytes : min(min(first+each, end)*wire.SliceBytes, len(p.outgoing))]
		sv.send(p, wire.Encode(&wire.Part{Answer: p.allowed.Answer, Total: uint32(len(p.outgoing)), First: uint32(first), Bytes: bytes}))
	}
	p.activeAt, p.servedUntil = sv.env.Uptime(), sv.env.Uptime()+fetch.Limit
}

func (sv *server) dropUpload(p *peer) {
	sv.parted, p.outgoing, p.prefixes = sv.parted-len(p.outgoing), nil, wire.Prefixes{}
}
