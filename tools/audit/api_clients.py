"""Clients that record what the gateways answer. They follow docs/api.md and docs/wired-protocol.md."""

import asyncio
import itertools
import math
import random
import struct
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import aiohttp

from rtsp_camera import FrameId, RtspCamera

CONNECTION_ERRORS = (aiohttp.ClientError, asyncio.TimeoutError, ConnectionError)
BLOCK_HEADER = struct.Struct("<IQQ8xqIH?2xB")
HEARTBEAT, STREAM_BLOCK, STALL_NOTICE, ARCHIVE_BLOCK, ARCHIVE_PAGE_END = 4, 5, 6, 7, 8
CAUSE_SLOW_CONNECTION = 4
TS_PACKET_BYTES = 188
MAX_SNAPSHOT_AGE_S = 4


@dataclass(frozen=True)
class Block:
    camera: int
    id: int
    boot_id: int
    capture_utc: float
    frame_count: int
    is_keyframe: bool
    # None stands for bytes that the source did not send.
    frames: tuple[FrameId | None, ...]
    duration_s: float
    is_date_estimated: bool


@dataclass
class LiveEvent:
    """A block, or a stall notice if `block` is None."""
    time: float
    camera: int
    cause: int
    block: Block | None = None
    earliest_capture_time: float = 0


@dataclass
class LiveConnection:
    viewer: str
    gateway: int
    cursors: list[int]
    start_time: float
    heartbeat_times: list[float] = field(default_factory=list)
    events: list[LiveEvent] = field(default_factory=list)


@dataclass
class ArchiveRead:
    """The answer to one request for [begin_utc, end_utc). Each kind fills one of `blocks`, `frames` and `spans`."""
    kind: str
    camera: int
    begin_utc: float
    end_utc: float
    time: float = field(default_factory=time.monotonic)
    # Whether the gateway claimed that the archive has no other footage in the range.
    is_complete: bool = False
    blocks: list[Block] = field(default_factory=list)
    frames: list[FrameId | None] = field(default_factory=list)
    spans: list[tuple[float, float]] = field(default_factory=list)
    # A timeline's `spans` without the unavailable ones, and those with estimated dates.
    footage_spans: list[tuple[float, float]] = field(default_factory=list)
    estimated_spans: list[tuple[float, float]] = field(default_factory=list)


@dataclass
class VideoStream:
    kind: str
    camera: int
    # "main", "substream" or "best".
    stream: str
    frames: list[FrameId | None] = field(default_factory=list)
    times: list[float] = field(default_factory=list)
    # Each frame's PTS field, whose bytes compare as its value does.
    timestamps: list[bytes] = field(default_factory=list)


@dataclass
class Snapshot:
    camera: int
    request_time: float
    capture_utc: float
    age_s: float


@dataclass
class MediaEvent:
    """A StreamMedia message. `block` has all frames so far, of which `held_frame_count` had arrived before."""
    time: float
    block: Block
    is_substream: bool
    is_complete: bool
    is_recovered: bool
    held_frame_count: int
    earliest_capture_time: float
    capture_offset_s: float


@dataclass
class ZipExport:
    camera: int
    time: float
    data: bytes


@dataclass
class HoldCall:
    method: str
    # Empty for a list.
    hold: dict[str, Any]
    start_time: float = field(default_factory=time.monotonic)
    # These keep their defaults without a response.
    end_time: float = math.inf
    status: int = 0
    reply: dict[str, Any] = field(default_factory=dict)


@dataclass
class Record:
    source: RtspCamera
    # UTC minus monotonic time when the cluster started. Its nodes ignore later steps of the host's wall clock.
    utc_offset_s: float
    connections: list[LiveConnection] = field(default_factory=list)
    reads: list[ArchiveRead] = field(default_factory=list)
    final_reads: list[ArchiveRead] = field(default_factory=list)
    streams: list[VideoStream] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    media: list[MediaEvent] = field(default_factory=list)
    zip_exports: list[ZipExport] = field(default_factory=list)
    hold_calls: list[HoldCall] = field(default_factory=list)
    # The cameras whose footage may expire during the run.
    expiring_cameras: set[int] = field(default_factory=set)
    # The cameras that still reported unsaved video at the end.
    backfilling_cameras: set[int] = field(default_factory=set)
    # Periods in which the audit's own process did not run, so that its timestamps are late.
    own_stalls: list[tuple[float, float]] = field(default_factory=list)


