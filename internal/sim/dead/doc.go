// Package dead tests how signers tell running machines from dead ones, and expire those, with production servers and agents in a simulated world.
package dead
