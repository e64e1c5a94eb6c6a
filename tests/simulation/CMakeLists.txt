add_module(simulation mendfs_support)
