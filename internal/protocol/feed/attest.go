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

// AskSigned sends a signed question on every link. It must have the nonce that was given to AskSigners.
func (f *Feed) AskSigned(question *wire.SignedQuestion) {
	for _, p := range f.peers {
		if p.Introduced {
			node.Send(p.Link, question)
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

// carries reports whether a question that came on a link is one for the router.
func (f *Feed) carries(link node.Link, q wire.Question) bool {
	isOwn := f.attesting.asking != nil && f.attesting.asking.Nonce == q.Nonce
	return !isOwn && (f.isServer() || !f.Sight().Authority().Lists(link.Peer()) || attest.AskedBy(q, link.Peer()))
}

func (f *Feed) onAskSigners(link node.Link, m *wire.AskSigners) {
	if f.carries(link, m.Question) {
		f.attesting.router.Asked(link, m)
	}
}

func (f *Feed) onSignedQuestion(link node.Link, m *wire.SignedQuestion) {
	if f.carries(link, m.Question) {
		f.attesting.router.AskedSigned(link, m)
	}
}

func (f *Feed) onAttestation(m *wire.Attestation) {
	if own := f.attesting.asking; own != nil && own.Nonce == m.Nonce {
		f.attesting.heard(m)
	} else {
		f.attesting.router.Answered(m)
	}
}
