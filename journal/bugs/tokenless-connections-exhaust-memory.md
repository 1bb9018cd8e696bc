# Sixteen connections without a token took 800 MiB

**Found** by the tester of clients, a model. Each opened 39,000 HTTP/2 streams and read no reply. A controller with 512
MiB died.

**Cause.** Only wrong tokens were counted, after their wait, and the open routes counted nothing.

**Fix.** Every request of a connection without a token is counted as it arrives, and the 257th closes it. HTTP/2 opens
streams for all that it has read before any is seen, so such a connection is read 4 KiB at a time, up to 80 KiB, and a
request with over 100 headers closes it too. 1,024 connections of 256 streams would still be too much, so only 32 may
pass 16 requests or 4 KiB. The first request's token is checked at once, so a client with a token may still begin with
any number of calls.

**Test.** `engine/http/tests/server/strangers.rs`.

**Cost.** A probe that keeps one connection open is closed after 256 requests, as it already was after 10 s.
