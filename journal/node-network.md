# The network between nodes

## Who a node is

Host names are case-sensitive and may hold `_`; DNS names in certificates are not and should not. So
every certificate has one fixed DNS name, under which rustls's stock verifier checks the chain, and
the identity stands in a URI, which is compared exactly before a byte of a request is sent. A verifier
of our own would have saved one check and put hand-written code into the handshake.

Certificates are valid from 1970 to 9999. Safety must hold under any clocks, and a host that boots
with a dead clock battery must still hand over its guests. Short lives would need renewal, which fails
exactly when controllers are down. The price is that a stolen host key is shut out only by retiring
that host's name.

etcd has an authority of its own. It admits whoever its authority has signed, so under the cluster's
authority any host could have written the ledger.

## `unsent`

A pause whose outcome is unknown must be withdrawn until the guest confirms, so it pays to know when a
call surely never left. Each call lies in a slot, and whoever empties the slot decides: the writer, or
the caller who gives up. The queue holds the slots weakly, so a dropped call is never sent.

A finished TLS 1.3 handshake does not tell a client that its certificate was accepted. The dialler
therefore waits one round trip for the peer's hello. That makes a refusal by another cluster or
another version `unsent` too.

## Silence

A partition closes nothing, and TCP's backoff can keep a healed connection quiet for as long again as
it was cut. These options were reasoned about, and only the last was built:

| Option | Trouble |
| --- | --- |
| TCP keepalive or a user timeout | The kernel of a frozen peer, or a proxy, goes on acknowledging. |
| Close after 1 s of silence | A peer that is only busy loses every call in flight, and `prepare` and `send` are sent once, so their migrations abort. |
| **Release after 1 s, close after 10 s** | New calls dial afresh, and those already sent wait on. For a while there are two connections. |

Dialling has the same tension, and the same answer. The first try gets 10 s, so that a controller which
10,000 hosts dial at once can work through them. Beside it, while a caller still waits, a new try starts
each second. Only a peer that owes a reply is pinged, so idle connections cost no traffic.

## Joining

An invitation is an ordinary signed token with the host's name and addresses in it, wrapped with the
authority's certificate. It needs no ledger write, and expires like any token. The administrator names
the addresses, since a host that chose its own could ask for a controller's and collect clients' tokens.
Carrying the whole certificate makes the invitation long, but a fingerprint would have needed a TLS
verifier of our own.

A wrong guess: that a controller always knows of itself. One that had not yet read etcd gave a joining
host an empty list of controllers. The test that forms a fleet found it.
