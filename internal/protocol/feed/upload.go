package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// maxParted bounds the answers that a source keeps for their next parts. Beyond it they go whole, and their links hold them.
const maxParted = 32 << 20

// An upload is the answer that a peer is being sent in parts.
type upload struct {
	// allowed is what it last said of its next answer.
	allowed  wire.Allow
	outgoing []byte
}

type uploadName struct {
	asker  trust.PublicKey
	answer uint32
}

func (p *peer) uploadName() uploadName { return uploadName{p.link.Peer(), p.allowed.Answer} }

// answer sends the frames that a request has asked for, or their first part.
func (sv *server) answer(p *peer, frames wire.Frame) {
	sv.dropUpload(p)
	if p.allowed.Count == 0 || wire.SlicesIn(len(frames)) <= int(p.allowed.Count) || sv.parted+len(frames) > maxParted {
		sv.send(p, frames)
		return
	}
	if sv.uploads == nil {
		sv.uploads = map[uploadName]*peer{}
	}
	p.outgoing, sv.parted, sv.uploads[p.uploadName()] = frames, sv.parted+len(frames), p
	sv.sendSlices(p, p.link, 0, 1) // which shows the answer's size at once
	sv.sendSlices(p, p.link, 1, int(p.allowed.Count)-1)
}

// onAllow makes no peer of a link that only helps with another's download.
func (sv *server) onAllow(link node.Link, m *wire.Allow) {
	if m.Opens {
		p := sv.hear(link)
		sv.dropUpload(p)
		p.allowed = *m
		return
	}
	if p := sv.uploads[uploadName{link.Peer(), m.Answer}]; p != nil && link.Backlog() <= maxUnread {
		sv.sendSlices(p, link, int(m.First), int(m.Count))
	}
}

func (sv *server) sendSlices(p *peer, on node.Link, first, count int) {
	total := wire.SlicesIn(len(p.outgoing))
	first = min(first, total-1)
	for end := min(first+count, total); first < end; first += wire.MaxSlices {
		bytes := p.outgoing[first*wire.SliceBytes : min(min(first+wire.MaxSlices, end)*wire.SliceBytes, len(p.outgoing))]
		node.Send(on, &wire.Part{Answer: p.allowed.Answer, Total: uint32(len(p.outgoing)), First: uint32(first), Bytes: bytes})
	}
	p.activeAt, p.partAt = sv.env.Uptime(), sv.env.Uptime()
}

func (sv *server) dropUpload(p *peer) {
	if p.outgoing != nil && sv.uploads[p.uploadName()] == p {
		delete(sv.uploads, p.uploadName())
	}
	sv.parted, p.outgoing = sv.parted-len(p.outgoing), nil
}
