# `repair` left published frames in the trash, and projects without one

**Found by** independent model-run tests of suspected losses and of the operator's tools.

**Symptom.** After `server recover`, 40 of 89 frames that had been published by `link` and `unlink` expired from the trash. In another run, `fsck` passed although every removal in a project failed, or missed its trash.

**Cause.** `repair` counted a link in the trash as a name. It treated the registry and the trash directories as ordinary ones, and nothing compared a project's settings with the registry.

**Fix.** Invariants: a file that has lost its last name gets one that does not expire, and every project's trash directory is in the registry. `repair` moves a surviving trash directory back, or creates an empty one, and `fsck` reports the project until then.

**Tests.** Both scripts. **Cost.** Four reads for each project.
