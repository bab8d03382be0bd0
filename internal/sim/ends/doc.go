// Package ends tests machines that end by themselves, on the production servers and agents in a simulated world.
package ends
