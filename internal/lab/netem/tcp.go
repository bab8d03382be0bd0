package netem

import "time"

// What the TCP of Linux does when packets are lost. Loopback loses none, so this package does it in its place.
const (
	// firstResend is the wait before data is sent again. It doubles, up to lastResend, until giveUp.
	firstResend, lastResend = 200 * time.Millisecond, 2 * time.Minute
	giveUp                  = 15 * time.Minute
	// resendDial is the wait between the first packets of a dial.
	resendDial = time.Second
	// A stream that carries nothing is probed as package sockets asks.
	keepAliveIdle, keepAliveInterval, keepAliveProbes = time.Minute, 10 * time.Second, 6
)

// sleep reports false if stop came first.
func sleep(d time.Duration, stop <-chan struct{}) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-stop:
		return false
	}
}
