add_module(protocol mendfs_cluster)
