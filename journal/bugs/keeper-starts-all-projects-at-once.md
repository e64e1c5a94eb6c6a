# A new keeper took 1,700 MiB for 10,000 projects

**Found by** an independent model-run test of projects.

**Symptom.** After the keeper's server was killed, its successor grew from 116 to 1,700 MiB.

**Cause.** It started a purge of every project at once, each with a scan of all shards. Every second it read every root, and compared the lists of projects in quadratic time.

**Fix.** 16 purges and 64 reads run at a time. A pass reads the roots whose usage has changed, and 512 of the others in turn. An empty trash that is off is read once an hour.

**Test.** `projects/server_memory_spikes_with_many_projects.py`. **Cost.** With N projects, a lowered retention takes up to N/512 s to apply.
