package agent

import (
	"encoding/binary"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

const (
	week = 7 * 24 * time.Hour
	// scheduleInterval is how often the weekly schedule is looked at.
	scheduleInterval = 10 * time.Minute
	// firstLook is how soon it is after a start, by when a beacon has usually come.
	firstLook = 15 * time.Second
	// startersPerSecond is about the most that rotate if a whole fleet starts with keys that are due.
	startersPerSecond = 100
	// scheduleRest is the least time between a rotation and a scheduled one,
	// whatever the machine's wall clock does.
	scheduleRest = 24 * time.Hour
	// dateLeeway is how wrong a block's date may be and still date a key.
	dateLeeway = time.Hour
)

// rotationTime is when the key was made, by two clocks that can each be wrong.
type rotationTime struct {
	week    uint64 // of the wall clock, counted from this machine's own hour
	logTime uint64 // of the head, unless the signers contradict that
}

func (r *rotation) now() rotationTime {
	a := r.agent
	identity, seconds := a.identity.Public(), uint64(week/time.Second)
	phase := binary.BigEndian.Uint64(identity[:]) % seconds
	date := time.UnixMilli(int64(a.head.Header.Time))
	if agreed := r.agreedTime(); !a.feed.Attested().IsZero() && date.Sub(agreed).Abs() > dateLeeway {
		date = agreed
	}
	return rotationTime{1 + (uint64(max(0, a.env.Now().Unix()))+phase)/seconds, uint64(date.UnixMilli())}
}

// agreedTime is the latest that a quorum attests, or that both the head's date and
// the wall clock have reached. So no one clock can age a key.
func (r *rotation) agreedTime() time.Time {
	a := r.agent
	return time.UnixMilli(max(a.feed.Attested().UnixMilli(), min(int64(a.head.Header.Time), a.env.Now().UnixMilli())))
}

func (r *rotation) startTimers() {
	node.Every(r.agent.env, scheduleInterval/2, scheduleInterval*3/2, r.startIfDue)
	r.agent.env.After(firstLook, r.lookFirst)
}

// lookFirst is for a machine that does not run for long.
func (r *rotation) lookFirst() {
	switch a := r.agent; {
	case a.ready() != nil:
		a.env.After(firstLook, r.lookFirst)
	case r.due():
		spread := time.Second * time.Duration(a.head.Summary.Machines) / startersPerSecond
		a.env.After(node.Jitter(a.env, 0, spread+1), r.startIfDue)
	}
}

func (r *rotation) startIfDue() {
	switch a := r.agent; {
	case a.ready() != nil || a.joining != nil || a.keys.submitted() != nil:
	case a.keys.rotated.week == 0:
		a.keys.rotated = r.now() // provisioned with a key of unknown age
		a.keys.file.Save()
	case r.due():
		r.wanted = true
		a.settle()
	}
}

// due holds once the wall clock enters another week, forward or back.
// The network's clock and the uptime each cover for a wall clock that stands still.
func (r *rotation) due() bool {
	last := r.agent.keys.rotated.week
	rested := r.made == trust.NodeKey{} || r.keyOlderThan(scheduleRest)
	return last != 0 && rested && (r.now().week != last || r.keyOlderThan(week+scheduleRest))
}

func (r *rotation) late() bool { return r.keyOlderThan(week + 2*scheduleRest) }

// keyOlderThan asks the uptime, and the network's clock, which also runs while the machine is off or asleep.
func (r *rotation) keyOlderThan(age time.Duration) bool {
	a := r.agent
	made := a.keys.rotated.logTime
	return a.env.Uptime()-r.lastMade > age || made != 0 && r.agreedTime().Sub(time.UnixMilli(int64(made))) > age
}
