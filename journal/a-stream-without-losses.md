# A stream without losses

One TCP stream on a clean path retransmitted about 50,000 segments in 8 s. Tailscale's retransmitted none, and was 9% faster.

**The first guess, socket buffers, was wrong.** A peer may have 960 packets inside WireGuard, about 1.1 MB, and the tunnel dropped the rest. BBR's window is larger than that.
A profile showed a separate limit on speed. The receiver's one goroutine for a peer was busy for 7.2 s of the 8, and spent 3.1 s in wireguard-go's joining of segments, which verifies and copies every byte.

| Build | Mbit/s | Retransmissions | CPU s/GB, both ends |
|---|---|---|---|
| Before | 3,806 (3,577 to 4,238) | 25,370 to 40,173 | 9.7 |
| Segments joined by their headers, and written with `writev` | 4,575 (3,032 to 5,043) | 32,498 to 94,652 | 8.5 |
| And the device pauses while a stream's share is nearly full | 4,711 (4,088 to 5,730) | 0 | 8.4 |

These are medians and ranges of five alternating runs of `e2e/outside/calls/time-a-stream`, on 8 cores of a host at a load of 19 to 37. The last build beat the first in four of the five rounds.
Three rounds at a load of 160 showed no gain in speed (medians 2,368, 2,296 and 2,091), and again no retransmission with the pause. The pause was not measured without the joining.

## What it costs

- The checksums of joined segments are not verified. WireGuard has authenticated those bytes, so only damage on the sending host goes unnoticed.
- During a pause other peers' packets wait too, usually for one batch's encryption and at most 20 ms at a time. Only TCP causes one, since its window bounds the queue in the kernel.
  A full uplink never does, and there a stream still loses packets, as it does at any bottleneck.

A larger share was not tried. Each packet in WireGuard holds a buffer of 64 KiB, so a 4 MB window would take over 200 MiB.
