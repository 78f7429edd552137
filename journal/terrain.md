# Terrain

**Problem.** On 3,000 km² of the Cévennes, with 2,402 sites on summits, a separate check found 35% of the 27,804 links that `check-plan`
assumed to be obstructed. It turned +12% of headroom into −7%. A third of the ground was unseen, and only a third of the 16 nearest
cameras that the console listed for a spot could see a plume of 50 m there. One bearing gave no position.

## Decisions

| choice | reason | rejected |
| --- | --- | --- |
| libgeotiff, libtiff and PROJ; libarchive for SRTM | They read any projection, and only `ridgeline` links them | GDAL: Debian 12's `libgdal-dev` needs Boost 1.74, which conflicts with 1.81 |
| One grid of latitude and longitude, on the finest file's pixels | Copernicus and SRTM are not resampled, which would lower summits | A projected grid |
| `provision` writes that grid, and the gateway computes | One file of 9 MB serves the relief, the console and the API, and detections will need positions at the gateway | Elevation tiles for the browser; thousands of prerendered tiles to copy |
| Masts and tilts are in that file | No change of the registry or of `node.toml`, and no restart | |
| A later `provision` reuses the file | A forgotten option would restore 10,000 obstructed links, and restart every node | A required option |
| A listed link stays, with a warning | A survey knows more than a model with canopy | |
| Estimates shortlist 15 summits, and the real checks measure those that can rank | A linear program for each of about 20,000 summits would take hours | Estimates alone, whose figures a second run would contradict |

## What failed

- **Equal steps along a ray.** With one sample per cell, a ridge one cell wide hid 57 m of a plume instead of 113 m. Paths are now sampled where
  they cross a row or a column, which obstructed 49 more links. Coverage keeps equal steps, so it is slightly optimistic.
- **A height error of 5 m at any distance.** It exceeds a mast's height at 95%, so every region began at the camera's foot. The error now grows up to 500 m.
- **Estimating a relay's relief by its distance to the bottleneck's receiver.** It chose summits that few upstream sites reach, and missed a test's
  25% (22%). The estimate now counts those links.
- **A margin for coarse cells** was not needed. The Cévennes averaged to 90 m give 351 falsely clear links, and 596 falsely obstructed.

## Measured

SPLAT! 1.4.2 ran with `-f 5800 -m 1.333 -fz 60` and masts of 10 m, on random links. It takes the nearest cell where we interpolate.

| terrain | links | agreement | obstructed only here | only in SPLAT! |
| --- | --- | --- | --- | --- |
| Cévennes, Copernicus at 30 m | 500 | 96.8% | 14 | 2 |
| Pyrenees, SRTM at 90 m | 1,000 | 94.7%, short of the aim of 95% | 16 | 37 |

`tools/compare_with_splat.py` repeats this. The likely cause at 90 m is that SPLAT!'s flat cells widen every crest; that was not checked link by link.

The separate check's figures were 35% obstructed, and for the ground and a plume 32% and 11% unseen. Ours are 36%, 35% and 12%; our area includes the rim.

| on a busy host | time |
| --- | --- |
| `check-plan --terrain`, 2,405 sites | 0.9 to 1.0 s on 32 cores, 4.2 s on one; 200 MB |
| The same with 8,613 sites on 64,000 km², from twelve tiles | 26 s, 148 CPU-s, 1 GB; 11 s without terrain. It was 75 s while all 15 summits got a linear program |
| `provision --terrain` | 1.1 s |
| Sightlines within 20 km, and for all 400 cameras | 30 ms, 100 ms |
| A position; a relief tile | 8 to 23 ms; 70 ms |

**Positions from one camera.** 1,000 random visible points within 10 km, with normal errors in both angles, through the API. The truth uses the same
elevations, so this tests the geometry and not the model.

| error of the angles | inside the region | median error | median radius, at 5.0 km |
| --- | --- | --- | --- |
| 1°, which the console assumes | 96.5% | 580 m | 4.7 km |
| 0.2° | 96.8% | 87 m | 1.2 km |

## What stands in the way

The tilt's error dominates a position, since lines of sight graze the ground. Calibrating each camera against the skyline would give the second row.
No real fire has been located: the lookout pictures that we have give no positions.

Next: that calibration; terrain in the demo and in the simulator's links; a chain of two relays for a gap that one cannot bridge; the unseen
ground as a layer of the console. A network of a whole state exceeds 2²⁷ cells of 30 m, and needs a sparse grid to keep its resolution.
