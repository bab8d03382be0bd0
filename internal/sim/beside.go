package sim

import (
	"iter"
	"time"
)

// A chore is work beside a node's loop. It runs as a coroutine, so that it can
// wait for virtual time, and the node can crash, in the middle of it.
type chore struct {
	process    *process
	lane       *[]*chore
	work, done func()

	resume  func() (time.Duration, bool)
	stop    func()
	suspend func(time.Duration) bool
}

// abandoned is the panic that unwinds the work of a program that has ended.
type abandoned struct{}

func (p *process) Beside(work, done func())   { p.addChore(&p.chores, work, done) }
func (p *process) Urgently(work, done func()) { p.addChore(&p.urgent, work, done) }
func (p *process) Apart(work, done func())    { p.addChore(&p.apart, work, done) }

func (p *process) addChore(lane *[]*chore, work, done func()) {
	if *lane = append(*lane, &chore{process: p, lane: lane, work: work, done: done}); len(*lane) == 1 {
		p.Post((*lane)[0].step)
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
	if (*c.lane)[0], *c.lane = nil, (*c.lane)[1:]; len(*c.lane) > 0 {
		p.Post((*c.lane)[0].step)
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
	for _, lane := range [][]*chore{p.chores, p.urgent, p.apart} {
		if len(lane) > 0 && lane[0].stop != nil && lane[0] != p.world.working {
			lane[0].stop()
		}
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
