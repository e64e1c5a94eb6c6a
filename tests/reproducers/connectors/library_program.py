"""Compiles a program against the checkout's client library."""
from pathlib import Path

from gateway_cluster import CHECKOUT, EXECUTABLE, run_command


def compile_program(directory, source_text):
    source, program = Path(directory, "program.cc"), Path(directory, "program")
    source.write_text(source_text)
    library_directory = Path(EXECUTABLE).parent / "packaging"
    run_command(
        "c++",
        "-std=c++20",
        "-pthread",
        f"-I{CHECKOUT}/include",
        source,
        "-o",
        program,
        f"-L{library_directory}",
        "-lmendfs",
        f"-Wl,-rpath,{library_directory}",
        timeout=200,
    )
    return program
