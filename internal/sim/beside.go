package sim

import (
	"iter"
	"time"
)

// A chore is work beside a node's loop. It runs as a coroutine, so that it can
// wait for virtual time, and the node can crash, in the middle of it.
type chore struct {
	process    *process
	work, done func()

	resume  func() (time.Duration, bool)
	stop    func()
	suspend func(time.Duration) bool
}

// abandoned is the panic that unwinds the work of a program that has ended.
type abandoned struct{}

func (p *process) Beside(work, done func()) {
	if p.chores = append(p.chores, &chore{process: p, work: work, done: done}); len(p.chores) == 1 {
		p.Post(p.chores[0].step)
	}
}

// step runs the work until it waits or returns.
func (c *chore) step() {
	p, w := c.process, c.process.world
	if c.resume == nil {
		c.resume, c.stop = iter.Pull(c.run)
	}
	w.working = c
	wait, unfinished := c.resume()
	w.working = nil
	if unfinished {
		w.After(wait, func() { p.call(c.step) })
		return
	}
	p.Post(c.done)
	if p.chores[0], p.chores = nil, p.chores[1:]; len(p.chores) > 0 {
		p.Post(p.chores[0].step)
	}
}

func (c *chore) run(suspend func(time.Duration) bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != (abandoned{}) {
			panic(cause)
		}
	}()
	c.suspend = suspend
	c.work()
}

func (c *chore) wait(d time.Duration) {
	if !c.process.alive() || !c.suspend(d) {
		panic(abandoned{})
	}
}

// abandonChores ends work that is waiting. Work that has itself caused the crash ends at its next wait.
func (p *process) abandonChores() {
	if len(p.chores) > 0 && p.chores[0].stop != nil && p.chores[0] != p.world.working {
		p.chores[0].stop()
	}
}

// Close frees work that is still waiting, which would keep the world in memory. Nothing may run afterwards.
func (w *World) Close() {
	for _, n := range w.byName {
		if n.process != nil {
			n.process.abandonChores()
		}
	}
}
