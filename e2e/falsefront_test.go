package e2e

import (
	"bytes"
	"slices"
	"sync"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A falseFront makes a siege's coordinator lie. It holds the replica's key and address, and the real replica runs behind
// it as the liar's means of building blocks. It holds back the messages that a test chooses, and can send any again.
//
// It uses each signer's sealing key only to dial the real replica, which knows a signer by its link. Nothing that
// reaches a signer or a machine needs more than the replica's key.
type falseFront struct {
	key     trust.PublicKey
	hidden  string
	outer   *host.Host
	callers map[trust.PublicKey]caller
	// lines belongs to the outer host's loop.
	lines map[node.Link]*line

	mu         sync.Mutex
	holds      func(passage) bool
	held, tape []passage
}

type caller struct {
	name string
	host *host.Host
}

// A line joins one caller's link to a link of its own to the real replica.
type line struct {
	caller
	front        *falseFront
	outer, inner node.Link
}

// A passage is one message on its way through the front.
type passage struct {
	*line
	inward  bool
	message wire.Message
}

// lie puts a false front before the replica. It passes everything on until it is told otherwise.
func (s *siege) lie() *falseFront {
	start := func(config host.Config) *host.Host {
		h := harness.Must(host.New(config))(s.t)
		s.t.Cleanup(h.Stop)
		return h
	}
	s.replica.Kill()
	key := harness.Must(s.replica.Dir.ReplicaKey())(s.t)
	f := &falseFront{key: key.Public(), hidden: s.replica.At(7420), callers: map[trust.PublicKey]caller{}, lines: map[node.Link]*line{}}
	for _, signer := range s.Signers {
		sealing := harness.Must(signer.Dir.SignerKeys(""))(s.t).Sealing
		f.callers[sealing.Public()] = caller{signer.Name, start(host.Config{Key: sealing})}
	}
	s.flags = map[string][]string{s.replica.Name: {"--listen", f.hidden}}
	s.start(s.replica.Name)
	f.outer = start(host.Config{Key: key, Listen: s.replica.Listen()})
	f.outer.Post(func() { f.outer.Accept(f) })
	harness.Must(0, s.replica.AwaitReady(s.ctx))(s.t)
	return f
}

// hold keeps back the chosen messages from now on. With nil it keeps back no more.
func (f *falseFront) hold(chosen func(passage) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.holds = chosen
}

// holding reports whether such a message has been kept back.
func (f *falseFront) holding(wanted func(passage) bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.held, wanted)
}

// relent keeps back no more, and sends what it had kept, newest first.
func (f *falseFront) relent() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range slices.Backward(f.held) {
		p.send()
	}
	f.holds, f.held = nil, nil
}

// repeat sends the chosen ones of all past messages again, newest first, and counts them.
func (f *falseFront) repeat(chosen func(passage) bool) (count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range slices.Backward(f.tape) {
		if chosen(p) {
			p.send()
			count++
		}
	}
	return count
}

func (f *falseFront) pass(p passage) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tape = append(f.tape, p)
	if f.holds != nil && f.holds(p) {
		f.held = append(f.held, p)
	} else {
		p.send()
	}
}

func (p passage) send() {
	frame := wire.Encode(p.message)
	if p.inward {
		p.host.Post(func() { p.inner.Send(frame) })
	} else {
		p.front.outer.Post(func() { p.outer.Send(frame) })
	}
}

func (f *falseFront) Opened(link node.Link) {
	from, isSigner := f.callers[link.Peer()]
	if !isSigner {
		from = caller{"machine", f.outer}
	}
	l := &line{caller: from, front: f, outer: link}
	f.lines[link] = l
	l.host.Post(func() { l.inner = l.host.Dial(f.hidden, f.key, l) })
}

func (f *falseFront) Received(link node.Link, m wire.Message) {
	f.pass(passage{f.lines[link], true, m})
}

func (f *falseFront) Closed(link node.Link, _ error) {
	if l := f.lines[link]; l != nil {
		l.host.Post(func() { l.inner.Close() })
	}
}

func (*line) Opened(node.Link)                       {}
func (l *line) Received(_ node.Link, m wire.Message) { l.front.pass(passage{l, false, m}) }
func (l *line) Closed(node.Link, error)              { l.front.outer.Post(l.outer.Close) }

// submits chooses the submissions of some kinds of update, or of all if none is given.
func submits(kinds ...trust.Kind) func(passage) bool {
	return func(p passage) bool {
		m, is := p.message.(*wire.Submit)
		return is && (len(kinds) == 0 || slices.Contains(kinds, m.Update.Kind))
	}
}

func carriesDenial(p passage) bool {
	switch p.message.(type) {
	case *wire.Denial, *wire.Decree:
		return true
	}
	return false
}

func carriesProposal(p passage) bool {
	mail, is := p.message.(*wire.Mail)
	return is && bytes.HasPrefix(mail.Body, []byte{byte(new(wire.Proposed).Kind())})
}

// advances chooses all that would show one signer a newer head.
func advances(signer string) func(passage) bool {
	return func(p passage) bool {
		switch p.message.(type) {
		case *wire.Blocks, *wire.Proof, *wire.Have, *wire.Witness, *wire.Checkpoints, *wire.SealRequest:
			return !p.inward && p.name == signer
		}
		return false
	}
}
