# Tokens for some guests, and for patches

## The problem

A tenant's token could hold or read any guest, and a rollout's runner needed an administrator's.

## Who reads the labels

Only the last was built.

| Option | Verdict |
| --- | --- |
| The router, from its directory | It has only hints, and a host's own API has no router. |
| The host that acts | One of 0.4.0 would overlook the labels and act. |
| **The node that the client calls, by showing the guest first** | One more round trip, for such tokens only. The call then goes to that id, so a namesake cannot slip in. |

A withdrawal is let through unread, with no more than the scope `holds`: it must reach a guest that cannot be shown, and ends only its sender's hold.
A controller sends the token's labels along, and the guest's host [compares them again](bugs/call-outlasts-a-change-of-labels.md).

## What such a token may not do

A definition names files of the host, and a change of rules can change labels. So routes are allowed by a list, which has only run state and snapshots.

## Older nodes

They ignore a claim that they do not know. So the token also names an empty path as the only one that it opens, which they do heed. The scope `patches` they cannot read at all.

## Certificates

They [do not expire](certificates.md), so nothing needs renewing until the authority can change. That is not built.
