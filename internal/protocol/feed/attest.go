package feed

import (
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// attesting gives package attest the feed's links.
type attesting struct {
	router *attest.Router
	// asking is this machine's own latest question, or nil, and heard takes the answers to it.
	asking *wire.AskSigners
	heard  func(*wire.Attestation)
}

func (f *Feed) startAttesting() {
	f.attesting.router = attest.NewRouter(f.env, attest.Config{Verifier: f.verifier, Head: f.Sight, Onward: f.towardSigners, Answer: f.config.Attest})
}

// AskSigners sends a question on every link, and on each new link until the next call. Nil ends that.
func (f *Feed) AskSigners(question *wire.AskSigners, heard func(*wire.Attestation)) {
	f.attesting.asking, f.attesting.heard = question, heard
	for _, p := range f.peers {
		if p.Introduced {
			f.askSigners(p)
		}
	}
}

func (f *Feed) askSigners(p *peer) {
	if question := f.attesting.asking; question != nil {
		node.Send(p.Link, question)
	}
}

// towardSigners picks a node's links to signers and, for a machine in a flood, its standing links.
// Only machines flood, and only for each other: a replica that got the question to them first could drop all their answers.
func (f *Feed) towardSigners(from node.Link, flood bool) (links []node.Link) {
	flood = flood && !f.isServer()
	for _, p := range f.peers {
		_, isSigner := f.Sight().Authority().Find(p.Link.Peer())
		if p.Link != from && (isSigner || flood && p.Standing()) {
			links = append(links, p.Link)
		}
	}
	return links
}

func (f *Feed) onAskSigners(link node.Link, m *wire.AskSigners) {
	isOwn := f.attesting.asking != nil && f.attesting.asking.Nonce == m.Nonce
	if !isOwn && (f.isServer() || !f.Sight().Authority().Lists(link.Peer()) || attest.AskedBy(m.Question, link.Peer())) {
		f.attesting.router.Asked(link, m)
	}
}

func (f *Feed) onAttestation(m *wire.Attestation) {
	if own := f.attesting.asking; own != nil && own.Nonce == m.Nonce {
		f.attesting.heard(m)
	} else {
		f.attesting.router.Answered(m)
	}
}
