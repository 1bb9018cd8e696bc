# Compression and differences

## The problem

With the link full, the only way under the wire floor is to send fewer bytes. `night-mixed.toml` has memory that LZ4 halves, and a target of 0.65 of the floor. `night.toml` has memory that nothing shrinks, and must not get slower.

## Which compressor

One core of an AMD EPYC with AVX-512, on the stand-in guest's two kinds of content, in blocks of 32 KiB. Best of five passes over 16 MiB, in a throw-away program.

| Library | Mixed: size | Packs, GB/s | Unpacks, GB/s | Random: tries, GB/s |
| --- | --- | --- | --- | --- |
| lz4_flex | 0.498 | 0.60 | 2.3 | 7.0 |
| liblz4 | 0.498 | 0.59 | 2.8 | 5.8 |
| **liblz4, acceleration 4** | 0.499 | 0.84 | 2.9 | 5.8 |
| zstd, level 1 | 0.424 | 0.30 | 1.1 | 1.3 |

Blocks of 256 KiB were slower (0.68 GB/s) and no smaller. Single pages were as fast on mixed content, and half as fast at finding that random content does not shrink. zstd would win on a slow link, but needs ten cores to fill 10 Gb/s.

## Off, on or adaptive

Adaptive packed a slice only if it would have had to wait for the link, so that packing could never leave the link idle. All forms but off give up on memory that does not shrink, and then try a block now and again.

Measured with the copy as of commit a544e87, which has every rival behind a `TRY_*` variable, with `stillpoint lab run scenarios/NAME.toml --json` on a quiet 32-core AMD EPYC virtual machine (AVX2, no AVX-512) whose memory had been touched once. Each number is one run; where there are several, all are given.

| Scenario | Packing | `ratio` | Wire, GB | Engine CPU, s |
| --- | --- | --- | --- | --- |
| `night-mixed` | Off (`TRY_PACK=0`) | 1.049 | 16.69 | 85 |
| `night-mixed` | Adaptive (no variable) | 0.718, 0.728 | 11.1, 10.8 | 74, 73 |
| `night-mixed` | On (`TRY_PACK=1`) | 0.686, 0.715 | 8.3, 8.3 | 70, 71 |
| `night` | Adaptive | 1.049, 1.052, 1.053 | 16.69 | 87, 86, 87 |
| `night` | On | 1.049 | 16.69 | 86 |

**On won, against my guess.** I had taken packing for a cost to be paid only when the link is the limit. But a byte that is packed away skips TLS and TCP on both hosts, and those cost more than LZ4 does. So sending a slice plain to use an idle link took more CPU than it saved, on a machine that was short of CPU. On is also simpler, and it works when no link limit is set and the real network is slow, which adaptive could not see.

The margin is thin, though. Five later runs of on, on another machine of the same kind, gave 0.69 to 0.77, which spans both rows. The bytes saved and the simpler rule are the firmer reasons.

The one exception is the final pause on a fast link, where a few pages cross sooner than one core packs them. That was reasoned, not measured.

The first version stopped packing a slice at its first block that did not shrink. A test with runs of both kinds of page saved under a tenth where half of the pages were nearly empty. Real memory is like that, so now each block is judged alone.

## Differences

A page that crosses again can go as its XOR with the bytes sent before, which LZ4 then shrinks if the write was small. The source has to keep those bytes. On keeps every page that it sends, up to 1 GiB, and adaptive only those that it has seen written.

| Scenario | Differences | `ratio` | Wire, GB | Engine CPU, s | Longest stall, ms |
| --- | --- | --- | --- | --- | --- |
| `hot` | Off | 1.098, 1.109 | 6.49, 6.52 | 22, 28 | 7.9, 9.8 |
| `hot` | On (`TRY_DIFFERENCES=1`) | 1.123 | 6.49 | 28 | 8.1 |
| `hot` | Adaptive (`TRY_DIFFERENCES=2`) | 1.073, 1.092 | 6.33, 6.39 | 25, 34 | 9.6, 14.2 |
| `night` | Off | 1.049, 1.052, 1.053 | 16.69 | 87, 86, 87 | |
| `night` | On | 1.196 | 16.65 | 107 | |
| `night` | Adaptive | 1.057 | 16.69 | 88 | |

**Off won.** Adaptive differences take 2% off `hot`, from the one guest that writes 32 bytes at a time, and nothing off `night`. For that the source needs a second copy of each working set (512 MiB here), at a time when nobody has reserved the room, and a fifth more CPU. Sending hot pages last has already removed most of what differences could save.
