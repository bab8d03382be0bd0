# 9.10 On a long line a download crawled

**Found by** independent testing of downloads on slow lines, by a model. It was never released.

**How it showed.** With a round trip of 2.5 s on a wide line, no machine had 2,000 admissions after 60 s.

**Cause.** A part grew only if it took under 0.5 s beyond the path, and no path counted as longer than 0.65 s. Above 1.15 s each part so stayed at 16 slices: 5 kB a round trip.

**Fix.** The path is the least time from asking for a part to its first slices. A part may take six times what that has over 0.65 s, which leaves TCP room to speed up.
Cost: on such a path a download that is taken back wastes more.

**Tests.** `TestALongRoundTripAloneStopsNoDownload`, from 0.8 to 3 s. From outside: `long-line-crawls`, which now takes 24 s.

**What failed.** Taking the path from the link's handshake, which is wrong once the route has changed.
