# ARM and small packages

## The problem

One amd64 package held every role, the console and the test bed, and needed the `ffmpeg` program. Hilltops run small ARM boards. An
earlier trial had shown that the code builds there with two patches, and that video crosses it under QEMU. No release had run under systemd.

No ARM board was available, so every ARM figure here is from emulation.

## Decisions

The rejected options were weighed on paper, unless they have a figure.

**The whole package stays whole.** Making `ridgeline` depend on `ridgeline-relay` would break the documented `apt install ./ridgeline_*.deb`,
since there is no repository. So the small packages conflict with it. Each has its own copy of the `sysusers` and `sysctl` files, which
avoids a third, common package. Removing a package stops its nodes, and a stopped hilltop is unreachable, so an installation now starts the enabled units.

**The libraries of another architecture**

| option | verdict |
| --- | --- |
| Multiarch packages on the host | Needs equal versions on both architectures, and can remove the host's packages. |
| A native build under QEMU | Needs a binfmt handler, and emulates the compiler. |
| A sysroot of only the hilltop's libraries | Needs a second list of directories and dependencies in CMake. |
| **A sysroot of every library, from apt with its own state** | 45 s and 0.5 to 0.6 GB each. CMake configures the whole tree as usual, and builds one target. |

**What a relay compiles.** Its configuration parser linked the whole archive for one file, and its process the test bed's emulator.
`archive_placement` is now a library of its own, which drops 57 files. The small packages omit the test bed's hooks, which drops 50 more from a relay,
so `ridgeline up` and the demo need the whole package. From nothing, arm64 takes 11 CPU-minutes and armhf 5, on a loaded host.
All three architectures were also built by an unprivileged user with `sudo` in a minimal Debian 12 from `debootstrap`.

**The host's small packages** reuse the whole package's build directory, where only one object file differs. A second directory with ccache
was tried first, and compiled everything again: with debug information, ccache hashes the working directory.

**The payload hash** keeps `__uint128_t` where it exists, because it limits a gateway. armhf uses four 32-bit products, and x86 tests both forms.

## The same formats everywhere

A `size_t` in a format cannot be found by a static assertion: it is the same type as `uint64_t` on arm64, and as `uint32_t` on armhf. So
`ByteWriter::write` and `ByteReader::read` were marked deprecated for one compilation, which makes GCC print the type at every call. In the relay's
directories, 22 calls differ in type between arm64 and armhf. All 22 pass their width, of at most 3 bytes. `-Wconversion`
reports 11 more lines on armhf than on arm64; their values are bounded, or belong to a gateway. The ARM builds have a signed `char` and no fused multiply-add, as x86 has.

Under QEMU, the wire, fountain, spool and clock history tests passed on arm64 (106), and the wire and core tests on armhf (38). They ran once.
CI has the mixed mesh, whose packets all cross both ARM relays: video, calls, a key rotation and a release's image.

## What failed

The first two faults passed the first version of the mixed mesh's test, in which video was bit-exact and every call worked.

- **The armhf relay never slept.** The sizing run showed 60 to 67% of a core against arm64's 7%. With `_TIME_BITS=64` and `_FORTIFY_SOURCE`, glibc 2.36 calls
  the `ppoll()` for 32-bit times, which reads the upper half of the seconds as the nanoseconds. That would have drained a real battery too. Without
  fortification, it takes 7.2%. The test now compares the two relays' system calls: 454,407 against 5,077 before the fix.
- **The arm64 camera node could not start under its unit.** Debian's ISA-L for arm64 has text relocations, which `MemoryDenyWriteExecute` forbids, and there is no static library.
  That setting is now off in this unit. It protected little, since releases need `memfd_create` and `execveat`. A NEON kernel of our own would
  restore it, but could not be timed here.
- A release of `dist/programs/*/*` included an amd64 program of an earlier build, which no longer understood the gateway. Each build now replaces `dist/`.
- A 64-bit `time_t` does not carry armhf past 2038 ([480](bugs/bug-480-armhf-after-2038.md)).

## Releases in a mixed fleet

A manifest already listed one program for each role and ELF machine, and a node without one passed the image on. But canaries and the halt counted by role.
In a model of 400 nodes, of which 16 had a processor whose program was broken, with 10 seeds for each role:

| | rollouts that halted | nodes that ran the broken program |
| --- | --- | --- |
| By role | 6 of 20 | 10 to 16 in 16 rollouts, and 1 in four |
| By role and machine | 20 of 20 | 1 |

Every node still receives and stores all programs: 12.8 MB for five. An image for each architecture would not cross a relay of another.
A fleet with fewer architectures should release only those.

## Under systemd

qemu-user cannot show a release, since the host's kernel refuses to execute the new ARM program, and it applies no unit. `.ci/run systemd` therefore boots
Debian's arm64 and armhf kernels with systemd 252, and installs the packages. A filtered system call kills the node there, so none can fail unnoticed.

One release of five programs reached the chain of four nodes in 36 s, and ran again after a power loss. A release that crashed or hung only on armhf reverted after
three starts. A hang costs three revert timeouts, for which the nodes behind that relay are cut off. No system call was filtered. The replacement of a package with
0.8.0's scripts by the small ones was tried once, by hand.

Its tests take 8 minutes on a loaded host, so a plain `.ci/run` omits that stage. The amd64 units, and the gateway's and the archive's, did not run in it.

## Sizing

| node | program, MB | memory, MB | x86 core |
| --- | --- | --- | --- |
| Relay, amd64 | 3.0 | 3.3 | 1.6% |
| Relay, arm64 | 2.6 | 2.7† | 5.6%† |
| Relay, armhf | 1.8 | 2.3† | 7.2%† |
| Camera, amd64 | 2.9 | 44 | 0.6% |
| Camera, arm64 | 2.6 | 40† | 2.3%† |

† Only under QEMU. Relays carried ten cameras of 1.4 Mbit/s with 10% loss; ARM's memory is with one.

The table has the median of three intervals of 20 s, on an AMD EPYC with a load average of 70 on 32 cores. Ten cameras sent a 720p
file of 1.4 Mbit/s through a chain of relays on loopback, which lost 10%. ARM's CPU time includes qemu-user's, and says little about a board.
ARM's memory is from the virtual machines, with one camera, since qemu-user adds over 20 MB.

## Not done

- A plain `.ci/run` was not timed with the stage `arm`, which runs beside the others with a low priority for its compilers.
- A real board, a radio's own firmware, MIPS, and an RTSP camera on ARM.
- A camera node's 160 MB of libraries are mostly dependencies of FFmpeg's codecs, such as ICU and codec2, which it never calls.
- The launcher reads a whole image into memory, so a relay's peak is 15 MB instead of 3.
