"""Clients of early frames, recovered blocks, substreams and evidence exports."""

import asyncio
import random
import struct
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

import aiohttp

from api_clients import (CONNECTION_ERRORS, ArchiveRead, Clients, MediaEvent, ZipExport, format_utc, receive_messages,
                         send_message, split_mp4_frames)
from rtsp_camera import FrameId

SUBSCRIBE_STREAMS, STREAM_MEDIA = 10, 11
MEDIA_HEADER = struct.Struct("<4x??Iqq9x")


@dataclass
class Position:
    block_id: int = 0
    byte_count: int = 0
    frames: tuple[FrameId | None, ...] = ()


class MediaViewer:
    """Takes both streams of every camera, and resumes at the next gateway from the middle of a block."""

    def __init__(self, clients: Clients) -> None:
        self.clients = clients
        self.positions: dict[tuple[int, bool], Position] = defaultdict(Position)

    def encode_subscription(self, camera: int) -> bytes:
        main, substream = self.positions[camera, False], self.positions[camera, True]
        is_recording, requests_substream = camera % 4 != 0, camera % 6 == 0
        return struct.pack("<II7?QIQIq", camera, 1, False, is_recording, True, True, True, True, requests_substream,
                           main.block_id, main.byte_count, substream.block_id, substream.byte_count, 2_000_000)

    def record_media(self, fields: bytes, body: bytes) -> None:
        now = time.monotonic()
        is_substream, is_complete, offset, capture_offset_us, earliest_us = MEDIA_HEADER.unpack_from(fields)
        block = self.clients.parse_block(fields[MEDIA_HEADER.size:], body)
        position = self.positions[block.camera, is_substream]
        held = position if position.block_id == block.id else Position()
        is_old = block.id < position.block_id
        if offset > held.byte_count or (not is_complete and (is_old or offset < held.byte_count)):
            return
        kept_count = len(held.frames) if offset == held.byte_count else block.frame_count - len(block.frames)
        block = replace(block, frames=held.frames[:kept_count] + block.frames)
        self.clients.record.media.append(MediaEvent(now, block, is_substream, is_complete, is_old, len(held.frames),
                                                    earliest_us / 1e6, capture_offset_us / 1e6))
        if not is_old:
            self.positions[block.camera, is_substream] = (
                Position(block.id + 1) if is_complete else Position(block.id, offset + len(body), block.frames))

    async def watch_cameras(self) -> None:
        gateway = 0
        while True:
            gateway = (gateway + 1) % len(self.clients.gateways)
            with suppress(*CONNECTION_ERRORS):
                socket = await self.clients.open_socket(gateway)
                try:
                    for camera in range(self.clients.camera_count):
                        await send_message(socket, SUBSCRIBE_STREAMS, self.encode_subscription(camera))
                    async for message_type, fields, body in receive_messages(socket, 0.7):
                        if message_type == STREAM_MEDIA:
                            self.record_media(fields, body)
                        elif self.clients.should_leave_gateway(gateway, message_type, fields):
                            break
                finally:
                    await socket.close()
            await asyncio.sleep(0.05)


async def fetch_zip_exports(clients: Clients, generator: random.Random) -> None:
    while True:
        await asyncio.sleep(2)
        camera, now = generator.randrange(clients.camera_count), time.monotonic()
        end_utc = now + clients.record.utc_offset_s
        with suppress(*CONNECTION_ERRORS):
            async with clients.session.get(f"{generator.choice(clients.gateways)}/api/v1/cameras/{camera}/export.zip",
                                           params={"begin": format_utc(end_utc - 40), "end": format_utc(end_utc)},
                                           timeout=aiohttp.ClientTimeout(sock_read=3)) as response:
                if response.status == 200:
                    clients.record.zip_exports.append(ZipExport(camera, now, await response.read()))


async def export_with_command(clients: Clients, program: Path, endpoints_path: Path, generator: random.Random) -> None:
    while True:
        await asyncio.sleep(1)
        end_utc = time.monotonic() + clients.record.utc_offset_s
        read = ArchiveRead("ridgeline export", generator.randrange(clients.camera_count), end_utc - 20, end_utc)
        with tempfile.TemporaryDirectory() as directory:
            process = await asyncio.create_subprocess_exec(
                program, "export", str(read.camera), f"{directory}/export.mp4", "--begin", format_utc(read.begin_utc),
                "--end", format_utc(end_utc), "--endpoints", endpoints_path,
                stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.DEVNULL)
            try:
                read.is_complete = await process.wait() == 0
            finally:
                if process.returncode is None:
                    process.kill()
                    await process.wait()
            for path in sorted(Path(directory).glob("*.mp4"), key=lambda path: path.stat().st_mtime_ns):
                read.frames += map(clients.record.source.identify_frame, split_mp4_frames(path.read_bytes()))
        clients.record.reads.append(read)
