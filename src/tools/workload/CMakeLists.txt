# The scheduling, content and statistics of every benchmark, through the library or through POSIX calls.
add_module(workload mendfs_base)
