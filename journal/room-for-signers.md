# A full replica keeps room for signers

In `cold-storm.json` with relaying off, a replica reached its cap of 18,000 links and receipts took up to 29 s. The likely cause, not
confirmed, is that signers could not get back in: a link was refused before TLS, when its key is not yet known.

A full replica now lets up to 512 more links finish their handshake, and keeps those of signers and replicas. Remembering signers'
addresses would have been cheaper, but a restarted replica knows none, and that is when the crowd comes. The cost is a handshake for
each stranger that is then turned away.

`TestAFullHostStillTakesItsFavourites` covers the rule. The full-size run was not repeated, so the gain is not measured.
