package main

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/curve25519"

	"meshlock/internal/core/trust"
)

// roofline times the arithmetic that a callee must do.
func roofline() {
	var a, b, c [32]byte
	rand.Read(a[:])
	x25519.ScalarBaseMult(&b, &a)
	key, verifier := trust.NewKey(a), new(trust.Verifier)
	var statement trust.Statement
	keys, signatures := make([]trust.PublicKey, 3000), make([]trust.Signature, 3000)
	for i := range keys {
		k := trust.GenerateKey(rand.Reader)
		keys[i], signatures[i] = k.Public(), k.Sign(statement)
	}
	for name, work := range map[string]func(int){
		"x25519 base, voi":                 func(int) { x25519.ScalarBaseMult(&c, &a) },
		"x25519 shared, voi":               func(int) { _, _ = x25519.X25519(a[:], b[:]) },
		"x25519 shared, as wireguard-go":   func(int) { _, _ = curve25519.X25519(a[:], b[:]) },
		"x25519 base, as wireguard-go":     func(int) { curve25519.ScalarBaseMult(&c, &a) },
		"ed25519 sign":                     func(int) { key.Sign(statement) },
		"ed25519 verify, with a fresh key": func(i int) { verifier.Verify(keys[i], statement, signatures[i]) },
	} {
		start := time.Now()
		for i := range keys {
			work(i)
		}
		fmt.Println(name, time.Since(start)/3000)
	}
}
