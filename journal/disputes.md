# One host's word on another's guest

## The problem

An inventory that showed a guest as running moved its record to that host, and a reported deletion deleted it wherever it
was. So one host could take another's pauses, and two running copies took turns in the record with no alarm.

## Options

| Option | Why not |
| --- | --- |
| Believe only signed tickets | Guests of 0.2 and recovered guests have none, so an old ledger would never find them again. |
| Wait until the recorded host has not got the guest | It shows as `lost` in between. A host that is off after its patch would hide the guests that have left it. |
| Stop serving a guest that two hosts claim | One host could then stop every guest in the fleet. |

## The choice

A signed ticket for a later generation moves the record at once. Any other claim is noted as a dispute, and the recorded host is
audited. If it has not got the guest, the claim counts, with no `lost` in between. If it has, calls still go to it, an error is
logged, and the claimant gets the problem `second_copy`. Only the claimant does, or one host could keep guests off all others.
