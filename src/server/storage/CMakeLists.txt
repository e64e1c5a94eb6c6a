add_module(storage mendfs_base)
