# A source that can no longer send stalls its guest (open)

The whole fault table fails 8 of 1,254 cases on the embedded ledger, all at `verified` or `given`: four with a mute source, and four with a deaf destination while the ledger is away.
The guest stays stopped for the fault's 5 s, and then goes on at the source. No promise breaks. Played alone, `verified` failed four times of four, and `given` none of five.

The destination gives its copy up in time, but that word does not reach the source. Only an idle connection can carry it, since nothing is acknowledged.
My guess is that copies of stops now use that connection, so that it is no longer idle. I have not tested that, or tried a fix.
