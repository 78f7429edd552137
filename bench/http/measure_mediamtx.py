#!/usr/bin/env python3
"""Measures MediaMTX's fan-out per core over RTSP/TCP on loopback, with the video of `overload_bench crowd`."""

import argparse
import contextlib
import json
import os
import re
import socket
import subprocess
import tempfile
import time
from pathlib import Path

CAMERA_COUNT = 20
# Readers poll, so that MediaMTX does not pay for waking them.
READ_INTERVAL_S = 0.05


def start_process(stack: contextlib.ExitStack, command: list[str], directory: str) -> int:
    process = stack.enter_context(subprocess.Popen(command, cwd=directory))
    stack.callback(process.kill)
    return process.pid


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def send_request(connection: socket.socket, request: str, sequence: int, header: str) -> str:
    connection.sendall(f"{request} RTSP/1.0\r\nCSeq: {sequence}\r\n{header}\r\n\r\n".encode())
    response = connection.recv(4096).decode("latin-1")
    if not response.startswith("RTSP/1.0 200"):
        raise RuntimeError(f"{request} failed: {response}")
    return response


def open_reader(port: int, camera: int) -> socket.socket:
    url = f"rtsp://127.0.0.1:{port}/camera{camera}"
    connection = socket.create_connection(("127.0.0.1", port), timeout=10)
    send_request(connection, f"DESCRIBE {url}", 1, "Accept: application/sdp")
    response = send_request(connection, f"SETUP {url}/trackID=0", 2, "Transport: RTP/AVP/TCP;unicast;interleaved=0-1")
    send_request(connection, f"PLAY {url}", 3, re.findall(r"Session: [^;\r]+", response)[0])
    connection.setblocking(False)
    return connection


def drain_readers(readers: list[socket.socket], duration_s: float) -> int:
    """Returns the number of bytes received, which the kernel discards."""
    buffer = bytearray(1 << 22)
    received_bytes = 0
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        time.sleep(READ_INTERVAL_S)
        for reader in readers:
            with contextlib.suppress(BlockingIOError):
                received_bytes += reader.recv_into(buffer, 0, socket.MSG_TRUNC)
    return received_bytes


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mediamtx", type=Path, help="the program's path")
    parser.add_argument("--streams", type=int, default=960, help="each takes a file descriptor")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        port = find_free_port()
        config = {"logLevel": "error", "rtspAddress": f"127.0.0.1:{port}", "rtspTransports": ["tcp"], "rtmp": False,
                  "hls": False, "webrtc": False, "srt": False, "paths": {"all_others": {}}}
        Path(directory, "mediamtx.yml").write_text(json.dumps(config))
        server_id = start_process(stack, [str(arguments.mediamtx.resolve()), "mediamtx.yml"], directory)
        ffmpeg = "ffmpeg -nostdin -v error"
        subprocess.run(f"{ffmpeg} -f lavfi -i testsrc2=s=1280x720:r=30:d=10 -c:v libx264 -preset veryfast -bf 0 -g 60 "
                       "-b:v 1500k video.mp4".split(), cwd=directory, check=True)
        for camera in range(CAMERA_COUNT):
            start_process(stack, f"{ffmpeg} -re -stream_loop -1 -i video.mp4 -c copy -f rtsp -rtsp_transport tcp "
                          f"rtsp://127.0.0.1:{port}/camera{camera}".split(), directory)
        time.sleep(3)
        readers = [stack.enter_context(open_reader(port, index % CAMERA_COUNT)) for index in range(arguments.streams)]
        drain_readers(readers, 2)
        start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(server_id)
        received_mb = drain_readers(readers, 6) / 1e6
        elapsed_s, cpu_s = time.monotonic() - start_time, read_cpu_seconds(server_id) - start_cpu_s
        print(f"{len(readers)} streams: {received_mb / elapsed_s:.0f} MB/s on {cpu_s / elapsed_s:.2f} cores, "
              f"{received_mb / cpu_s:.0f} MB/s per core")


if __name__ == "__main__":
    main()
