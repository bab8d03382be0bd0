package node

import "time"

// Jitter returns a random time from least up to, but not including, most.
func Jitter(env Env, least, most time.Duration) time.Duration {
	return least + time.Duration(env.Rand().Int64N(int64(most-least)))
}

// Every calls f again and again, each time after a Jitter between least and
// most, so that nodes started together fall out of step.
func Every(env Env, least, most time.Duration, f func()) {
	var tick func()
	tick = func() {
		env.After(Jitter(env, least, most), tick)
		f()
	}
	env.After(Jitter(env, least, most), tick)
}
