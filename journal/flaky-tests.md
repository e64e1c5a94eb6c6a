# Tests on real processes that fail rarely

A whole run has about 1,350 tests on real processes, and one failure fails it. So the suites were repeated on a saturated machine, and each failure was traced.

## `test_mount_without_leases_is_current_after_a_pause`

The resumed mount showed a directory's old mtime, although a third mount had already shown the new one. The test took that third mount's answer as proof that the time was published.
It is not: for the first 50 ms of a set's use, a `stat` reads the shards, and so sees a change before the inode has it. The resumed mount came just after that interval, and within the documented lag of 2 s.

96 unchanged runs passed, because a command between the change and the `stat` took over 40 ms. Without that command, 8 of 24 runs failed, and each showed the new time within 0.5 s of the change.
The test now waits for the documented lag first. The paused mount's clock does not advance meanwhile, so anything that it had cached would still look valid.

## `test_attribute_changes_do_not_fill_a_disk_that_is_full_of_metadata`

This was a [bug of the store](bugs/log-outgrows-free-blocks.md), which showed in 1 of 33 runs. The test is unchanged.

## Repetitions

The tests that are not marked `busy` ran six times, at load averages of 70 to 280. Two runs failed `test_main_job_and_library`, in a checkout whose public header had changed since its library was built.
The example crashed, presumably for that reason; it passed in the three later runs, which built both. No other test failed.
