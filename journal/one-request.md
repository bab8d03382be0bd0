# A machine catches up with one request

## The problem

A machine that was 5,000 updates behind made about 300 requests: a manifest, and a patch for each page that differed. The design asked for one request (DL5), and for doors that keep a day of blocks.

## The options

The figures are from the feed's simulation: a roster of 40,000, and 5,000 rotations of different machines. Processor time is that of both ends, in three runs on a busy host.

| | Requests | Bytes | Processor, ms |
|---|---|---|---|
| A manifest and patches, as before | 315 | 388,000 | 35, 40, 30 |
| **The entries that have changed** | 1 | 307,000 | 32, 15, 10 |
| Replay of the blocks, at the asker alone, once | 5 at least | 2,400,000 | 155 |

The floor is about 280 kB for the entries, and 2 ms to hash the roster again. The first run of each includes making the source's answer, which later askers share.

**Doors keep no day of blocks.** A replay costs ten times as much as the entries, and at a morning's peak the whole fleet would pay that at once. It would also take 10 MB at each door, or 100 MB at ten times the rate.
Every node keeps 8 bytes for each change in their place. What is lost is the replay itself: a machine that is over 256 blocks behind still relies on a seal, and has its descent proved later.

These were not built:

- **Checksums of the whole roster in the request.** The source needs no memory, so a restart costs nothing. But a handheld would send 800 kB at 400,000 machines.
- **An invertible Bloom filter.** It is stateless too. It takes over twice the bytes, and fails if the source guesses the number of changes wrongly.

## Choices

- The entries come before the checkpoints in the answer to an ordinary pull. So there is no new request or timer, and 0.9.1 skips the frame.
- A source sends what it knows, even if it started after the asker's head. After a depot's power cut, its leaves are a few blocks behind the head at which their door starts. They then need the manifest and a few pages more.
- Only 32 KiB cross a depot's uplink in this way. Chunks are what tells the rest of the depot that a download is under way. A mobile machine has no such limit.

## A wrong guess

Finding the changed slots by comparing each new roster with the last seemed cheap. It took 4.8 of about 170 processor-seconds in a lab of 2,000 machines. The blocks' effects name those slots, so only a jump compares rosters now.
