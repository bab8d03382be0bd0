package badinput

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/e2e/harness"
)

// flooderVariable makes the test binary a flooder.
const flooderVariable = "MESHLOCK_TEST_FLOODER"

// A flooder floods links from a process of its own. In the test's, on a small host, each step
// of a call to a node would wait seconds behind a thousand busy goroutines, and the node would hang up.
type flooder struct {
	// It opens one link from each of From to each of To.
	From    []netip.Addr
	To      []string
	Read    bool
	Payload []byte
}

// start returns once the flood is under way. That lasts until the test ends.
func (f flooder) start(t *testing.T) {
	cmd := exec.Command(harness.Must(os.Executable())(t))
	cmd.Env, cmd.Stderr = append(os.Environ(), flooderVariable+"=1"), os.Stderr
	orders, begun := harness.Must(cmd.StdinPipe())(t), harness.Must(cmd.StdoutPipe())(t)
	must(t, cmd.Start())
	t.Cleanup(func() { must(t, errors.Join(orders.Close(), cmd.Wait())) })
	must(t, json.NewEncoder(orders).Encode(f))
	harness.Must(begun.Read(make([]byte, 1)))(t)
}

// runFlooder floods until its input ends.
func runFlooder() error {
	var f flooder
	if err := json.NewDecoder(os.Stdin).Decode(&f); err != nil {
		return err
	}
	stop := flood(context.Background(), len(f.From)*len(f.To), func(ctx context.Context, i int) (net.Conn, error) {
		return (&target{stranger: f.From[i/len(f.To)]}).link(ctx, f.To[i%len(f.To)])
	}, f.Read, f.Payload)
	_, wrote := os.Stdout.WriteString("\n")
	_, read := io.Copy(io.Discard, os.Stdin)
	return errors.Join(wrote, read, stop())
}

// flood keeps writing on many connections, and opens again those that are closed.
// It returns once each has been written to, with the function that ends it.
func flood(ctx context.Context, links int, open func(context.Context, int) (net.Conn, error), read bool, payload []byte) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var writes atomic.Int64
	for i := range links {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				conn, err := open(ctx, i)
				if err != nil {
					continue
				}
				release := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
				if read {
					running.Go(func() { _, _ = io.Copy(io.Discard, conn) })
				}
				for ; err == nil; writes.Add(1) {
					_, err = conn.Write(payload)
				}
				release()
				_ = conn.SetDeadline(time.Now()) // or TLS would wait to say goodbye
				if secured, ok := conn.(interface{ NetConn() net.Conn }); ok {
					secured.NetConn().Close()
				} else {
					conn.Close()
				}
			}
		})
	}
	for deadline := time.Now().Add(5 * time.Second); writes.Load() < int64(links) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	return func() error {
		cancel()
		running.Wait()
		if writes.Load() == 0 {
			return errors.New("the flood never began")
		}
		return nil
	}
}
