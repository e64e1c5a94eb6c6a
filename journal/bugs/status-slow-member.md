# `status` called a live server behind a saturated link unreachable

- **Found by:** that simulated test, once other fixes had changed its schedule.
- **Symptom:** The server was reported as not answering after 1 s, or after 5 s although it had answered a ping.
- **Cause:** One prompt answer of any member ended the wait for the others, and a server that had answered slowly got no more time than a silent one.
- **Fix:** The set counts as prompt only if no member is slow, and a server that has answered slowly gets the 20 s of a call.
- **Test:** `NewStatusCommandReachesServersBehindSaturatedLinks`, unchanged. It failed without this fix.
- **Cost:** On saturated links, `status` can take 20 s.
