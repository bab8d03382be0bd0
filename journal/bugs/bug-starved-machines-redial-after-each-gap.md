# Starved machines dialled all their links again after each long gap

**Found by** the lab, on a host at half speed, on real processes.

**How it showed.** 1,100 machines made 80 TLS handshakes a second, and the host stayed starved for 60 s after the load.

**Cause.** A gap of 5.5 s passed for a sleep, after which a machine closed every link.

**Fix.** It asks for echoes, as after a short gap, but needs as many answers as after a start. It replaces only the links that stay silent. A real wake with dead links takes about 0.3 s longer.

It still drops its peers and calls them again, also when only the wall clock has stepped forward. A virtual machine that was paused can show nothing but that step, and its live peers may have been revoked.

**Test.** `TestAMachineKeepsTheLinksThatOutlastALongGap`.
