"""Run by Blender: saves a small animation of a rotating mesh to the path that follows `--`."""

import math
import sys

import bpy

output_path, frame_count = sys.argv[sys.argv.index("--") + 1:]
scene = bpy.context.scene
scene.frame_end = int(frame_count)

bpy.data.objects.remove(bpy.data.objects["Cube"])
bpy.ops.mesh.primitive_monkey_add(size=3)
mesh = bpy.context.object
mesh.driver_add("rotation_euler", 2).driver.expression = f"frame * {math.tau / scene.frame_end}"

scene.render.engine = "CYCLES"
scene.cycles.samples = 16
scene.cycles.use_denoising = False  # Debian builds Blender without a denoiser.
scene.render.resolution_x, scene.render.resolution_y = 480, 270
scene.render.image_settings.file_format = "OPEN_EXR"
bpy.ops.wm.save_as_mainfile(filepath=output_path)
