# The library stored the owner -1

**Found by** an independent model-run test of the library.

**Symptom.** After `SetAttributes` with the id -1, which means "unchanged" to `chown`, root could neither change nor remove the file on a mount. The library also set the mode of a symbolic link.

**Cause.** The kernel filters both for a mount, and nothing did for the library. The kernel takes a stored -1 for an unmapped id.

**Fix.** `SetAttributes` leaves such an id unchanged, and refuses the mode of a link with EOPNOTSUPP. It also gives an affected file a valid owner again.

**Test.** The library scenario `special_attributes` failed without it. **Cost.** None.
