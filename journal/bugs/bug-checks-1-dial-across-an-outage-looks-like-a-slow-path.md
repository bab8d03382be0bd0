# checks-1: a dial that waits out an outage is taken for a slow path

- **Found by:** random schedule 919166.
- **Showed as:** P6 broken. Ten seconds after the last fault, one exchange took 5.6 s and another 4.4 s, on paths of under 0.1 s.
- **Cause:** the caller had dialled its peer just as a depot was cut off for 4 s, and took half of the dial's time for the round trip.
  For the next 20 s its tunnel therefore waited 4.5 s before it called that peer silent, where it otherwise waits 1.5 s.
  The peer then dropped the session, by the lab's idle limit of 10 s. A restart would do the same. The new contact and a stall of the host, of 0.4 s, made up the rest. 0.9.0 has the same code.
- **Fix:** the dial counts for no more than twice the round trip of the greetings that follow it. On a slow or full line those are slow too.
- **Wrong guesses:** a starved host, a lost packet during the stall, and a race with the idle limit. With such stalls but no outage, the slowest of about 22,000 exchanges took 2.3 s.
- **Cost:** if a line is full during a dial, empty during the greetings and then full again, the caller may make one contact too many.
- **What remains:** a dial and greetings that both meet an outage still look like a slow path. The link's own measure can still be 0.6 s, which gives a wait of 2.3 s.
- **Test:** `TestADialThatWaitsOutAnOutageIsNotTakenForASlowPath`. With its worker frozen for 0.3 to 0.5 s as the last exchanges begin, the schedule broke P6 in 4 runs of 28 before the fix, and in none of 30 after it. Seven of those 30 had such a dial, and the slowest exchange took 2.9 s.
