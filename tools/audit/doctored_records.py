"""Checks the audit itself: each single falsification of a real record must add a finding."""

import copy
import io
import json
import zipfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from api_clients import Record, ZipExport, format_utc, parse_utc
from media_checker import MediaChecker

# A name, the check, the finding that it must report, and the fields that replace the record's.
Edit = tuple[str, Callable[[MediaChecker], None], str, dict[str, Any]]


def generate_media_edits(record: Record) -> Iterator[Edit]:
    check = MediaChecker.check_media
    early = next(event for event in record.media if not event.is_complete and event.held_frame_count == 1)
    first_frame = early.block.frames[0]
    for name, frame in (("wrong byte in an early frame", None), ("frame twice in a block", first_frame)):
        block = replace(early.block, frames=(first_frame, frame))
        yield name, check, "corrupt", {"media": [replace(early, block=block)]}
    yield "repeated early frame", check, "out_of_order", {"media": [early, early]}
    yield "understated age", check, "understated_age", {"media": [replace(early, earliest_capture_time=early.time + 1)]}
    # Another camera may be unreachable throughout, which excuses its freeze.
    camera = Counter(event.block.camera for event in record.media).most_common(1)[0][0]
    yield "no picture of one camera", MediaChecker.check_freezes, "slow_reroute", {
        "media": [event for event in record.media if event.block.camera != camera]}

    blocks = [event for event in record.media
              if event.is_substream and event.is_complete and not event.is_recovered and event.block.camera == 0]
    yield "substream as main stream", check, "corrupt", {"media": [replace(blocks[0], is_substream=False)]}
    yield "silent gap in the substream", check, "unreported_missing", {
        "media": [blocks[0], replace(blocks[2], block=replace(blocks[2].block, id=blocks[0].block.id + 1))]}
    yield "misdated substream", MediaChecker.check_dates, "wrong_date", {
        "media": [replace(blocks[0], block=replace(blocks[0].block, capture_utc=blocks[0].block.capture_utc + 2))]}


def generate_output_edits(record: Record) -> Iterator[Edit]:
    check = MediaChecker.check_streams
    stream = max((stream for stream in record.streams if stream.stream == "main"), key=lambda item: len(item.frames))
    yield "no first keyframe", check, "undecodable", {"streams": [replace(stream, frames=stream.frames[1:])]}
    yield "other stream", check, "wrong_stream", {"streams": [replace(stream, stream="substream")]}
    yield "repeated frames", check, "out_of_order", {"streams": [replace(stream, frames=stream.frames * 2)]}
    yield "repeated PTS", check, "out_of_order", {"streams": [replace(stream, timestamps=stream.timestamps * 2)]}
    yield "late frames", check, "late", {"streams": [replace(stream, times=[time + 2.5 for time in stream.times])]}
    yield "old snapshots", MediaChecker.check_snapshots, "stale_snapshot", {
        "snapshots": [replace(snapshot, age_s=0) for snapshot in record.snapshots]}
    connection = max(record.connections, key=lambda item: len(item.events))
    yield "repeated blocks", MediaChecker.check_connections, "out_of_order", {
        "connections": [replace(connection, events=connection.events * 2)]}
    yield "saved block omitted", MediaChecker.check_archive, "saved_omitted", {
        "reads": [], "final_reads": [replace(read, blocks=read.blocks[1:]) for read in record.final_reads]}


def generate_timeline_edits(record: Record) -> Iterator[Edit]:
    check = MediaChecker.check_timelines
    read = next(read for read in record.reads if read.footage_spans and read.camera not in record.expiring_cameras)
    yield "invented footage", check, "wrong_timeline", {"reads": [replace(read, footage_spans=[(1, 2)])]}
    yield "invented estimate", check, "wrong_timeline", {"reads": [replace(read, estimated_spans=[(1, 2)])]}
    marked_reads = [replace(final, blocks=[replace(block, is_date_estimated=True) for block in final.blocks])
                    for final in record.final_reads]
    yield "unmarked estimates", check, "wrong_timeline", {
        "reads": [read for read in record.reads if read.kind == "timeline"], "final_reads": marked_reads}


def generate_hold_edits(record: Record) -> Iterator[Edit]:
    calls = record.hold_calls
    listing = [call for call in calls if call.method == "GET" and call.status == 200][-1]
    release = next(call for call in calls if call.method == "DELETE" and call.status == 200)
    holds = listing.reply["holds"]
    for name, edited in (("lost holds", []), ("repeated holds", holds * 2), ("revived hold", [*holds, release.reply]),
                         ("changed holds", [hold | {"cameras": []} for hold in holds])):
        yield name, MediaChecker.check_holds, "wrong_hold", {
            "hold_calls": [*calls, replace(listing, reply={"holds": edited})]}


def replace_manifest_parts(export: ZipExport, edit: Callable[[dict[str, Any]], list[dict[str, Any]]]) -> ZipExport:
    output = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(export.data)) as files, zipfile.ZipFile(output, "w") as edited_files:
        manifest = json.loads(files.read("manifest.json"))
        manifest["parts"] = [edited for part in manifest["parts"] for edited in edit(part)]
        for name in files.namelist():
            edited_files.writestr(name, json.dumps(manifest) if name == "manifest.json" else files.read(name))
    return replace(export, data=output.getvalue())


def generate_export_edits(record: Record) -> Iterator[Edit]:
    edits: dict[str, Callable[[dict[str, Any]], list[dict[str, Any]]]] = {
        "corrupt": lambda part: [part | {"sha256": "0" * 64}],
        "wrong_date": lambda part: [part | {"begin": format_utc(parse_utc(part["begin"]) + 2)}],
        "wrong_manifest": lambda part: [part | {"gaps": [{"begin": part["begin"], "end": part["end"]}]}],
        "saved_omitted": lambda part: [],
    }
    export = max((export for export in record.zip_exports if export.camera not in record.expiring_cameras),
                 key=lambda item: len(item.data))
    for kind, edit in edits.items():
        yield f"export: {kind}", MediaChecker.check_zip_exports, kind, {
            "zip_exports": [replace_manifest_parts(export, edit)]}


def find_undetected_record_edits(checker: MediaChecker) -> Iterator[str]:
    """Raises an exception if the record lacks a kind of observation, since its checks would then pass vacuously."""
    record = checker.record
    for name, check, kind, fields in [*generate_media_edits(record), *generate_output_edits(record),
                                      *generate_export_edits(record), *generate_timeline_edits(record),
                                      *generate_hold_edits(record)]:
        doctored = copy.copy(checker)
        doctored.record, doctored.findings, doctored.figures = replace(record, **fields), defaultdict(list), {}
        check(doctored)
        if set(doctored.findings[kind]) <= set(checker.findings.get(kind, [])):
            yield name
