# 3.4 A burst of noise made a machine deaf for good

**Found by** independent testing of the connectors, by a model.

**How it showed.** After 50 trains of 128 tiny datagrams, from any local user or virtual link, WireGuard's socket was never read again. `status` said `ready`.

**Cause.** wireguard-go's bind returns an error for a train that does not fit one batch, and its reader ends after eleven errors in a row. The reader
of the TUN device also ended, silently, at any error but one.

**Fix.** The tunnel has a bind of its own, `socket.go`, which keeps the rest of a train for the next call. The rule that only closing ends a reader is
enforced once, in `watchedBind`, for both kinds of socket, and holds for the TUN device's reader too. The same bind mends 3.5 and 8.3, and the
sockets are no longer found by reflection. Writes to a TUN device are cut to 64 packets, since Linux 6.2 to 6.8 refuse a longer train of UDP whole.

**Cost.** None that shows. `go test ./internal/edge/tunnel -run - -bench 'Throughput/.*/meshlock' -count 3`, on 20 busy cores, in MB/s:
TUN 573 to 807 before and 673 to 730 after; userspace 111 to 178 before and 231 to 240 after.

**What failed.** The first version let package `net` choose the socket's family. It decides that once, from the addresses that the host has at that moment,
so a process that began without `::1` had no IPv6. The test of narrow paths caught it.

**Tests.** `TestNoTrainOfNoiseEndsTheReader`, `TestNoErrorButClosingEndsTheDevicesReader`, `TestDatagramsOfEverySizeKeepTheirBoundsInTrains`.
From outside: `calls/burst-deafens-wireguard`.
