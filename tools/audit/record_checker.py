"""Checks the clients' record against the promises.

Content, order and capture times come from the RTSP source. The run's history supplies only what no client can see: when
faults were applied, which cameras had a radio path, and which blocks were shed, decoded live or confirmed as saved.
"""

import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from api_clients import CAUSE_SLOW_CONNECTION, MAX_SNAPSHOT_AGE_S, ArchiveRead, Block, LiveEvent, Record
from hold_audit import find_hold_errors
from rtsp_camera import FrameId

# Allows for scheduling delays between the source's write and the camera node's read, and in the audit's clients.
TOLERANCE_S = 0.3
STOPPING_ACTIONS = ("kill", "wipe", "rollback", "pause")
Period = tuple[float, float]


def read_history(output_directory: Path) -> dict[str, list[dict[str, Any]]]:
    events = defaultdict(list)
    for path in sorted((output_directory / "history").glob("*.jsonl")):
        for line in path.read_text().splitlines():
            event = json.loads(line)
            events[event["event"]].append(event)
    return events


def subtract_periods(window: Period, periods: Iterable[Period]) -> Iterator[Period]:
    start, end = window
    for period in sorted([*periods, (end, end)]):
        if min(period[0], end) > start:
            yield start, min(period[0], end)
        start = max(start, period[1])


def measure_uncovered_time(window: Period, periods: Iterable[Period]) -> float:
    return sum(end - start for start, end in subtract_periods(window, periods))


def is_successor(previous: FrameId | None, frame: FrameId | None) -> bool:
    return previous is not None and frame == (previous.session, previous.number + 1)


