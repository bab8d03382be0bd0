package sim

import (
	"bytes"
	"slices"

	"meshlock/internal/protocol/wire"
)

// An answer is one that a node is being sent in parts.
type answer struct {
	from   *Node
	number uint32
}

// intercept returns what a node is handed in place of a message. An answer that comes in parts is shown to
// Intercept whole, with the part that completes it, so nothing gets past a test's censor by being large.
func (l *link) intercept(message wire.Message) []wire.Message {
	w, from := l.world, l.other.process.node
	passes := func(m wire.Message) bool { return w.Intercept == nil || w.Intercept(from, l.process.node, m) }
	part, parted := message.(*wire.Part)
	if !parted {
		return slices.DeleteFunc([]wire.Message{message}, func(m wire.Message) bool { return !passes(m) })
	}
	if l.process.answers == nil {
		l.process.answers = map[answer]*wire.Assembly{}
	}
	key := answer{from, part.Answer}
	if l.process.answers[key] == nil {
		l.process.answers[key] = new(wire.Assembly)
		l.process.partial = slices.Insert(l.process.partial, 0, l.process.answers[key])
	}
	gathered := l.process.answers[key]
	added := gathered.Add(part, nil)
	for _, other := range l.process.partial {
		if start := int(part.First) * wire.SliceBytes; !added && len(other.Bytes) >= start { // it goes on where another source stopped
			added = gathered.Add(part, other.Bytes[:start])
		}
	}
	if !added || gathered.Missing() > 0 {
		return []wire.Message{message}
	}
	var passed []wire.Message
	var frames []byte
	for r := bytes.NewReader(gathered.Bytes); r.Len() > 0; {
		whole, err := wire.Read(r)
		if err != nil {
			return []wire.Message{message}
		} else if passes(whole) {
			passed, frames = append(passed, whole), append(frames, wire.Encode(whole)...)
		}
	}
	if !bytes.Equal(frames, gathered.Bytes) {
		return passed
	}
	delete(l.process.answers, key)
	l.process.partial = slices.DeleteFunc(l.process.partial, func(other *wire.Assembly) bool { return other == gathered })
	return []wire.Message{message}
}
