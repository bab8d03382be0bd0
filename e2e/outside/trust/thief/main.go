// Command thief stands in for a stolen signer on a test network. It signs lone denials, each dated
// before the last, and offers them to one node.
//
//	thief SIGNER_DIR ADDRESS PER_SECOND [IDENTITY/SLOT/ADMITTED ...]
//
// It goes round the given machines. With none, it names a machine that does not exist.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type handler struct{ closed bool }

func (*handler) Opened(node.Link)                 {}
func (*handler) Received(node.Link, wire.Message) {}
func (h *handler) Closed(node.Link, error)        { h.closed = true }

func main() {
	dir, address, rate := home.Dir(os.Args[1]), os.Args[2], must(strconv.ParseFloat(os.Args[3], 64))
	keys, genesis := must(dir.SignerKeys("")), must(dir.Genesis())
	id, _ := genesis.Summary.Authority.Find(keys.Signing.Public())
	var targets []trust.Target
	for _, text := range os.Args[4:] {
		parts := strings.Split(text, "/")
		t := trust.Target{Slot: uint32(must(strconv.Atoi(parts[1]))), Admitted: uint64(must(strconv.Atoi(parts[2])))}
		must(0, t.Identity.UnmarshalText([]byte(parts[0])))
		targets = append(targets, t)
	}
	if targets == nil {
		targets = []trust.Target{{Identity: trust.PublicKey{1}, Slot: 999, Admitted: 1 << 40}}
	}
	h := must(host.New(host.Config{Key: trust.NewKey([32]byte{7})}))
	var link node.Link
	events, began, sent := &handler{closed: true}, time.Now(), 0
	for tick := 1; ; tick++ {
		time.Sleep(2 * time.Millisecond)
		must(0, h.Do(func() {
			if events.closed {
				events = new(handler)
				link = h.Dial(address, trust.PublicKey{}, events)
			}
			for ; float64(sent) < rate*time.Since(began).Seconds() && link.Backlog() < 1<<20; sent++ {
				node.Send(link, wire.Deny(trust.NewDenial(genesis.Header.Hash(), id, keys.Signing, targets[sent%len(targets)], 1<<40-uint64(sent))))
			}
		}))
		if tick%5000 == 0 {
			fmt.Println("sent", sent)
		}
	}
}
