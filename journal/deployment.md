# From a site list to running nodes

## The problem

An installation needed 2,405 hand-written pairs of files, with every link listed at both ends and every camera key on
every gateway. The only generator was the test bed's, which numbers nodes in file order and derives keys from a run's
secret. Nothing had run outside the test bed's supervisor.

## Identities and keys

| option | result |
| --- | --- |
| Number nodes in file order, as the test bed does | Rejected. Sorting the spreadsheet would give one camera's number, and so its footage, to another. |
| Hash the site's id into a number | Rejected. The frame format has 22 bits: among 20,000 relays, 48 collisions are expected. Gateways must also be numbered without gaps. |
| Derive every key from one master secret | Rejected. Replacing one camera's key needs a stored generation per camera anyway. |
| **A registry from id to number, with random keys** | Chosen. It is the one file to back up, and is synced before any node file is written. |

Three consequences were found while writing the tests:

- The projection's origin is in the registry too. The test bed counts from the south-west corner of the sites, so one new
  western site would have changed every `position_m`, and restarted the whole mesh.
- A missing row is an error until `--remove` names it. Otherwise a filter left on in the spreadsheet revokes cameras.
- Whether a node needs a reload or a restart is computed from its old and new files, not from the kind of edit. A key
  added later then defaults to the safe answer, a restart.

Each gateway gets a self-signed leaf certificate, not one from a generated authority. An authority is easier to import
into browsers, but its key, lying on a workstation, could then impersonate any site to every dispatcher.

## The plan check

**Single points of failure.** Articulation points of the link graph are wrong here, since cameras and gateways do not
forward. Removing each relay in turn is quadratic, so it serves as the test's reference. The product computes the
dominator tree from a root above the gateways. Boost's Lengauer-Tarjan recurses as deep as its search, so the iterative
algorithm on breadth-first order is used: the hop limit bounds its depth.

**Headroom.** The test bed's capacity bound counts only the links into the gateways, and so misses a single relay that
carries a side valley. The check finds the tightest of all cuts: a maximum flow with a capacity per transmitter, inside
Dinkelbach's iteration. A brute-force test over all relay subsets agrees on 30 random maps.

On a map whose 30 cameras lie behind a pass three relays wide, the check names those three relays. `simulate` ran it for
15 s, one seed, with the radio rate chosen for each load:

| load at the check's bottleneck | load at the gateways' links | viewable |
| --- | --- | --- |
| 0.5 | 0.06 | 100% |
| 0.6 | 0.07 | 100% |
| 0.7 | 0.09 | 100% |
| 0.8 | 0.10 | 55% |
| 1.0 | 0.12 | 50% |

The gateways' bound would have passed all five. Delivery falls steeply above 0.7, so `radio.max_load` defaults to 0.6.

## Site lists

68 variants of a CSV list, 48 of a GeoJSON one and 73 of the TOML files (separators, line ends, title rows, number forms)
produced no silent misreading. Two forms that spreadsheets really have were refused, and are now skipped and listed: a
row of units, and a row of totals. `n/a` in an optional cell was refused too.

Forest services write coordinates in degrees and decimal minutes, so GeographicLib's parser was added. It reads
`44-05-01` as 44 minus 5 minus 1, and `-121 W` as east; both are refused before it sees them.

A review of the errors found two faults in the keys file: a TOML syntax error could quote part of a secret, and an
unquoted password `1.50` was read as `1.5`.

## What running it found

The documentation said that a revoked camera's footage stays readable. In the first run in network namespaces, its
timeline and exports answered 404, because the API knew only the cameras that have keys. It now serves any camera that
has a site. The test compares an export byte for byte before the revocation, after it, and after replacing every key.

A reload had two faults. It logged "reloaded" while it ignored a changed key such as `video.source`; it now names those
keys. And a gateway parsed its file, which lists every site, on the protocol thread: 20 to 70 ms of CPU for the valley and
0.35 s at ten times that, against a socket buffer that holds about 50 ms. Another thread parses it now.

## Packaging

CPack makes the package from the same install rules as `cmake --install`, so the two cannot drift; a `debian/` directory
would add a second description of the build. Template units (`ridgeline-relay@17`) let a gateway and an archive node share
a host. The sandbox was tried under a real systemd in a virtual machine, since `systemd-analyze` cannot tell whether a
program survives its system call filter.

## Not done

- The plan check knows no terrain. An elevation model would replace the `links` column.

## Revocations that stay listed

`provision` compared each run with the one before, so a second run after `--new-mesh-key` listed nothing.

| option | verdict |
| --- | --- |
| Repeat the last run's actions if nothing changed | Loses the revocation as soon as any row is edited. |
| List every action until it is confirmed | A script written for 0.4.0 never confirms, and would repeat every restart for good. |
| Let each node decide on a reload | Needs a session to all 2,400 hosts for each change. |
| **Collect all actions in `pending/`, and repeat only revocations in the output** | Old scripts behave as before, except that they cannot miss a revocation. |

A revocation is any value of `keys.toml` that is changed or gone, so it covers accounts and roles too. The pending file is
written before the node's files.

## The time of `check-plan`

It solves one parametric minimum cut for each gateway's failure. On 24,000 sites with 20 gateways, on a loaded host:

| solver | time |
| --- | --- |
| Boykov-Kolmogorov, from zero flow | 6.3 s |
| The same from the previous flow (dynamic graph cuts) | 6.0 s, for 60 more lines |
| Boost's push-relabel | 19.7 s |
| **The first, with the cases on all cores** | 1.4 s on 32 cores, with the same results |

The warm start fails because the bottleneck is the ring around all gateways: a failed gateway's share spreads over the
whole mesh, so the work is not local. The CPU time therefore still grows with sites times gateways. 100,000 dense relays
aborted after 12 s under 4 GiB; a limit of 3 million links now refuses them in 1 s.

## Dead relays

Neighbors report a failed link within seconds, but only one that carried traffic, and weather fails links too. Every relay
already reports each 30 s, so a gateway calls it down after 95 s of silence. That costs no airtime and covers idle relays,
which are the detours that the next failure needs.

## MediaMTX

MediaMTX cannot pull MPEG-TS over HTTP, so each path runs `ridgeline watch`, which also fails over between gateways, into
`ffmpeg -c copy`. The plain path is the recorder's: a video management system that pulls all 400 cameras would otherwise
make every camera watched, and so none.

## Rotating the mesh key

Only the last option was built; the others were rejected on paper.

| option | verdict |
| --- | --- |
| Switch at an agreed time | Relays have no wall clock. |
| Learn each neighbor's key, and beacon with both | Saves one rollout, but adds link state and doubles beacons. |
| **Accept, send, refuse: three reloads** | A node's files are its whole state, so a reboot changes nothing. |

A queued packet stores its payload's keyed digest, which a change of key invalidates. While a node has two keys, it
therefore hashes the payload for each tag: three or four hashes for a forwarded packet instead of one. With one key, the
only addition is a branch. A mismatch is logged after 3 s and three frames without an authentic one, since corruption
fails single tags all the time.

## Sensors

A sysfs read can wait for an I2C or ACPI device, so a thread reads them every 10 s. The test bed's nodes do not start it,
so its CPU and memory figures omit that thread. The 9 bytes travel in the reports and heartbeats that already exist.
