# The ways from a controller to a host

## The problem

Any controller takes any pause, and dials its host. Beyond 2,048 connections, one lasts 5 s. By Zipf's law over 600,000 guests, some 40% of 5,000
pauses a second go to hosts that this controller calls about once a minute. That is 2,000 handshakes a second, by arithmetic.

## Options

| Option | Handshakes | Trouble |
| --- | --- | --- |
| Dial, as before | One for each rare pause | |
| Keep every connection | 40,000 for each controller | Open files, and a storm at the start |
| Send through the host's keeper, which dials | Nearly as many | Its connections lapse too |
| Send through the keeper, over the connection of the heartbeats | None | One more hop, and one more node that can freeze |

The first and the last are combined. Commands may cost a controller 512 handshakes at once and 50 a second. So a small or quiet fleet depends on no
other controller, and busy hosts, which ask most often, get their own connections. A way is probed before it is used. A controller that is silent
for 400 ms, or of release 0.4.0, is passed over and the host is dialled.

Only commands are called back. If all calls were, a host behind a one-way firewall would seem sound, and get guests that no peer could send it.

In the router's test, pauses on 3,000 hosts at once cost 512 dials, against 3,000. **Its gain in a swarm is not measured:** both runs of a
comparison ran out of time on a machine at a load of 80. An earlier run with 5,000 hosts and 5,000 skewed pauses a second, on cores shared with
a build, refused 26% of them.

## A cheaper pause

- A host that has answered by the same way within 100 ms is not probed, which makes two calls of three. A fault that began in those 100 ms is
  left to [the stored withdrawal](withdrawals.md).
- A withdrawal that its guest confirms within 50 ms is not stored.
- The controllers send a stored withdrawal one after another, 500 ms apart, and only if it is still there.

## A wrong guess

*The keeper has a connection to its host.* It has one from its host, on which only the host could call. The transport had to learn to call back.
