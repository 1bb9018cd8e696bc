# A horizon vouched for a guest that the ledger had forgotten

Of a guest that a controller of 0.4.0 has created, hosts carry only the name. If an old ledger disk lacks such a name, a dead host shows `guests_unknown`.
Names on a host that has the horizon are passed over, since every guest of its sector should have an entry.

But a controller gave out the horizon as soon as it had gathered, while the dead host was still awaited. So the alarm never came, and nothing listed the guest.
The tests of that alarm had been changed to expect the guest's entry, so none reached it. A model that reviewed them brought one back, without the entry, and it failed.

| Option | Verdict |
| --- | --- |
| Count every unknown name again | A create that was given up is then a false alarm. |
| Give no host its first horizon while one is awaited | One dead host would keep a whole upgraded fleet untold. |
| Withhold it only from a host that keeps other names than the ledger's | Chosen. |

Such a host is offered its share at each heartbeat, until no host is awaited.
