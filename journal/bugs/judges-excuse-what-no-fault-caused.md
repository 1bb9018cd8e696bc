# The simulator's judges excuse what no fault has caused

**Found by** a model that reviewed the design, by reading.

| Excuse | Was | Is |
| --- | --- | --- |
| A refused call, or an aborted move | Any earlier fault, or any noise in the run | A fault or noise that had not been over for 12 s when the call or move began |
| A stall of over 1 s, or a snapshot that is taken again | Any noise in the run | Noise, only if the storm was not over |
| A failure after one that a script expects | Any | Only those that the script names |

**What it showed.** Three scripts had further failures, which all follow from the expected one, and now name them. No bug of the product came to light.

**Left.** A fault on any node still excuses a refusal, since a call depends on the ledger, a controller and the guest's neighbours. Uses of an excuse are not counted.
