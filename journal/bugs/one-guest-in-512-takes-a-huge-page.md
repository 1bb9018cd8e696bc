# One guest in 512 takes 2 MiB more

**Symptom.** The test of an idle guest's footprint failed once in CI: 3,456 KiB of its own beside its memory, where 1,408 is usual.

**Cause.** The difference is one huge page. Of 600 guests of 0.5.1, 599 had 1,408 KiB, and one had a mapping of 2,304 KiB with `MADV_HUGEPAGE`.
That is mimalloc's page map, which its constructor makes in every process, although only controllers and swarms use it. Where the mapping begins on a boundary of 2 MiB, its first write takes a huge page.

**Wrong guesses.** Another setting of huge pages on CI's machine, and another linker there. It is the same machine.

| Option | Verdict |
| --- | --- |
| The crate's `no_thp` | It turns huge pages off for the whole process and its children, so also for guests' memory and QEMU. |
| A smaller page map | It must cover 47 bits. |
| Run the constructor only where mimalloc is used | Chosen. |

**Cost.** One call of a function that mimalloc does not publish; a version without it fails to link. A build that does not read `.cargo/config.toml`, such as `cargo install --git`, behaves as before.

**Test.** `footprint::a_process_that_does_not_use_mimalloc_does_not_start_it`. The program of 0.5.1 prints mimalloc's start there.
