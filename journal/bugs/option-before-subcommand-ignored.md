# `mendfs server --config FILE SUBCOMMAND` acted on another cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With `$MENDFS_CONFIG` set, `check-stop` approved a stop in a set with a dead member, and `replace` replaced a server of the other cluster.

**Cause.** The options before the subcommand belong to the command that runs a server, and were dropped.

**Fix.** They are a usage error.

**Test.** `test_option_before_a_subcommand_is_refused`. **Cost.** None.
