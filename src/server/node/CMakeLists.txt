add_module(server mendfs_heal)
