// Command meshlock runs and operates a key authority for a WireGuard mesh.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"meshlock/internal/operator/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills at once
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
