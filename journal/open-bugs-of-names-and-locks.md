# Open bugs of names and locks

Independent model-run tests found these. None has a fix; each has an expected-failure test. The kernel's behaviour is as the tests show it on Linux 7.3.

| bug | why it is open | test |
|---|---|---|
| `flock` on a directory succeeds on two mounts. | FUSE's directory operations have no `flock` or `lock` method, so no request arrives. | `test_flock_on_a_directory_excludes_another_mount` |
| A legal rename gives `EINVAL` or `ENOTEMPTY` after another mount has moved the working directory. | The kernel checks for a cycle in its cached names, before any request. Only a lookup of the new name could move the cached one, and that move fails with `ESTALE` beside any rename, which is why it gets an alias. | `test_rename_uses_the_current_ancestors_of_a_working_directory` |
| After another mount's `chown`, the new owner gets `EPERM`, or loses the set-gid bit. | `setattr_prepare` uses the cached owner without a refresh, and a denial sends no request. A fix needs a lease for each idle descriptor, or a mount without `default_permissions` that checks every call itself. Neither was tried. | `test_new_owner_can_change_the_mode_through_an_idle_descriptor` |
| Beside `stat` loops, a search is checked against a directory's previous mode. | The kernel discards a reply that another has overtaken, and a cached name below the directory sends no lookup that the mount could check. Not tried. | `test_search_beside_stat_calls_is_checked_against_the_latest_mode` |
| A bind-mounted file gives `ESTALE` 10 s after its replacement. | A bind mount sends no request, so the mount would have to report every inode that the kernel caches as open. No replaced frame that any node has looked up would then be deleted. | `test_bind_mounted_file_stays_readable_after_its_replacement` |
| Without thread ids, a foreign rename gives a file a second kernel inode. | Such a mount cannot tell a rename's second lookup from any other, and a shared node would let two renames succeed. | `test_running_binary_is_protected_after_a_foreign_rename_without_thread_ids` |
| A rename ends in `EIO` if 128 other clients replace its destination while its replies are lost. | The source does not decide it: once its link is gone, a commit looks the same as an abort followed by another client's rename. | `KnownIssueRenameLearnsItsOutcomeAfterManyClientsHaveReplacedItsDestination` |
| An undecided directory move whose destination has no quorum blocks all directory moves. | The next move would have to check its ancestors for both outcomes, and the move lock would have to hold several intents. Not tried. | `KnownIssueDirectoryMoveOnAHealthySetSucceedsBesideAnUndecidedMove` |
