// Package drive uses the meshlock binary as its users do, and records what they
// would see: commands and their JSON, and lines sent through the SOCKS5 proxy.
// It judges nothing; package check does that.
//
// Run drives a whole network on this host, with faults drawn from a seed. Host
// drives one node, for networks on separate hosts.
package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

const (
	statusEvery = 300 * time.Millisecond
	// answerWithin is short, so that many commands end with an unknown outcome and are repeated.
	answerWithin = "5s"
)

// A client runs and watches one node.
type client struct {
	*localnet.Node
	role    string
	flags   []string
	out     *record.Writer
	last    atomic.Pointer[status]
	running atomic.Bool
	// box is set on this host only, and revoked is the machine that a signer's operator last went for.
	*box
	revoked atomic.Pointer[string]
	// revoking is held for reading by each revocation of a guest, so that a signer can be released with none under way.
	revoking sync.RWMutex
}

// status is the documented JSON of `meshlock status`, as far as it is used.
type status struct {
	asked record.Time

	Started          time.Time
	PID              int
	Ready, Stale     bool
	Denials          int `json:"notices"`
	Network, Problem string
	Height           uint64
	Stored           *uint64 `json:"stored_height"`
	Head             string
	LockOff          bool `json:"lock_off"`
	Alarms           []string
	Authority        struct {
		Rules         uint32
		ReturnsPerDay int `json:"returns_per_day"`
		ExpireAfter   int `json:"expire_after_seconds"`
		Disablements  []string
		Signers       []struct {
			Name, State string
			Budget      int
			Released    bool
			SigningKey  string `json:"signing_key"`
			SealingKey  string `json:"sealing_key"`
		}
	}
	Replica struct{ Leader bool }
	Agent   struct {
		Standing string
		Tags     []string
		Machine  machineJSON
	}
}

type machineJSON struct {
	Name, State, Reason string
	Tags                []string
	Admitted            uint64
	Generation          uint32
	NodeKey             string `json:"node_key"`
	MeshIP              string `json:"mesh_ip"`
	Revoked             struct{ Note struct{ Reason string } }
}

type receiptJSON struct {
	Update, Head string
	Height       uint64
}

func (r receiptJSON) event() record.Event {
	return record.Event{Update: r.Update, Head: r.Head, Height: r.Height}
}

func newClient(node *localnet.Node, role string, out *record.Writer, flags ...string) *client {
	c := &client{Node: node, role: role, flags: flags, out: out}
	c.last.Store(new(status))
	return c
}

func (c *client) add(e record.Event) {
	e.Node, e.Role = c.Name, c.role
	c.out.Add(e)
}

func (c *client) down(fault string) { c.add(record.Event{Kind: record.Down, Op: fault}) }
func (c *client) up()               { c.add(record.Event{Kind: record.Up}) }

// start runs the node, whose fault is then over.
func (c *client) start() error {
	defer c.up()
	return c.launch()
}

func (c *client) launch() error {
	err := c.Start(c.flags...)
	c.running.Store(err == nil)
	return err
}

// watch records the node's status until the context ends.
func (c *client) watch(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, statusEvery) {
		began := record.Now()
		s, err := localnet.Ask[status](ctx, c.Node, "status", "--timeout", answerWithin)
		if err != nil || s.Network == "" {
			continue
		}
		var keys []string
		var budgets []int
		for _, signer := range s.Authority.Signers {
			if budgets = append(budgets, signer.Budget); signer.State == "current" {
				keys = append(keys, signer.SigningKey, signer.SealingKey)
			}
		}
		c.add(record.Event{
			Kind: record.Status, Began: began, Started: record.Time(s.Started.UnixNano()),
			Stored: *cmp.Or(s.Stored, &s.Height),
			Height: s.Height, Head: s.Head, Trusted: record.Keys(keys), LockOff: s.LockOff, Alarms: s.Alarms,
			Ready: s.Ready, Stale: s.Stale, Denials: s.Denials, Budgets: budgets, MemoryMB: residentMB(s.PID),
			Labels:   record.Labels{Name: s.Agent.Machine.Name, Tags: s.Agent.Tags},
			Admitted: s.Agent.Machine.Admitted, MeshIP: s.Agent.Machine.MeshIP,
			Member: s.Agent.Standing == "member", Generation: s.Agent.Machine.Generation, NodeKey: s.Agent.Machine.NodeKey,
		})
		s.asked = began
		c.last.Store(&s)
	}
}

