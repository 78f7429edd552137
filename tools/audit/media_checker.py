"""Checks early frames, recovered blocks, substreams and evidence exports against the RTSP source."""

import hashlib
import io
import json
import math
import subprocess
import zipfile
from collections import defaultdict
from typing import Any

from api_clients import ArchiveRead, MediaEvent, ZipExport, parse_utc, split_mp4_frames
from record_checker import TOLERANCE_S, RecordChecker, is_successor, subtract_periods
from rtsp_camera import FRAME_RATE, FrameId


class MediaChecker(RecordChecker):
    def check_media(self) -> None:
        """Promises 1 and 2 for each stream: early frames are a prefix of their block, and no frame is shown twice."""
        media = self.record.media
        self.figures["early_frames"] = sum(not event.is_complete for event in media)
        self.figures["substream_blocks"] = sum(event.is_complete and event.is_substream for event in media)
        self.figures["recovered_blocks"] = sum(event.is_recovered for event in media)
        whole_frames = {(camera, False, block.id): block.frames
                        for camera, blocks in self.blocks.items() for block in blocks.values()}
        for event in media:
            if event.is_complete:
                whole_frames.setdefault((event.block.camera, event.is_substream, event.block.id), event.block.frames)
        shown_times: dict[tuple[int, bool], float] = defaultdict(float)
        for event in media:
            block, first = event.block, event.block.frames[0]
            stream = block.camera, event.is_substream
            expected = whole_frames.get((*stream, block.id), block.frames)
            if (not first or not self.has_source_frames(block, event.is_substream) or
                    block.frames != expected[:len(block.frames)] or
                    (event.is_complete and not len(block.frames) == len(expected) == block.frame_count)):
                self.report("corrupt", event.time, block.camera, f"{event} differs from {expected}")
                continue
            self.check_age(event)
            if not event.is_recovered and event.held_frame_count < len(block.frames):
                if self.get_capture_time(block, event.held_frame_count) <= shown_times[stream]:
                    self.report("out_of_order", event.time, block.camera, f"{event} follows a later frame")
                shown_times[stream] = self.get_capture_time(block, -1)
        for (camera, is_substream, block_id), frames in whole_frames.items():
            previous = whole_frames.get((camera, is_substream, block_id - 1))
            if is_substream and previous and not is_successor(previous[-1], frames[0]):
                self.report("unreported_missing", self.window[0], camera,
                            f"substream block {block_id} has {frames[0]} after {previous[-1]}")

    def check_age(self, event: MediaEvent) -> None:
        capture_time = self.get_capture_time(event.block, 0 if event.is_complete else -1)
        error_s = event.earliest_capture_time + (0 if event.is_complete else event.capture_offset_s) - capture_time
        self.figures["max_understated_age_s"] = max(self.figures.get("max_understated_age_s", -math.inf), error_s)
        if error_s > 0.1:
            self.report("understated_age", event.time, event.block.camera, f"by {error_s:.2f} s in {event}")

    def check_freezes(self) -> None:
        """Promise 5 for the picture: a frame of either stream counts if it is live and its GOP so far has arrived."""
        source = self.record.source
        received: set[FrameId | None] = set()
        shown = defaultdict(list)
        for event in self.record.media:
            received.update(event.block.frames)
            frame = event.block.frames[0]
            while frame and frame in received and not source.is_keyframe(frame):
                frame = FrameId(frame.session, frame.number - 1)
            if frame in received and not event.is_recovered and event.time - event.earliest_capture_time <= 2:
                shown[event.block.camera].append((self.get_capture_time(event.block),
                                                  self.get_capture_time(event.block, -1) + 0.08))
        freezes_s = [0.0]
        for camera in range(len(self.record.final_reads)):
            for start, end in subtract_periods(self.window, shown[camera] + self.find_outages(camera)):
                freezes_s.append(end - start)
                if end - start > 5:
                    self.report("slow_reroute", start, camera, f"no picture of either stream for {end - start:.1f} s")
        self.figures["longest_freeze_s"] = max(freezes_s)

    def check_export_part(self, export: ZipExport, part: dict[str, Any], data: bytes) -> list[FrameId]:
        """The hash and the date are right, each frame keeps its capture time, and exactly the holes are listed."""
        identified = list(map(self.record.source.identify_frame, split_mp4_frames(data)))
        self.check_frame_sequence(part["file"], export.time, export.camera, identified)
        frames = [frame for frame in identified if frame]
        timestamps_s = list(map(float, subprocess.run(
            ["ffprobe", "-v", "error", "-show_entries", "packet=pts_time", "-of", "default=nw=1:nk=1", "-"],
            input=data, check=True, capture_output=True).stdout.split()))
        if hashlib.sha256(data).hexdigest() != part["sha256"] or len(timestamps_s) != len(frames):
            self.report("corrupt", export.time, export.camera, f"{part['file']} has a wrong hash or frame count")
            return frames
        dates = [parse_utc(part["begin"]) + timestamp_s - timestamps_s[0] for timestamp_s in timestamps_s]
        error_s = max(map(self.measure_date_error, frames, dates), key=abs)
        self.figures["max_export_date_error_s"] = max(self.figures.get("max_export_date_error_s", 0), abs(error_s))
        if abs(error_s) > 1:
            self.report("wrong_date", export.time, export.camera, f"{part['file']} has a frame {error_s:+.2f} s off")
        holes = [(dates[index - 1] + 1 / FRAME_RATE, dates[index]) for index in range(1, len(frames))
                 if not is_successor(frames[index - 1], frames[index])]
        gaps = [(parse_utc(gap["begin"]), parse_utc(gap["end"])) for gap in part["gaps"]]
        for periods, others in ((holes, gaps), (gaps, holes)):
            if any(end - start > TOLERANCE_S for period in periods for start, end in subtract_periods(period, others)):
                self.report("wrong_manifest", export.time, export.camera, f"{part['file']} lists {gaps}, not {holes}")
        return frames

    def check_zip_exports(self) -> None:
        self.figures["zip_exports"] = len(self.record.zip_exports)
        for export in self.record.zip_exports:
            with zipfile.ZipFile(io.BytesIO(export.data)) as files:
                manifest = json.loads(files.read("manifest.json"))
                read = ArchiveRead("export.zip", export.camera, parse_utc(manifest["begin"]),
                                   parse_utc(manifest["end"]), export.time, manifest["complete"])
                for part in manifest["parts"]:
                    read.frames += self.check_export_part(export, part, files.read(part["file"]))
            self.check_read(read)
