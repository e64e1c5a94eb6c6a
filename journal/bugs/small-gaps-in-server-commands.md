# Four small bugs of the store and the server commands

**Found by** independent model-run tests of the operator's tools and of the block parity. Each test runs real processes, and failed before its fix.

| symptom | cause | fix | test |
|---|---|---|---|
| A dry run of `server recover` or `recover-keys` failed on an unreadable block of the log. | The read-only volume applied a restored block only after a successful read of the disk. | A read that lies within a restored block does not touch the disk. | `test_dry_runs_restore_an_unreadable_log_block` |
| `format server` accepted two members on one host if only one had a `failure_domain`. | It compared the configured domains, without their defaults. | It compares the effective ones. Loading the file does not, so an existing cluster still starts. | `test_format_server_refuses_a_domain_that_is_inherited_from_the_host` |
| `table-parity-N` files stayed after a run of 0.2.0, and `OPTIONS-N.dbtmp` after a kill during a start. | Nothing deleted them. | Opening the index for writing does. | `test_start_deletes_the_leftover_files_of_the_index` |
| `heal wait` and `server check-stop` with `--timeout 0` called a healthy cluster unrepaired. | The timeout also covers the requests of the check. | The value is refused. | `test_timeout_of_zero_is_refused` |

**Cost.** One `stat` for each table file at a start.
