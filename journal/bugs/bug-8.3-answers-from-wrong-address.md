# 8.3 A server with two addresses answered from the wrong one

**Found by** independent testing of the connectors, by a model.

**How it showed.** A machine behind NAT could not talk to a server that advertised its card's second address, or that had gained a preferred uplink.

**Cause.** wireguard-go's bind loses the address at which a datagram arrived when it splits a train, so the kernel chose the source of each answer.

**Fix.** The tunnel's own bind ([3.4](bug-3.4-noise-ends-the-reader.md)) keeps that address with the peer's endpoint and sends from it. Until a peer has called,
it sends from the address in `--listen`, if that names one. If the kernel refuses a source, because the host has lost it, the kernel chooses.

**Cost.** A machine whose route changes while its old address stays goes on sending from that address. If that no longer works, the silence brings a new contact after 1.5 s.

**Tests.** `TestAnswersComeFromTheAddressThatWasCalled`. From outside: `calls/answers-from-wrong-address`.
