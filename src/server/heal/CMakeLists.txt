add_module(heal mendfs_client mendfs_replica)
