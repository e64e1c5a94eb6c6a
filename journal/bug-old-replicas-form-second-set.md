# Two old replicas form a second set after `server recover` (open)

**Found by** a model-run review, and shown on real processes by an independent model-run test of the known bugs.

**Symptom.** The two replicas that were declared lost boot while the survivor is down. A client with the old configuration reads old data from them, and its writes are lost later.

**Why it stays.** To those two servers and that client, the run is identical to one in which the third server is merely down and no recovery has happened: nothing reaches them that the recovery has changed.
In that run they must serve, because a set survives the loss of any one server. No protocol can therefore refuse in one and serve in the other. Other sets could remember the highest epoch, which would narrow
the case but not close it, and does nothing for a cluster of one set. The operator must keep the old directories from starting.

**Test.** `test_old_replicas_form_no_second_set`, expected to fail.