def format_utc(utc: float) -> str:
    return datetime.fromtimestamp(utc, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def parse_utc(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


async def send_message(socket: aiohttp.ClientWebSocketResponse, message_type: int, fields: bytes) -> None:
    await socket.send_bytes(struct.pack("<IBB", len(fields) + 2, 1, message_type) + fields)


async def receive_messages(socket: aiohttp.ClientWebSocketResponse,
                           timeout_s: float) -> AsyncIterator[tuple[int, bytes, bytes]]:
    """Yields each message's type, fields and body, and sends the heartbeats that acknowledge them."""
    received_bytes = acknowledged_bytes = 0
    while (message := await socket.receive(timeout_s)).type == aiohttp.WSMsgType.BINARY:
        header_size, _, message_type = struct.unpack_from("<IBB", message.data)
        body = message.data[4 + header_size:]
        received_bytes += len(body)
        if message_type == HEARTBEAT or received_bytes - acknowledged_bytes >= 65536:
            await send_message(socket, 0, struct.pack("<qQ", time.monotonic_ns() // 1000, received_bytes))
            acknowledged_bytes = received_bytes
        yield message_type, message.data[6:4 + header_size], body


async def read_pes_packets(reader: aiohttp.StreamReader | asyncio.StreamReader) -> AsyncIterator[tuple[bytes, float]]:
    """Yields each PES packet of an MPEG-TS stream, and the time at which it began to arrive."""
    packet_data, start_time = b"", 0.0
    with suppress(asyncio.IncompleteReadError):
        while True:
            packet = await reader.readexactly(TS_PACKET_BYTES)
            if (packet[1] & 31) << 8 | packet[2] != 0x100:
                continue
            if packet[1] & 0x40:
                if packet_data:
                    yield packet_data, start_time
                packet_data, start_time = b"", time.monotonic()
            packet_data += packet[5 + packet[4]:] if packet[3] & 0x20 else packet[4:]
    if packet_data:
        yield packet_data, start_time


def get_pes_payload(packet: bytes) -> bytes:
    return packet[9 + packet[8]:]


def split_mp4_frames(data: bytes) -> Iterator[bytes]:
    """Yields each frame in the mdat boxes of `data` as Annex B."""
    offset, frame = 0, b""
    while offset < len(data):
        box_size, box_type = struct.unpack_from("!I4s", data, offset)
        position, offset = offset + 8, offset + box_size
        while box_type == b"mdat" and position < offset:
            unit = data[position + 4:position + 4 + int.from_bytes(data[position:position + 4], "big")]
            position += 4 + len(unit)
            frame += b"\0\0\1" + unit
            if unit[0] & 31 in (1, 5):
                yield frame
                frame = b""


@dataclass
class Clients:
    session: aiohttp.ClientSession
    gateways: list[str]
    camera_count: int
    record: Record
    ready_gateways: set[int] = field(default_factory=set)

    def parse_block(self, header: bytes, body: bytes) -> Block:
        camera, block_id, boot_id, utc_us, duration_us, frame_count, is_keyframe, cause = BLOCK_HEADER.unpack(header)
        frames = []
        offset = 0
        while offset < len(body):
            start = offset + (14 if body[offset] & 2 else 10)
            offset = start + int.from_bytes(body[offset + 1:offset + 4], "little")
            frames.append(self.record.source.identify_frame(body[start:offset]))
        return Block(camera, block_id, boot_id, utc_us / 1e6, frame_count, is_keyframe, tuple(frames),
                     duration_us / 1e6, cause == CAUSE_SLOW_CONNECTION)

    async def open_socket(self, gateway: int) -> aiohttp.ClientWebSocketResponse:
        url = f"{self.gateways[gateway]}/api/v1/stream"
        socket = await asyncio.wait_for(self.session.ws_connect(url, timeout=0.01), 1)
        await send_message(socket, 0, struct.pack("<qQ", time.monotonic_ns() // 1000, 0))
        return socket

    async def poll_readiness(self, gateway: int) -> None:
        """Keeps `gateway` in `ready_gateways` while it answers and is not isolated."""
        while True:
            is_ready = False
            with suppress(*CONNECTION_ERRORS):
                async with self.session.get(f"{self.gateways[gateway]}/readyz",
                                            timeout=aiohttp.ClientTimeout(total=0.7)) as response:
                    await response.read()
                    is_ready = response.status == 200
            if is_ready:
                self.ready_gateways.add(gateway)
            else:
                self.ready_gateways.discard(gateway)
            await asyncio.sleep(0.1)

    def should_leave_gateway(self, gateway: int, message_type: int, fields: bytes) -> bool:
        """Whether the message reports that `gateway` is isolated, and another gateway is ready."""
        return message_type == HEARTBEAT and bool(fields[0]) and bool(self.ready_gateways - {gateway})

    async def watch_cameras(self, viewer: str, gateway: int, gateway_step: int = 0, block_delay_s: float = 0) -> None:
        """Subscribes to every camera. After a failure it adds `gateway_step` to `gateway`, and resumes."""
        cursors = [0] * self.camera_count
        while True:
            with suppress(*CONNECTION_ERRORS):
                socket = await self.open_socket(gateway)
                connection = LiveConnection(viewer, gateway, list(cursors), time.monotonic())
                self.record.connections.append(connection)
                try:
                    for camera, cursor in enumerate(cursors):
                        await send_message(socket, 1, struct.pack("<II??Qq", camera, 1, False, camera % 4 != 0, cursor,
                                                                  2_000_000 if cursor else 0))
                    async for message in receive_messages(socket, 0.7 if gateway_step else 30):
                        self.record_live_message(connection, cursors, *message)
                        if message[0] == STREAM_BLOCK and block_delay_s:
                            await asyncio.sleep(block_delay_s)
                        if gateway_step and self.should_leave_gateway(gateway, message[0], message[1]):
                            break
                finally:
                    await socket.close()
            gateway = (gateway + gateway_step) % len(self.gateways)
            await asyncio.sleep(0.05)

    def record_live_message(self, connection: LiveConnection, cursors: list[int], message_type: int, fields: bytes,
                            body: bytes) -> None:
        now = time.monotonic()
        if message_type == HEARTBEAT:
            connection.heartbeat_times.append(now)
        elif message_type == STALL_NOTICE:
            camera, _, cause = struct.unpack("<IIB", fields)
            connection.events.append(LiveEvent(now, camera, cause))
        elif message_type == STREAM_BLOCK:
            _, earliest_capture_us, _, cause = struct.unpack_from("<IqqB", fields)
            block = self.parse_block(fields[21:], body)
            connection.events.append(LiveEvent(now, block.camera, cause, block, earliest_capture_us / 1e6))
            cursors[block.camera] = max(cursors[block.camera], block.id + 1)

    async def record_video(self, stream: VideoStream, reader: aiohttp.StreamReader | asyncio.StreamReader) -> None:
        self.record.streams.append(stream)
        async for data, arrival_time in read_pes_packets(reader):
            stream.frames.append(self.record.source.identify_frame(get_pes_payload(data)))
            stream.timestamps.append(data[9:14])
            stream.times.append(arrival_time)

    async def watch_live_ts(self, gateway: int, camera: int, stream: str) -> None:
        url = f"{self.gateways[gateway]}/api/v1/cameras/{camera}/live.ts?stream={stream}"
        while True:
            with suppress(*CONNECTION_ERRORS):
                async with self.session.get(url) as response:
                    await self.record_video(VideoStream("live.ts", camera, stream), response.content)
            await asyncio.sleep(0.2)

    async def watch_with_command(self, program: Path, endpoints_path: Path, camera: int, stream: str) -> None:
        process = await asyncio.create_subprocess_exec(
            program, "watch", str(camera), "--video", "--stream", stream, "--endpoints", endpoints_path,
            stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL)
        try:
            assert process.stdout
            await self.record_video(VideoStream("watch", camera, stream), process.stdout)
            raise RuntimeError(f"ridgeline watch {camera} exited with status {await process.wait()}")
        finally:
            if process.returncode is None:
                process.kill()
                await process.communicate()

    async def read_pages(self, gateway: int, read: ArchiveRead) -> None:
        query = struct.pack("<IqqQ??", read.camera, int(read.begin_utc * 1e6), int(read.end_utc * 1e6), 0, False, False)
        is_complete = True
        socket = await self.open_socket(gateway)
        try:
            await send_message(socket, 3, struct.pack("<I?", 1, False) + query)
            async for message_type, fields, body in receive_messages(socket, 3):
                if message_type == ARCHIVE_BLOCK:
                    read.blocks.append(self.parse_block(fields[4:], body))
                elif message_type == ARCHIVE_PAGE_END:
                    is_complete &= fields[4] == 0
                    if not fields[5]:
                        read.is_complete = is_complete
                        return
                    await send_message(socket, 3, struct.pack("<I?", 1, False) + fields[6:])
        finally:
            await socket.close()

    async def read_over_http(self, gateway: int, read: ArchiveRead) -> None:
        async with self.session.get(f"{self.gateways[gateway]}/api/v1/cameras/{read.camera}/{read.kind}",
                                    params={"begin": format_utc(read.begin_utc), "end": format_utc(read.end_utc)},
                                    timeout=aiohttp.ClientTimeout(sock_read=3)) as response:
            if response.status != 200:
                read.is_complete = (await response.json())["error"] == "no_footage"
                return
            if read.kind == "timeline":
                timeline = await response.json()
                read.footage_spans, read.estimated_spans, unavailable_spans = (
                    [(parse_utc(span["begin"]), parse_utc(span["end"])) for span in timeline[key]]
                    for key in ("spans", "estimated_dates", "unavailable"))
                read.spans = read.footage_spans + unavailable_spans
            elif read.kind == "export.mp4":
                read.frames = list(map(self.record.source.identify_frame, split_mp4_frames(await response.read())))
            else:
                async for data, _ in read_pes_packets(response.content):
                    read.frames.append(self.record.source.identify_frame(get_pes_payload(data)))
            read.is_complete = True

    async def read_random_ranges(self, generator: random.Random) -> None:
        start_time = time.monotonic()
        while True:
            begin_utc = generator.uniform(start_time, time.monotonic()) + self.record.utc_offset_s
            read = ArchiveRead(generator.choice(["pages", "export.ts", "export.mp4", "timeline"]),
                               generator.randrange(self.camera_count), begin_utc, begin_utc + generator.uniform(1, 25))
            self.record.reads.append(read)
            with suppress(*CONNECTION_ERRORS):
                read_range = self.read_pages if read.kind == "pages" else self.read_over_http
                await read_range(generator.randrange(len(self.gateways)), read)
            await asyncio.sleep(0.2)

    async def fetch_snapshots(self, gateway: int) -> None:
        for camera in itertools.cycle(range(self.camera_count)):
            request_time = time.monotonic()
            url = f"{self.gateways[gateway]}/api/v1/cameras/{camera}/snapshot.jpg"
            with suppress(*CONNECTION_ERRORS):
                async with self.session.get(url, params={"max_age_s": MAX_SNAPSHOT_AGE_S, "width": 64}) as response:
                    if response.status == 200:
                        self.record.snapshots.append(Snapshot(
                            camera, request_time, parse_utc(response.headers["Ridgeline-Capture-Time"]),
                            int(response.headers["Ridgeline-Age-Ms"]) / 1000))
            await asyncio.sleep(0.2)

    async def record_own_stalls(self) -> None:
        while True:
            wake_time = time.monotonic() + 0.02
            await asyncio.sleep(0.02)
            if time.monotonic() - wake_time > 0.02:
                self.record.own_stalls.append((wake_time, time.monotonic()))

    async def read_whole_archive(self) -> None:
        for camera in range(self.camera_count):
            self.record.final_reads.append(ArchiveRead("pages", camera, 0, 1e10))
            await self.read_pages(camera % len(self.gateways), self.record.final_reads[-1])

    async def fetch_camera_field(self, name: str) -> list[float]:
        async with self.session.get(f"{self.gateways[0]}/api/v1/cameras") as response:
            return [camera[name] for camera in (await response.json())["cameras"]]
