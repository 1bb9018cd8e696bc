# A clone passed for a reboot, and a renamed machine for an empty one

**Found by** the helper who listed the known bugs, a model, by reading 0.3.0.

**How it showed.** A clone with no physical card differs only in its address, so it took a silent host's name, whose running guests were then `lost`.
A machine with a new name, folder and address was an empty host, and could be called safe over the guests of its old name.

**Cause.** Any one mark could change. A renaming was known only by its address, since a lab has many hosts on one machine.

**Fix.** Without a card, a host that has guests must keep its address. And a name that is new to a machine is refused while another name's
guests run there and that name's daemon does not answer: in a lab it does.

**Tests.** The controller's `without_a_card_a_new_address_is_no_reboot_of_a_host_that_has_guests`, and
`machines::a_machine_cannot_be_renamed_over_its_guests_at_a_new_address_either`.

**Cost.** A container that dies with guests and returns at another address must be retired, and join again.
