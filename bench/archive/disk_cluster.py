"""Starts real gateway and archive processes in a private network namespace, and reads their counters."""
import argparse
import contextlib
import http.client
import json
import mmap
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

DISK_COUNT = 12
ZERO_KEY = "0" * 64
# In the order of Field in disk_model.h.
FIELDS = """is_delay_enabled has_write_cache parity_disk_count is_index_cached cache_generation
segment_read_bytes chunk_read_bytes index_read_bytes segment_write_bytes chunk_write_bytes index_write_bytes
segment_sync_count chunk_sync_count index_sync_count device_read_bytes device_write_bytes seek_count disk_busy_s
ssd_busy_s main_read_s main_write_s main_index_s""".split()
cleanup = contextlib.ExitStack()


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=lambda text: Path(text).resolve(), required=True,
                        help="holds the nodes' data; delete it afterwards")
    parser.add_argument("--programs", type=lambda text: Path(text).resolve(), default="build/bin",
                        help="has the node programs, which may be of another version")
    parser.add_argument("--tools", type=lambda text: Path(text).resolve(), default="build/bin",
                        help="has archive_bench and the shim")
    return parser


def run_in_namespace(main: Callable[[], None]) -> None:
    """Runs `main` in a new network namespace, and then ends the processes that it has started."""
    if "RIDGELINE_BENCH_IN_NAMESPACE" not in os.environ:
        os.environ["RIDGELINE_BENCH_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, "-u", *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with cleanup:
        main()


def start_process(arguments: list[Any], **options: Any) -> "subprocess.Popen[str]":
    process = subprocess.Popen([str(argument) for argument in arguments], text=True, **options)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def wait_until(condition: Callable[[], bool], timeout_s: float, interval_s: float = 0.5) -> float | None:
    """Returns the elapsed seconds, or None after `timeout_s`."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > timeout_s:
            return None
        time.sleep(interval_s)
    return time.monotonic() - start


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[min(len(values) - 1, len(values) * percent // 100)] if values else float("nan")


def format_wired_table(node: str, addresses: dict[str, str]) -> str:
    peers = "".join(f'"{peer}" = "{address}"\n' for peer, address in addresses.items()
                    if peer != node and (peer.startswith("archive") or node.startswith("gateway")))
    return f'[wired]\nlisten = "{addresses[node]}"\n[wired.peers]\n{peers}'


class Node:
    """A node's process. `prefix` is a command that runs it, such as nsenter."""

    def __init__(self, programs: Path, directory: Path, node: str, config: str, keys: str, prefix: list[str]):
        self.directory = directory / node.replace(":", "-")
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "node.toml").write_text(f'node = "{node}"\ndata_directory = "data"\n{config}')
        (self.directory / "keys.toml").touch(0o600)
        (self.directory / "keys.toml").write_text(keys)
        self.arguments = [*prefix, programs / f"ridgeline-{node.split(':')[0]}", self.directory / "node.toml"]
        self.log_path = self.directory / "log"
        self.start_program()

    def start_program(self) -> None:
        with self.log_path.open("w") as log:
            self.process = start_process(self.arguments, stdout=log, stderr=log)

    def stop_program(self) -> None:
        self.process.terminate()
        self.process.wait()

    def read_metrics(self) -> dict[str, float]:
        wait_until(lambda: "starting" in self.log_path.read_text(), 60, 0.05)
        with self.log_path.open() as log:
            log.seek(0, os.SEEK_END)
            self.process.send_signal(signal.SIGUSR1)
            text = ""
            while " metrics " not in text or not text.endswith("\n"):
                if self.process.poll() is not None:
                    sys.exit(f"{self.log_path}: the node exited with status {self.process.returncode}")
                time.sleep(0.01)
                text += log.read()
        pairs = (word.split("=") for word in text.split(" metrics ")[1].splitlines()[0].split() if "=" in word)
        return {name: float(value) for name, value in pairs}