class RecordChecker:
    def __init__(self, record: Record, output_directory: Path, window: Period) -> None:
        """`window` is the monotonic period of the faults."""
        self.record = record
        self.window = window
        self.history = read_history(output_directory)
        self.findings: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, float] = {}
        self.blocks: dict[int, dict[int, Block]] = defaultdict(dict)
        self.session_cameras: dict[int, int] = {}
        self.check_blocks()
        # The history of an installation has only the audit's own events, in monotonic time.
        self.history_offset_s: float = statistics.median(
            self.get_capture_time(self.blocks[event["camera"]][event["block"]]) - event["capture_us"] / 1e6
            for event in self.history["captured"] if event["block"] in self.blocks[event["camera"]]
        ) if self.history["captured"] else 0
        self.saved_times: dict[int, dict[int, float]] = defaultdict(dict)
        for event in sorted(self.history["saved"], key=self.get_event_time, reverse=True):
            if event["camera"] not in record.expiring_cameras:
                self.saved_times[event["camera"]][event["block"]] = self.get_event_time(event)

    def report(self, kind: str, time: float, camera: int, detail: str) -> None:
        self.findings[kind].append(f"at {time - self.window[0]:.2f} s, camera {camera}: {detail}")

    def get_event_time(self, event: dict[str, Any]) -> float:
        return float(event["time_us"]) / 1e6 + self.history_offset_s

    def get_capture_time(self, block: Block, frame_index: int = 0) -> float:
        frame = block.frames[frame_index]
        return self.record.source.get_send_time(frame) if frame else math.nan

    def find_fault_periods(self, node_prefix: str, actions: Iterable[str]) -> list[Period]:
        """`node_prefix` is a node followed by a space, or a role followed by a colon."""
        faults = [event for event in self.history["fault"]
                  if event["action"] in actions and any(f"{node} ".startswith(node_prefix) for node in event["nodes"])]
        return list(zip((self.get_event_time(event) for event in faults if not event["undo"]),
                        (self.get_event_time(event) for event in faults if event["undo"])))

    def has_source_frames(self, block: Block, is_substream: bool) -> bool:
        """Whether `block` holds consecutive frames of that stream of its camera."""
        first, source = block.frames[0], self.record.source
        return (first is not None and all(is_successor(*pair) for pair in pairwise(block.frames)) and
                block.is_keyframe == source.is_keyframe(first) and
                is_substream == (first.session in source.substream_sessions) and
                self.session_cameras.setdefault(first.session, block.camera) == block.camera)

    def list_blocks(self) -> list[Block]:
        """Returns the whole blocks of both streams."""
        return ([block for blocks in self.blocks.values() for block in blocks.values()] +
                [event.block for event in self.record.media if event.is_substream and event.is_complete])

    def check_blocks(self) -> None:
        """Promises 1 and 2: every block holds the source's frames, and its ID follows capture order."""
        observations = [(event.time, event.block) for connection in self.record.connections
                        for event in connection.events if event.block]
        observations += [(read.time, block) for read in self.record.reads + self.record.final_reads
                         for block in read.blocks]
        self.figures["blocks_checked"] = len(observations)
        for time, block in observations:
            if len(block.frames) != block.frame_count or not self.has_source_frames(block, is_substream=False):
                self.report("corrupt", time, block.camera, f"{block} differs from the source")
            elif (known := self.blocks[block.camera].setdefault(block.id, block)).frames != block.frames:
                self.report("mutable_block", time, block.camera, f"{block} was {known} earlier")
        for camera, blocks in self.blocks.items():
            for previous, block in pairwise(blocks[block_id] for block_id in sorted(blocks)):
                time = self.get_capture_time(block)
                if time <= self.get_capture_time(previous, -1):
                    self.report("out_of_order", time, camera, f"block {block.id} was captured before {previous.id}")
                elif block.id == previous.id + 1 and not is_successor(previous.frames[-1], block.frames[0]):
                    self.report("unreported_missing", time, camera,
                                f"block {block.id} has {block.frames[0]} after {previous.frames[-1]}")

    def check_connections(self) -> None:
        """Promises 1 and 2 on each WebSocket: the cursor, the bound on a block's age, and stall notices."""
        for connection in self.record.connections:
            label = f"viewer {connection.viewer} on gateway {connection.gateway}"
            cursors = list(connection.cursors)
            for event in connection.events:
                if not event.block:
                    continue
                if event.block.id < cursors[event.camera]:
                    self.report("out_of_order", event.time, event.camera, f"{label} got old block {event.block.id}")
                cursors[event.camera] = event.block.id + 1
                age_s = event.time - self.get_capture_time(event.block)
                if event.time - event.earliest_capture_time <= 2 < age_s:
                    self.report("late", event.time, event.camera,
                                f"{label} got block {event.block.id} as live at an age of {age_s:.2f} s")
            if connection.viewer == "slow" or not connection.heartbeat_times:
                continue
            # The client reports the stall itself while the gateway is silent.
            silences = [pair for pair in pairwise([connection.start_time, *connection.heartbeat_times])
                        if pair[1] - pair[0] > 1]
            for camera in range(len(cursors)):
                events = [event for event in connection.events if event.camera == camera]
                times = [connection.start_time, *(event.time for event in events), connection.heartbeat_times[-1]]
                # The client also reports the stall itself if the gateway drops blocks for its slow connection.
                for period, previous, following in zip(pairwise(times), [None, *events], [*events, None]):
                    if (previous and not previous.block) or (following and following.cause == CAUSE_SLOW_CONNECTION):
                        continue
                    for start, end in subtract_periods(period, silences):
                        if end - start > 3:
                            self.report("unreported_stall", start, camera, f"{label}: nothing for {end - start:.1f} s")

    def check_frame_sequence(self, kind: str, time: float, camera: int, frames: list[FrameId | None],
                             stream: str = "main") -> None:
        """A video output has the requested stream in capture order, and starts and resumes only at a keyframe."""
        source = self.record.source
        last_times = {"main": -math.inf, "substream": -math.inf}
        for previous, frame in pairwise([None, *frames]):
            if not frame or self.session_cameras.get(frame.session, camera) != camera:
                self.report("corrupt", time, camera, f"{kind} has a foreign frame after {previous}")
                continue
            frame_stream = "substream" if frame.session in source.substream_sessions else "main"
            send_time = source.get_send_time(frame)
            if stream not in (frame_stream, "best"):
                self.report("wrong_stream", send_time, camera, f"{kind} of stream {stream} has {frame}")
            elif send_time <= last_times[frame_stream] or send_time < max(last_times.values()):
                self.report("out_of_order", send_time, camera, f"{kind} has {frame} after {previous}")
            elif not source.is_keyframe(frame) and not is_successor(previous, frame):
                self.report("undecodable", send_time, camera, f"{kind} has {frame} after {previous}")
            last_times[frame_stream] = send_time

    def check_streams(self) -> None:
        for stream in self.record.streams:
            self.check_frame_sequence(stream.kind, self.window[0], stream.camera, stream.frames, stream.stream)
            if any(timestamp <= previous for previous, timestamp in pairwise(stream.timestamps)):
                self.report("out_of_order", self.window[0], stream.camera, f"a PTS of {stream.kind} does not increase")
            name = f"{stream.kind}_{stream.stream}_frames"
            self.figures[name] = self.figures.get(name, 0) + len(stream.frames)
            for frame, time in zip(stream.frames, stream.times):
                age_s = time - self.record.source.get_send_time(frame) if frame else 0
                # The time for which the audit itself did not run is not the product's delay.
                if age_s > 2 and measure_uncovered_time((time - age_s, time), self.record.own_stalls) > 2:
                    self.report("late", time, stream.camera, f"{stream.kind} has {frame} at an age of {age_s:.2f} s")

    def check_snapshots(self) -> None:
        """A snapshot is at least as young as its header says, and as the request demands."""
        keyframe_blocks: dict[int, list[Block]] = defaultdict(list)
        for block in self.list_blocks():
            keyframe_blocks[block.camera] += [block] if block.is_keyframe else []
        self.figures["snapshots_checked"] = 0
        for snapshot in self.record.snapshots:
            ages_s = [snapshot.request_time - self.get_capture_time(block) for block in keyframe_blocks[snapshot.camera]
                      if abs(block.capture_utc - snapshot.capture_utc) < 0.002]
            self.figures["snapshots_checked"] += bool(ages_s)
            if snapshot.age_s > MAX_SNAPSHOT_AGE_S + TOLERANCE_S:
                self.report("stale_snapshot", snapshot.request_time, snapshot.camera,
                            f"its age of {snapshot.age_s:.2f} s exceeds max_age_s")
            if ages_s and min(ages_s) > snapshot.age_s + TOLERANCE_S:
                self.report("stale_snapshot", snapshot.request_time, snapshot.camera,
                            f"its age is {min(ages_s):.2f} s, not {snapshot.age_s:.2f} s")

    def check_read(self, read: ArchiveRead) -> None:
        """Promise 3: an answer that claims to be complete has every block that was saved before the request."""
        self.check_frame_sequence(read.kind, read.time, read.camera, read.frames)
        block_ids = [block.id for block in read.blocks]
        if block_ids != sorted(set(block_ids)):
            self.report("out_of_order", read.time, read.camera, "archive pages repeat or reorder blocks")
        frames = set(read.frames)
        blocks = self.blocks[read.camera]
        for block_id, saved_time in self.saved_times[read.camera].items():
            if not read.is_complete or saved_time > read.time - TOLERANCE_S or block_id in block_ids:
                continue
            block = blocks.get(block_id)
            if not block:
                is_omitted = read.begin_utc == 0
            elif not read.begin_utc <= block.capture_utc < read.end_utc - 0.01:
                is_omitted = False
            elif read.kind == "timeline":
                is_omitted = not any(begin - 0.01 <= block.capture_utc < end for begin, end in read.spans)
            else:
                is_omitted = read.kind == "pages" or (not frames.issuperset(block.frames) and
                                                      self.is_decodable(block, read.time - TOLERANCE_S))
            if is_omitted:
                self.report("saved_omitted", read.time, read.camera, f"{read.kind} lacks saved block {block_id}")

    def is_decodable(self, block: Block | None, time: float) -> bool:
        """Whether `block` and all blocks back to its keyframe were saved by `time`."""
        while block and self.saved_times[block.camera].get(block.id, math.inf) < time:
            if block.is_keyframe:
                return True
            block = self.blocks[block.camera].get(block.id - 1)
        return False

    def check_archive(self) -> None:
        self.figures["complete_reads"] = sum(read.is_complete for read in self.record.reads)
        self.figures["incomplete_reads"] = sum(not read.is_complete for read in self.record.reads)
        for read in self.record.reads + self.record.final_reads:
            self.check_read(read)
        for read in self.record.final_reads:
            if not read.is_complete or not read.blocks:
                self.report("unavailable", read.time, read.camera, "the archive is unavailable or empty at the end")

    def check_timelines(self) -> None:
        """A timeline claims only footage that exists, and marks as estimated exactly the blocks that have that mark."""
        blocks: dict[int, set[Block]] = defaultdict(set)
        for read in self.record.reads + self.record.final_reads:
            blocks[read.camera].update(read.blocks)
        self.figures["estimated_spans"] = sum(len(read.estimated_spans) for read in self.record.reads)
        for read in self.record.reads:
            if not read.footage_spans or read.camera in self.record.expiring_cameras:
                continue
            periods = {block: (block.capture_utc, block.capture_utc + block.duration_s)
                       for block in blocks[read.camera]}
            estimated = [period for block, period in periods.items() if block.is_date_estimated]
            exact = [period for block, period in periods.items() if not block.is_date_estimated]
            # A block that only one node had may have been lost with that node's disk.
            archived_ids = {block.id for block in periods}
            live = [(block.capture_utc, block.capture_utc + block.duration_s)
                    for block in self.blocks[read.camera].values() if block.id not in archived_ids]
            for kind, spans, covering in (("footage", read.footage_spans, exact + live + read.estimated_spans),
                                          ("estimated dates", read.estimated_spans, estimated)):
                for start, end in (period for span in spans for period in subtract_periods(span, covering)):
                    if end - start > TOLERANCE_S:
                        self.report("wrong_timeline", read.time, read.camera,
                                    f"no block matches {end - start:.2f} s of {kind} from {start:.2f}")

    def check_holds(self) -> None:
        self.figures["confirmed_hold_calls"] = sum(call.status in (200, 404) for call in self.record.hold_calls)
        for time, detail in find_hold_errors(self.record.hold_calls):
            self.findings["wrong_hold"].append(f"at {time - self.window[0]:.2f} s: {detail}")
        if self.record.expiring_cameras:
            remaining = {(read.camera, block.id) for read in self.record.final_reads for block in read.blocks}
            saved = {(event["camera"], event["block"]) for event in self.history["saved"]}
            self.figures["expired_blocks"] = len(saved - remaining)
            if saved <= remaining:
                self.findings["no_expiry"].append("no block has expired, so the hold was not tested")

    def measure_date_error(self, frame: FrameId, utc: float) -> float:
        """Returns the distance of `utc` from the period between the frame's scheduled and actual sending."""
        date, source = utc - self.record.utc_offset_s, self.record.source
        return date - min(max(date, source.get_scheduled_time(frame)), source.get_send_time(frame))

    def check_dates(self) -> None:
        """Blocks of both streams are dated within 1 s."""
        for block in self.list_blocks():
            error_s = self.measure_date_error(block.frames[0], block.capture_utc) if block.frames[0] else 0
            self.figures["max_date_error_s"] = max(self.figures.get("max_date_error_s", 0), abs(error_s))
            if abs(error_s) > 1:
                self.report("wrong_date", self.get_capture_time(block), block.camera,
                            f"block {block.id} is dated {error_s:+.1f} s off")

    def check_backfill(self, session_tail_s: float = 0) -> None:
        """The archive has every frame in the end, but for those that a fault of the camera node itself destroyed.

        A node that stops on purpose may not have read its session's last `session_tail_s`.
        """
        archived = {frame for read in self.record.final_reads for block in read.blocks for frame in block.frames}
        for session, camera in self.session_cameras.items():
            if session in self.record.source.substream_sessions or camera in self.record.expiring_cameras:
                continue
            node = f"camera:{camera} "
            exempt = [(start - 4, end) for start, end in self.find_fault_periods(node, ["kill"])]
            exempt += [(0, end) for _, end in self.find_fault_periods(node, ["wipe", "rollback"])]
            last_time = self.record.source.send_times[session][-1]
            exempt += [(last_time - session_tail_s, last_time)] if session_tail_s else []
            lost_times = [time for number, time in enumerate(self.record.source.send_times[session])
                          if self.window[0] < time < self.window[1] and (session, number) not in archived and
                          not any(start < time < end + TOLERANCE_S for start, end in exempt)]
            if lost_times:
                kind = "slow_backfill" if camera in self.record.backfilling_cameras else "footage_lost"
                self.report(kind, lost_times[0], camera, f"{len(lost_times)} frames are not in the archive")

    def find_shed_periods(self, camera: int) -> list[Period]:
        block_ids = {event["block"] for event in self.history["sent"] if event["camera"] == camera and event["shed"]}
        return [(event["capture_us"] / 1e6 + self.history_offset_s,
                 (event["capture_us"] + event["duration_us"]) / 1e6 + self.history_offset_s)
                for event in self.history["captured"] if event["camera"] == camera and event["block"] in block_ids]

    def find_outages(self, camera: int) -> list[Period]:
        """Returns the periods in which `camera` was stopped or had no radio path."""
        changes = pairwise(event for event in self.history["reachable"] if event["camera"] == camera)
        return self.find_fault_periods(f"camera:{camera} ", STOPPING_ACTIONS) + [
            (self.get_event_time(event), self.get_event_time(following))
            for event, following in changes if not event["reachable"]]

    def measure_main_stream_gaps(self) -> None:
        """For the viewer of whole blocks that fails over. Promise 5 counts either stream, so these are only figures."""
        events: dict[int, list[LiveEvent]] = defaultdict(list)
        for connection in self.record.connections:
            for event in connection.events if connection.viewer == "failover" else []:
                events[event.camera].append(event)
        gaps_s, whole_gaps_s, live_s = [0.0], [0.0], 0.0
        for camera in range(len(self.record.final_reads)):
            live = [(self.get_capture_time(event.block), self.get_capture_time(event.block, -1) + 0.08)
                    for event in events[camera] if event.block and event.time - event.earliest_capture_time <= 2]
            live_s += self.window[1] - self.window[0] - measure_uncovered_time(self.window, live)
            shed_periods = self.find_shed_periods(camera)
            for gap in subtract_periods(self.window, live + self.find_outages(camera)):
                whole_gaps_s.append(gap[1] - gap[0])
                gaps_s.append(measure_uncovered_time(gap, shed_periods))
        self.figures["longest_gap_s"] = max(gaps_s)
        self.figures["longest_gap_with_shed_s"] = max(whole_gaps_s)
        self.figures["live_ratio"] = live_s / (self.window[1] - self.window[0]) / len(self.record.final_reads)

    def check_decoding(self) -> None:
        """Promise 4, over the blocks that were sent live. The archive also has those that backfill repeated."""
        sent = {(event["camera"], event["block"]) for event in self.history["sent"]
                if not event["shed"] and self.window[0] < self.get_event_time(event) < self.window[1]}
        decoded = {(event["camera"], event["block"]) for event in self.history["decoded"]
                   if event["block"] in self.blocks[event["camera"]]}
        decoded_count, sent_count = len(sent & decoded), len(sent)
        self.figures["decoded_ratio"] = decoded_count / max(sent_count, 1)
        if self.figures["decoded_ratio"] < 0.99:
            self.findings["undecoded"].append(f"{decoded_count} of {sent_count} blocks were decoded")
