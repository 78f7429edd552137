"""An RTSP server that plays every IP camera. It is the audit's ground truth for content, order and capture time."""

import asyncio
import re
import struct
import subprocess
import time
from dataclasses import dataclass, field
from typing import NamedTuple

FRAME_RATE = 15
GOP_FRAME_COUNT = 30
SUBSTREAM_GOP_FRAME_COUNT = 15
BITRATE_KBIT_S = 500
MAX_FRAGMENT_BYTES = 16000
STAMP_PREFIX = b"\x06\x05\x20ridgeline-audit:"
SDP = ("v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=audit\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n"
       "a=fmtp:96 packetization-mode=1\r\na=control:track\r\n")


class FrameId(NamedTuple):
    """A session is one RTSP connection, and therefore belongs to one boot of one camera node."""
    session: int
    number: int


def split_nal_units(data: bytes) -> list[bytes]:
    """Splits Annex B `data`, and drops access unit delimiters, which a muxer may add."""
    units = (unit.rstrip(b"\0") for unit in data.split(b"\0\0\1"))
    return [unit for unit in units if unit and unit[0] & 31 != 9]


def encode_clip(size: str, bitrate_kbit_s: int, gop_frame_count: int) -> list[list[bytes]]:
    """Returns the NAL units of each frame of a generated clip."""
    stream = subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"testsrc2=s={size}:r={FRAME_RATE}:d=14,noise=alls=12:allf=t",
         "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-b:v", f"{bitrate_kbit_s}k", "-x264-params",
         f"keyint={gop_frame_count}:scenecut=0:bframes=0", "-f", "h264", "-"], check=True, capture_output=True).stdout
    frames: list[list[bytes]] = [[]]
    for unit in split_nal_units(stream):
        if unit[0] & 31 != 6:
            frames[-1].append(unit)
        if unit[0] & 31 in (1, 5):
            frames.append([])
    return frames[:-1]


def packetize_unit(unit: bytes) -> list[bytes]:
    """Returns the RTP payloads of `unit`, as in RFC 6184."""
    if len(unit) <= MAX_FRAGMENT_BYTES:
        return [unit]
    offsets = range(1, len(unit), MAX_FRAGMENT_BYTES)
    return [bytes([unit[0] & 0xE0 | 28, (offset == 1) << 7 | (offset == offsets[-1]) << 6 | unit[0] & 31]) +
            unit[offset:offset + MAX_FRAGMENT_BYTES] for offset in offsets]


@dataclass
class RtspCamera:
    clip: list[list[bytes]]
    substream_clip: list[list[bytes]]
    substream_sessions: set[int] = field(default_factory=set)
    # The monotonic time at which each frame was sent, by session and frame number.
    send_times: list[list[float]] = field(default_factory=list)
    # By session, the monotonic time for which its first frame was scheduled.
    start_times: list[float] = field(default_factory=list)

    def build_frame(self, frame: FrameId) -> list[bytes]:
        """Returns the frame's NAL units. An SEI message with its ID makes every frame unique."""
        clip = self.substream_clip if frame.session in self.substream_sessions else self.clip
        *parameter_sets, picture = clip[(frame.session * GOP_FRAME_COUNT + frame.number) % len(clip)]
        return [*parameter_sets, STAMP_PREFIX + b"%08d%08d\x80" % frame, picture]

    def identify_frame(self, data: bytes) -> FrameId | None:
        """Returns None unless `data` equals a frame that was sent."""
        match = re.search(re.escape(STAMP_PREFIX) + rb"(\d{8})(\d{8})", data)
        if not match:
            return None
        frame = FrameId(int(match[1]), int(match[2]))
        was_sent = frame.session < len(self.send_times) and frame.number < len(self.send_times[frame.session])
        return frame if was_sent and split_nal_units(data) == self.build_frame(frame) else None

    def is_keyframe(self, frame: FrameId) -> bool:
        is_substream = frame.session in self.substream_sessions
        return frame.number % (SUBSTREAM_GOP_FRAME_COUNT if is_substream else GOP_FRAME_COUNT) == 0

    def get_send_time(self, frame: FrameId) -> float:
        return self.send_times[frame.session][frame.number]

    def get_scheduled_time(self, frame: FrameId) -> float:
        """The time that the frame's RTP timestamp stands for. After a stall of the audit, it is sent later."""
        return self.start_times[frame.session] + frame.number / FRAME_RATE

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        sender = None
        try:
            while True:
                request = (await reader.readuntil(b"\r\n\r\n")).decode(errors="replace")
                sequence = re.findall(r"CSeq: *(\d+)", request)[0]
                body = SDP if request.startswith("DESCRIBE") else ""
                writer.write(f"RTSP/1.0 200 OK\r\nCSeq: {sequence}\r\nSession: 1\r\nContent-Type: application/sdp\r\n"
                             f"Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\nContent-Length: {len(body)}\r\n\r\n"
                             f"{body}".encode())
                if request.startswith("PLAY"):
                    sender = asyncio.create_task(self.send_frames(writer, "/substream" in request))
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            if sender:
                sender.cancel()
            writer.close()

    async def send_frames(self, writer: asyncio.StreamWriter, is_substream: bool) -> None:
        session = len(self.send_times)
        if is_substream:
            self.substream_sessions.add(session)
        times: list[float] = []
        self.send_times.append(times)
        # The delay staggers the cameras' keyframes.
        self.start_times.append(time.monotonic() + session * 0.618 % 1 * GOP_FRAME_COUNT / FRAME_RATE)
        sequence = 0
        while True:
            frame = FrameId(session, len(times))
            await asyncio.sleep(self.get_scheduled_time(frame) - time.monotonic())
            payloads = [payload for unit in self.build_frame(frame) for payload in packetize_unit(unit)]
            data = b""
            for index, payload in enumerate(payloads):
                is_last = index == len(payloads) - 1
                data += struct.pack("!cBHBBHII", b"$", 0, 12 + len(payload), 0x80, is_last << 7 | 96, sequence & 0xFFFF,
                                    len(times) * 90000 // FRAME_RATE, session) + payload
                sequence += 1
            writer.write(data)
            times.append(time.monotonic())
