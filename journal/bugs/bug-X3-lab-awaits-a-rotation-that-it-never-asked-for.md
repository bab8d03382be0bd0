# X3, in part: the lab awaits a rotation that it never asked for

- **Found by:** random schedules. Seed 999297967 failed in three runs of four.
- **Showed as:** "rotate 125 was never saved: no answer", with no promise broken.
- **Cause:** the lab's, and not the product's. A machine crashed in mid-rotation and came back on a full disk, which refused the next order. It then switched keys, but could not store that head, so it still said that it was rotating. The lab took that for the next rotation, and waited for it.
- **Fix:** the lab waits only while the agent is rotating, and then repeats its order. No check or limit changed.
- **Wrong guesses:** a lost receipt, and an agent that forgets a wanted rotation when its disk mends. The agent rotated as soon as it was asked.
- **Test:** `meshlab random --seed 999297967`.
