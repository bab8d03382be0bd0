# 8.9 Large UDP was lost out of all proportion

**Found by** independent testing of hosts and of the connectors, by models.

**How it showed.** With 2% loss, half of all 1,350-byte datagrams were lost, with silences of 18 s. Only 8 full packets were held for a first contact.

**Cause.** The tunnel splits packets over 1,200 bytes. The receiving kernel kept each piece whose fellow was lost for 30 s, and took no more once it had 4 MiB. Packets
were split before they were counted as held.

**Fix.** The tunnel joins fragments itself (`tunnel/join.go`), with room for 16 incomplete packets from each peer, of which the oldest gives way. 96% now arrive, which is what two pieces
at 2% allow. Packets are held whole, and split when they are sent. Nothing changes on the wire. The cost is two copies of each split packet.

**Tests.** `TestAPacketArrivesWholeIfAllItsPiecesDoWhateverWasLostBefore` and `TestSixteenPacketsAreHeldHoweverManyPiecesTheyMake`.
From outside: `calls/large-udp-with-loss` and `calls/held-packets-count-halves`.
