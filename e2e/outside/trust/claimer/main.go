// Command claimer stands in for a depot's first machine on a test network, once that is in a thief's hands.
//
//	claimer AGENT_DIR SLOT LISTEN REPLICA denial|head|nothing
//
// It gives those that follow it no blocks, and keeps saying that it is fetching a large denial, or a newer head.
package main

import (
	"crypto/rand"
	"os"
	"time"

	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

type claimer struct {
	host  *host.Host
	own   []trust.Credential
	marks map[node.Link]wire.SyncSummary
}

func (c *claimer) Opened(link node.Link) {
	if c.own != nil {
		node.Send(link, &wire.Introduce{Credentials: c.own})
	}
}

func (c *claimer) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Found:
		c.own = []trust.Credential{*m.Credential}
		c.host.Accept(c)
		link.Close()
	case *wire.Have:
		if c.own != nil {
			c.marks[link] = m.SyncSummary
		}
	}
}

func (c *claimer) Closed(link node.Link, _ error) { delete(c.marks, link) }

func main() {
	key := stolen.Must(agent.Identity(stolen.Must(disk.MakeDir(home.Dir(os.Args[1]).Data())), rand.Reader))
	h := stolen.Must(host.New(host.Config{Key: key, Listen: os.Args[3]}))
	c := &claimer{host: h, marks: map[node.Link]wire.SyncSummary{}}
	h.Post(func() {
		link := h.Dial(os.Args[4], trust.PublicKey{}, c)
		node.Send(link, &wire.Introduce{})
		node.Send(link, &wire.Lookup{Tag: 1, Slot: uint32(stolen.Number(os.Args[2]))})
	})
	for range time.Tick(700 * time.Millisecond) {
		announcement := &wire.Announcement{Stage: wire.AnnouncementHeld}
		stolen.Must(rand.Read(announcement.Denial[:]))
		h.Post(func() {
			for link, mark := range c.marks {
				node.Send(link, &wire.Have{SyncSummary: mark})
				switch os.Args[5] {
				case "denial":
					node.Send(link, announcement)
				case "head":
					node.Send(link, &wire.Coming{Height: mark.Height + 1000})
				}
			}
		})
	}
}
