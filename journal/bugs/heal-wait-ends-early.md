# `heal wait` reported success beside a dead server

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It printed that all 6 servers vote, although one had died while another set was rebuilding, or although an added set had no voter.

**Cause.** It listed the sets once, from a file that lacked the added one, and never looked again at a set that had passed.

**Fix.** Invariant: at its end, every set of the current layout has three voters in the epoch in which it passed. It repeats the others, and reads the layout last.

**Tests.** Both scripts. **Cost.** One more ping of each server, and a wait for a server that reboots meanwhile.