class ShimmedArchive(Node):
    """An archive node on disk_model_shim, with the delays off."""

    def __init__(self, options: argparse.Namespace, index: int, addresses: dict[str, str], gop_file: Path):
        directory = options.directory
        control_path = directory / f"control-{index}"
        control_path.write_bytes(bytes(8 * len(FIELDS)))
        with control_path.open("r+b") as control:
            self.fields = memoryview(mmap.mmap(control.fileno(), 0)).cast("d")
        environment = ["env", f"LD_PRELOAD={options.tools}/libdisk_model_shim.so", f"SHIM_CONTROL_FILE={control_path}",
                       f"SHIM_GOP_FILE={gop_file}"]
        node = f"archive:{index}"
        config = format_wired_table(node, addresses)
        if options.has_disks:
            environment.append("SHIM_HAS_DISKS=1")
            config += f"[archive]\ndisks = {json.dumps([f'disk-{disk}' for disk in range(DISK_COUNT)])}\n"
        super().__init__(options.programs, directory, node, config, f'wired_key = "{ZERO_KEY}"\n', environment)

    def set_fields(self, **values: float) -> None:
        for name, value in values.items():
            self.fields[FIELDS.index(name)] = float(value)  # type: ignore[call-overload]

    def read_fields(self) -> dict[str, float]:
        return dict(zip(FIELDS, self.fields))


class Gateway(Node):
    def __init__(self, programs: Path, directory: Path, index: int, addresses: dict[str, str], camera_count: int):
        token_path = directory / f"token-{index}"
        token_path.unlink(missing_ok=True)
        token_hash = subprocess.check_output([programs / "ridgeline", "create-token", token_path], text=True)
        self.token = token_path.read_text().strip()
        self.port = 8000 + index
        node = f"gateway:{index}"
        config = (f'[radio]\nlisten = "127.0.0.1:{9000 + index}"\n'
                  f"position_m = [{index % 10 * 8000}, {index // 10 * 8000}]\n"
                  f'{format_wired_table(node, addresses)}[http]\nlisten = "127.0.0.1:{self.port}"\n')
        camera_keys = "".join(f'"camera:{camera}" = "{ZERO_KEY}"\n' for camera in range(camera_count))
        keys = (f'mesh_key = "{ZERO_KEY}"\nwired_key = "{ZERO_KEY}"\n[camera_keys]\n{camera_keys}'
                f'[[token]]\nname = "bench"\nrole = "viewer"\n{token_hash}')
        super().__init__(programs, directory, node, config, keys, [])


def download_target(port: int, token: str, target: str, limit_s: float) -> dict[str, Any]:
    """Reads the response until its end or `limit_s`. `status` is 0 if no header arrived."""
    start = time.monotonic()
    result: dict[str, Any] = {"status": 0, "size_bytes": 0, "is_complete": False, "first_byte_s": float("nan")}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=limit_s)) as connection:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            result.update(status=response.status, first_byte_s=time.monotonic() - start)
            while not result["is_complete"] and time.monotonic() - start < limit_s:
                data = response.read(1 << 20)
                result.update(size_bytes=result["size_bytes"] + len(data), is_complete=not data)
    return result | {"elapsed_s": time.monotonic() - start}


class Feed:
    """An `archive_bench feed` process."""

    def __init__(self, tools: Path, addresses: dict[str, str]):
        self.offered_count = self.dropped_count = 0
        self.latencies_ms: list[float] = []
        archives = [f"--archive={address}" for node, address in addresses.items() if node.startswith("archive")]
        self.process = start_process([tools / "archive_bench", "feed", "--gateway=1", "--disk-model", *archives],
                                     stdout=subprocess.PIPE)
        threading.Thread(target=self.read_reports, daemon=True).start()

    def read_reports(self) -> None:
        assert self.process.stdout
        for report in map(json.loads, self.process.stdout):
            self.offered_count, self.dropped_count = report["offered_count"], report["dropped_count"]
            self.latencies_ms += report["latencies_ms"]

    def get_position(self) -> tuple[int, int, int]:
        return self.offered_count, self.dropped_count, len(self.latencies_ms)

    def summarize_since(self, position: tuple[int, int, int]) -> str:
        offered_count = max(1, self.offered_count - position[0])
        latencies = self.latencies_ms[position[2]:]
        return (f"saved {len(latencies) / offered_count:.1%}, dropped "
                f"{(self.dropped_count - position[1]) / offered_count:.1%}, to saved p50/p99/max "
                + "/".join(f"{get_percentile(latencies, percent):.0f}" for percent in (50, 99, 100)) + " ms")
