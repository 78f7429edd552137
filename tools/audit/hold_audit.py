"""Adds, lists and releases holds at every gateway, and checks that the answers fit one order of the changes."""

import asyncio
import math
import random
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import aiohttp

from api_clients import CONNECTION_ERRORS, Clients, HoldCall, format_utc, parse_utc

# Exceeds the gateway's own timeouts for its two rounds.
CALL_TIMEOUT = aiohttp.ClientTimeout(total=11)


async def call_gateway(clients: Clients, gateway: str, method: str, hold: dict[str, Any]) -> HoldCall:
    call = HoldCall(method, hold)
    clients.record.hold_calls.append(call)
    url = f"{gateway}/api/v1/holds" + (f"/{hold['id']}" if method == "DELETE" else "")
    body = {key: value for key, value in hold.items() if key != "id"} | {"request_id": hold.get("name")}
    with suppress(*CONNECTION_ERRORS):
        async with clients.session.request(method, url, json=body if method == "POST" else None,
                                           timeout=CALL_TIMEOUT) as response:
            call.reply = await response.json()
            call.status, call.end_time = response.status, time.monotonic()
    return call


async def add_hold(clients: Clients, generator: random.Random, name: str, cameras: list[int],
                   duration_s: float) -> dict[str, Any]:
    """Repeats the request at random gateways until one confirms it. The hold is centered on the present."""
    utc = time.monotonic() + clients.record.utc_offset_s
    hold = {"name": name, "cameras": cameras, "begin": format_utc(round(utc - duration_s / 2)),
            "end": format_utc(round(utc + duration_s / 2))}
    while (call := await call_gateway(clients, generator.choice(clients.gateways), "POST", hold)).status != 200:
        await asyncio.sleep(0.2)
    return hold | {"id": call.reply["id"]}


async def change_holds(clients: Clients, generator: random.Random) -> None:
    """Also repeats requests for released holds, which must stay released."""
    holds: list[dict[str, Any]] = []
    while True:
        cameras = sorted(generator.sample(range(clients.camera_count), 2))
        holds.append(await add_hold(clients, generator, f"{generator.getrandbits(64):x}", cameras, 2))
        await call_gateway(clients, generator.choice(clients.gateways), generator.choice(["DELETE", "DELETE", "POST"]),
                           generator.choice(holds))
        await asyncio.sleep(0.3)


async def list_holds(clients: Clients, gateway: str) -> None:
    while True:
        await call_gateway(clients, gateway, "GET", {})
        await asyncio.sleep(0.3)


def describe_hold(hold: dict[str, Any]) -> tuple[list[int], float, float]:
    return hold["cameras"], parse_utc(hold["begin"]), parse_utc(hold["end"])


def find_hold_errors(calls: list[HoldCall]) -> Iterator[tuple[float, str]]:
    """Yields times and descriptions. A change that no gateway has confirmed may take effect at any later time."""
    requested = {call.hold["name"]: call.hold for call in calls if call.method == "POST"}

    def find_first_times(method: str, statuses: tuple[int, ...] = ()) -> dict[str, float]:
        """By name: the first request's start, or with `statuses`, the first such response's arrival."""
        times = dict.fromkeys(requested, math.inf)
        for call in calls:
            if call.method == method and (not statuses or call.status in statuses):
                name = call.hold["name"]
                times[name] = min(times[name], call.end_time if statuses else call.start_time)
        return times

    add_times = find_first_times("POST", (200,))
    release_start_times, release_times = find_first_times("DELETE"), find_first_times("DELETE", (200, 404))
    for call in calls:
        if call.status == 404 and call.end_time < release_start_times[call.hold["name"]]:
            yield call.start_time, f"{call.method} does not know the unreleased hold {call.hold}"
        if call.status != 200:
            continue
        holds = call.reply["holds"] if call.method == "GET" else [call.reply]
        names = [hold["name"] for hold in holds]
        if len(set(names)) != len(names):
            yield call.start_time, f"a hold is listed twice in {names}"
        for hold in holds:
            if hold["name"] not in requested or describe_hold(hold) != describe_hold(requested[hold["name"]]):
                yield call.start_time, f"nobody requested {hold}"
            elif release_times[hold["name"]] < call.start_time:
                yield call.start_time, f"{call.method} returns the released hold {hold}"
        for name in requested.keys() - names if call.method == "GET" else ():
            if add_times[name] < call.start_time and call.end_time < release_start_times[name]:
                yield call.start_time, f"the list lacks the confirmed hold {name}"