// residentMB is 0 for a process that has ended.
func residentMB(pid int) int {
	var size, resident int
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * os.Getpagesize() >> 20
}

// kill records a process that was not there to be killed.
func (c *client) kill() {
	if c.running.Swap(false) && c.Signal(syscall.Signal(0)) != nil {
		c.add(record.Event{Kind: record.Died})
	}
	c.Kill()
}

// await waits for a status, asked for from now on, that meets a condition.
func (c *client) await(ctx context.Context, within time.Duration, met func(*status) bool) bool {
	since := record.Now()
	return await(ctx, within, func() bool {
		s := c.last.Load()
		return s.asked >= since && met(s)
	})
}

// command records a command before it runs, and then what describe makes of its result, which a failure may have too.
func command[R any](ctx context.Context, c *client, op, subject string, describe func(R) record.Event, args ...string) error {
	call := record.Event{Op: op, Subject: subject}
	if i := slices.Index(args, "--reason"); i >= 0 {
		call.Why = args[i+1]
	}
	if !slices.Contains(args, "--timeout") {
		args = append(args, "--timeout", answerWithin)
	}
	return request(ctx, c, call, describe, func() (R, error) { return localnet.Ask[R](ctx, c.Node, append(args, "--yes")...) })
}

// request is command for any way of asking.
func request[R any](ctx context.Context, c *client, call record.Event, describe func(R) record.Event, ask func() (R, error)) error {
	began := record.Now()
	call.Kind = record.Call
	c.add(call)
	result, err := ask()
	answer := describe(result)
	if failure, exited := errors.AsType[*localnet.Failure](err); exited {
		answer.Exit, answer.Problem = failure.Code, failure.Stderr
	} else if err != nil {
		answer.Exit, answer.Problem = record.Garbled, err.Error()
	}
	if err != nil && ctx.Err() != nil {
		answer.Exit = record.Abandoned
	}
	answer.Kind, answer.Began, answer.Op, answer.Subject, answer.Key = record.Answer, began, call.Op, call.Subject, call.Key
	c.add(answer)
	return err
}

func noResult(struct{}) record.Event { return record.Event{} }

// askOwnHead asks what the node holds now, with no wait in which it could catch up.
func askOwnHead[R any](ctx context.Context, c *client, args ...string) (R, error) {
	return localnet.Ask[R](ctx, c.Node, append(args, "--local")...)
}

// export records the node's whole log.
func (c *client) export(ctx context.Context, kind record.Kind, path string) error {
	began := record.Now()
	log, err := c.auditedLog(ctx, path)
	if err == nil {
		c.add(record.Event{Kind: kind, Began: began, Log: log})
	}
	return err
}

// auditedLog returns the node's whole log, once `meshlock audit` has passed it.
func (c *client) auditedLog(ctx context.Context, path string) ([]record.Block, error) {
	defer os.Remove(path)
	result, err := askOwnHead[struct{ Network string }](ctx, c, "export", path)
	if err == nil {
		_, err = c.Run(ctx, "", "audit", path, "--network", result.Network)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return record.ParseLog(file)
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func await(ctx context.Context, within time.Duration, met func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for ; !met(); pause(ctx, 20*time.Millisecond) {
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

// upTo draws a duration.
func upTo(r *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(most)))
}

// fork derives a source for another goroutine.
func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), r.Uint64())) }
