add_module(cluster mendfs_base)
