# A source that could no longer send stalled its guest

**Found by** the fault table, on release 0.5.0. The tester of known bugs and leads, a model, found the cause, and that 0.4.0 passes.

**How it showed.** Packets from the source to the destination stop at `verified` or `given`. The destination gave its copy up after 0.5 s, but the guest
stayed stopped until the path mended.

**Cause.** TCP sends nothing behind a segment that is never acknowledged, so each idle connection can carry one more word. The renunciation shared its
connection with every other call to that host. Since 0.5.0 those include copies of stops, so a neighbour's pause used it up. Showing the move did the same to the controller's.

**Fix.** Each destination dials a connection for its move alone, and sends nothing on it but a greeting every 20 s and `renounced`. So neither a second
move between the same hosts nor the part's own earlier questions can jam it. Any release serves it as an ordinary connection.

**Test.** `a_mute_source_gets_its_guest_back_whatever_else_is_sent_to_it`. The table's cases with a mute or deaf host at those steps pass unchanged.

**The tester's script** is `neighbours-pause-stalls-a-mute-sources-guest`.

**Cost.** One more handshake for each move.

**What stays.** The greeting itself is unanswered for one round trip in each 20 s. If the cut falls just then, only a controller can carry the word. Waiting for
that answer before ready would stall every move whose destination cannot dial its source.
