# Servers aborted renames that were waiting in a queue

- **Found by** `SimulatedContentionTest.RenamesOntoOneNameInAStickyDirectory/VerySlow`, after an unrelated change of its schedule.
- **Symptom.** A rename took 43 s where a pass of the queue takes 6 s. It was fenced seven times, and went to the back each time.
- **Cause.** A server fences an intent that is 3 s old. That fence should queue behind the waiting commit, but it joined a round that the server had queued earlier for another intent.
- **Fix.** If its session has recently used the commit key, the server first waits for a round without a change. It then reads the intent again, and only then queues the fence.
- **Test.** `SimulatedSlowQueueTest.FencesOfServersDoNotOvertakeRenames`. Over 24 seeds the longest call was 17 to 43 s before, and is 6.4 to 12 s now. It was not run on real processes.
- **Cost.** A dead client's intent on such a key stays for one more pass of the queue.
