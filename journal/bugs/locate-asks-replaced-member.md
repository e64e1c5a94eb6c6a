# `locate` called a healthy member unreachable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a replacement by a spare, the entry's row named the old server, or the spare as `rebuilding` or `unreachable`.

**Cause.** The command asked the configured members, and labelled their replies with the membership that it had learned meanwhile.

**Fix.** It asks again if the replies reveal a later epoch.

**Test.** `test_locate_reports_the_current_members`. The finder's script passes. **Cost.** One more round trip for such a set.
