# The checksum is a sum

## The problem

Before commit, the destination has to show that its memory equals the source's at the final pause.
That check sits inside the blackout. Reading all memory runs at 87 GB/s on 16 threads here, which
is 0.4 s for a 32 GiB guest against a blackout of 5 ms. So both sides must already know the answer
when the guest stops.

## The options

| Option | Cost in the blackout | Cost of a 64-byte write | |
| --- | --- | --- | --- |
| Hash all memory at the pause | 0.4 s at 32 GiB, by the rate above | none | too slow |
| A hash for each page, kept by the engine as it copies | the last pages only | none | checks the link, not the copy |
| A sum of page hashes, kept by the writers | none | two hashes of 4 KiB | 64 times the work |
| A sum of word hashes, kept by the writers | none | two hashes of 64 bytes | **chosen** |

Only the last was built; the others were reasoned about. The second is tempting because the guest
need not help. But the engine hashes what it *read*, so a page that the dirty log missed hashes the
same on both sides, and that is the very bug that the check exists for.

## The hash

A word `v` adds `p ^ p >> 29`, where `p = (v ^ v >> 32) * key` and the key is odd and comes from the
address.

- Zero adds nothing, so a new destination starts right, and skipped pages need no work.
- At one address the hash is a bijection, so one wrong word always shows.
- The last shift makes it non-linear. Without it the sum is a dot product, in which errors cancel.
- Keys step by a constant within a page, so the loop vectorises. Each page's first key is hashed.
  With keys linear over all memory, two pages would have the same low key bits, and words that end
  in many zeros could swap pages unseen.

It runs at 50 GB/s with AVX-512, 27 GB/s with AVX2 and 13 GB/s with neither (one thread, one page in
cache, median of 400 timings, AMD EPYC). The build picks at run time, so the binary stays portable.
It is no defence against a forger; TLS is.

## The second formula

The first formula let a page of `1.0f32` swap with one of `2.0f32` unseen. Such a word has equal
halves, so `v ^ v >> 32` ends in 55 zeros, and the product depends on 9 bits of the key. A page's 512
keys run through all of those, wherever the page lies.

The trial swapped pages that hold one of about 100 plain values (single bits, doubled bits, floats)
once or throughout, among 64 addresses: 22,014,720 swaps. Speeds are in GB/s, for one page in cache,
as the median of 400 timings on a loaded AMD EPYC.

| What is multiplied by the key | Swaps missed | AVX-512 | AVX2 | SSE2 |
| --- | --- | --- | --- | --- |
| `v ^ high` (the first formula) | 230,695 | 84 | 28 | 16 |
| `p ^ p >> 32`, where `p = v * key` | 11 | 56 | 17 | 7 |
| `v ^ (high * key32) % 2^32` | 11,091 | 68 | 24 | 12 |
| `v ^ (high * key32) >> 32` (**chosen**) | 0 | 47 | 24 | 12 |

`high` is the word's upper half, and `key32` the key's lower. Zero still adds nothing, and the hash
is still a bijection at one address.

It is not free. These are the best of eight timings of one write through a `Writer`, in ns, on a machine
with a load of several times its cores:

| Write | Before | After |
| --- | --- | --- |
| 64 bytes, in cache | 49 | 48 |
| 4 KiB, in cache | 223 | 232 |
| 64 bytes, in 256 MiB | 107 | 172 |
| 4 KiB, in 256 MiB | 608 | 667 |

The third row is not the formula's cost: the first formula takes as long through the new code. My guess
is that choosing the formula keeps the CPU from starting the next write's cache miss early. Summing
short runs inline gave 154, and was not kept. Two whole vCPUs made a median of 4.7 million 64-byte
writes a second before and 4.0 after, in seven runs each that ranged from 3.0 to 8.0. That needs
measuring on an idle machine.

A guest keeps its formula for life. Changing it at a move would mend old guests too, but a paused
guest's checksum would then change, and so would that of a restored snapshot. Users compare both.
A destination must know the formula before it stores pages, since summing afresh in the blackout
takes time in proportion to memory. So the formula goes ahead with the receipts, at the start of the
first round, and until it is there the destination keeps both sums. An old guest [now keeps both](bugs/old-guests-move-misses-swapped-pages.md).

## Writers must not race

A write takes the old words out of the sum and puts the new ones in. Two vCPUs that read the same
old word both take it out, and the sum is wrong for ever. The options, reasoned about only:

- **Give each vCPU its own pages.** Then a guest cannot have one hottest page, so Zipf over the
  working set would be false.
- **Swap each word atomically.** That is 512 locked instructions for a page.
- **Lock the page.** A vCPU that is preempted with the lock makes others wait *inside the gate*,
  where a pause waits for them.

We claim the page with one bit and never wait: a vCPU that finds it taken draws another page. That
flattens the very top of the distribution a little, under contention only. Lanes take the same
claim. The interface already forbids two lanes to write one page, but a lane that was given up
after a link retry can still be writing, and the sum must be true to memory precisely when something
has gone wrong.

## A wrong guess

"Mixed" content is 16-byte strings, 36% new and the rest from four phrases of the page. I expected
writes at any 8-byte offset to cut so few strings that it would not matter. After 32-byte writes had
gone over a guest eight times, LZ4's ratio had fallen from 2.0 to 1.74. Writes now start on a
string's boundary, and the ratio stays at 2.0. Writes of under 16 bytes must still cut strings.
