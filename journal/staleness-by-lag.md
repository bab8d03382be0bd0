# Staleness by lag

## The problem

A source that drips true, old blocks kept a machine fresh for ever ([stale-1](bugs/bug-stale-1-slow-relays-keep-a-handheld-behind.md)). The machine's wall clock cannot decide, since it may be wrong or be set by the attacker.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Compare each date with the wall clock | A wrong clock makes a machine stale for ever, and a slowed one hides the drip. |
| Ask the signers with a nonce | It proves freshness, but 40,000 machines would cost each signer a signature every few seconds. |
| Keep the least difference between date and uptime ever seen | One step of the servers' clocks, or a few days' drift, would leave the fleet stale. |
| Add up, from each head or beacon to the next, how much more uptime has passed than their dates say | Chosen. |

The sum never falls below zero. A date that goes back leaves it as it is, and 0.1% of the uptime is forgiven for drift. The first 10 s do not count, since a resting handheld gets beacons that old. So a machine is stale at most 40 s after its newest head was made.

A step back of the servers' clocks during a silence looks just like a lag. It is forgiven once it has not grown for five minutes, unless a wall clock that was right before confirms it. By then the machine has tried its other sources.

## Limits

- A machine with a wrong clock takes a steady delay by all its sources for such a step.
- A source that was as late at the machine's start, or at the end of its sleep, adds no lag. Only the wall clock shows it. The machine then asks others, but does not call itself stale.
- A block's date is one replica's word. A hijacked coordinator that also controls both of a handheld's relays could date blocks so that a drip seems timely. The wall clock's check still applies to that, unless the dates also match that clock.
- A drip at over 99.9% of the true speed gains up to 3.6 s an hour unmeasured, until the wall clock shows it.
