// Package remote carries the conductor's orders to the lab's other processes.
//
// Those processes listen nowhere. Each dials the conductor, says who it is,
// and then answers a fixed set of typed orders until the connection ends.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/rpc"
	"time"
)

// Role is what a host contributes to a run.
type Role string

// The roles. RoleWorker is not a host's: it marks a process of machines that a host started.
const (
	RoleAll      Role = "all"
	RoleServers  Role = "servers"
	RoleReplica  Role = "replica"
	RoleSigners  Role = "signers"
	RoleMachines Role = "machines"
	RoleRelays   Role = "relays"
	RoleWorker   Role = "worker"
)

// Hello says who has dialled.
type Hello struct {
	Role    Role
	Address netip.Addr // at which the other hosts reach this one
	Cores   int
	Files   int // the most that one of its processes may have open, if known
	Worker  int // the number that the conductor gave a worker
	// Taken lists the ports that the host's other programs use, in ascending order.
	Taken []uint16
}

// None is the argument or result of an order that has none.
type None struct{}

// An Order names a method of the service given to Serve, with its types.
type Order[Args, Result any] string

// Call gives the order and waits for its result.
func (o Order[Args, Result]) Call(ctx context.Context, p *Peer, args Args) (Result, error) {
	var result, nothing Result
	defer p.timeOrder(ctx, string(o))()
	done := make(chan *rpc.Call, 1)
	go p.client.Go(string(o), args, &result, done) // it blocks once a peer that does not read has filled the socket
	select {
	case <-ctx.Done():
		return nothing, fmt.Errorf("%s: %w", p, context.Cause(ctx))
	case call := <-done:
		if call.Error != nil {
			return nothing, fmt.Errorf("%s: %w", p, call.Error)
		}
		return result, nil
	}
}

// Do gives an order whose result is of no interest.
func (o Order[Args, Result]) Do(ctx context.Context, p *Peer, args Args) error {
	_, err := o.Call(ctx, p, args)
	return err
}

// A Peer is the conductor's end of a connection.
type Peer struct {
	Hello
	client  *rpc.Client
	overdue chan error
}

func (p *Peer) String() string {
	if p.Role == RoleWorker {
		return fmt.Sprintf("worker %d on %s", p.Worker, p.Address)
	}
	return fmt.Sprintf("host %s", p.Address)
}

// Close ends the connection, which tells the process to end.
func (p *Peer) Close() { _ = p.client.Close() }

const (
	greet = Order[None, Hello]("Lab.Greet")
	wait  = Order[None, None]("Lab.Wait")
	// greetTimeout drops a caller that is not one of the lab's processes.
	greetTimeout = 30 * time.Second
)

// Accept sends each process that dials the listener to peers, until the listener closes.
func Accept(ctx context.Context, listener net.Listener, peers chan<- *Peer) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			p := &Peer{client: rpc.NewClient(conn), overdue: make(chan error, 1)}
			context.AfterFunc(ctx, p.Close)
			greeting, cancel := context.WithTimeout(ctx, greetTimeout)
			defer cancel()
			hello, err := greet.Call(greeting, p, None{})
			if err != nil {
				p.Close()
				return
			}
			p.Hello = hello
			select {
			case peers <- p:
			case <-ctx.Done():
			}
		}()
	}
}

// Wait returns once the process has failed or gone, with the reason.
func (p *Peer) Wait(ctx context.Context) error { return wait.Do(WithLimit(ctx, 0), p, None{}) }

// A Session is a process's end of its connection to the conductor.
type Session struct {
	Clock *Clock
	// Dir is the folder whose files the conductor may fetch.
	Dir    string
	hello  Hello
	ctx    context.Context
	cancel context.CancelCauseFunc
}

var errReleased = errors.New("the conductor has ended the run")

// NewSession prepares a process to serve.
func NewSession(ctx context.Context, hello Hello, dir string) *Session {
	s := &Session{Clock: NewClock(), Dir: dir, hello: hello}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// Context ends with the session.
func (s *Session) Context() context.Context { return s.ctx }

// Fail ends the whole run, for a reason that the conductor reports.
func (s *Session) Fail(err error) { s.cancel(err) }

// Serve dials the conductor, for as long as it takes, and answers its orders
// with the service's methods until it hangs up.
func (s *Session) Serve(conductor, name string, service any) error {
	server := rpc.NewServer()
	if err := errors.Join(server.RegisterName("Lab", &common{s}), server.RegisterName(name, service)); err != nil {
		return err
	}
	conn, err := dial(s.ctx, conductor)
	if err != nil {
		return err
	}
	defer conn.Close()
	hungUp := make(chan struct{})
	go server.ServeConn(&watchedConn{Conn: conn, ended: hungUp})
	select {
	case <-hungUp:
	case <-s.ctx.Done():
		select { // let the conductor hear the reason
		case <-hungUp:
		case <-time.After(time.Second):
		}
	}
	s.cancel(errReleased)
	if err := context.Cause(s.ctx); !errors.Is(err, errReleased) {
		return err
	}
	return nil
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("the conductor's address: %w", err)
	}
	dialer := net.Dialer{Timeout: 10 * time.Second}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			return conn, nil
		}
		if !Sleep(ctx, 250*time.Millisecond) {
			return nil, fmt.Errorf("reach the conductor: %w", err)
		}
	}
}

// watchedConn reports its end at once, while the rpc server waits for the calls under way.
type watchedConn struct {
	net.Conn
	ended chan struct{}
	done  bool
}

func (c *watchedConn) Read(p []byte) (int, error) {
	if c.done {
		return 0, io.EOF
	}
	n, err := c.Conn.Read(p)
	if err != nil {
		c.done = true
		close(c.ended)
	}
	return n, err
}

// common holds the orders that every process answers.
type common struct{ *Session }

func (c *common) Greet(_ None, hello *Hello) error {
	*hello = c.hello
	return nil
}

func (c *common) Wait(None, *None) error {
	<-c.ctx.Done()
	return context.Cause(c.ctx)
}
