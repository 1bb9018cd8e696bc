#!/usr/bin/python3 -IS
"""A vm_hook that plugs VMs' cards into Open vSwitch.

A card's network is the name of its bridge, and `default` is br-int. Its vlan becomes the port's
tag, and its port the iface-id by which OVN or Neutron's agent knows it.
"""

import json
import os
import socket
import subprocess
import sys
import zlib
from typing import Any

DEFAULT_BRIDGE = "br-int"
# Marks this hook's ports. Its value is their bridge.
MARK = "stillpoint-bridge"
MAC_BITS = 48

Card = dict[str, Any]


def run(*words: str, text: str | None = None) -> str:
    command = [words[0], "--timeout=10", *words[1:]]
    return subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def vsctl(*commands: list[str]) -> str:
    """Runs them as one transaction."""
    return run("ovs-vsctl", *(word for command in commands for word in ["--", *command])).strip()


def ids(**values: str) -> list[str]:
    return [f'external_ids:{key.replace("_", "-")}="{value}"' for key, value in values.items()]


def bridge_of(card: Card) -> str:
    return DEFAULT_BRIDGE if card["network"] == "default" else str(card["network"])


def cookie_of(tap: str) -> str:
    return f"cookie=0x5354504e{zlib.crc32(tap.encode()):08x}"


def is_in_userspace(bridge: str) -> bool:
    return vsctl(["--if-exists", "get", "Bridge", bridge, "datapath_type"]) == "netdev"


def drop_forged(tap: str, card: Card, number: int) -> None:
    """The userspace datapath reads a frame before the tap's own filter does.

    One rule for each wrong bit drops all other senders, and leaves the card's own frames to
    whatever rules the bridge has.
    """

    def written(mac: int) -> str:
        return mac.to_bytes(6, "big").hex(":")

    own = int(card["mac"].replace(":", ""), 16)
    start = f"{cookie_of(tap)},priority=65535,in_port={number}"
    bits = (1 << place for place in range(MAC_BITS))
    rules = [f"{start},dl_src={written(~own & bit)}/{written(bit)},actions=drop" for bit in bits]
    run("ovs-ofctl", "add-flows", bridge_of(card), "-", text="\n".join(rules))


def unplug(tap: str, bridge: str) -> None:
    vsctl(["--if-exists", "del-port", tap])
    if is_in_userspace(bridge):
        run("ovs-ofctl", "del-flows", bridge, f"{cookie_of(tap)}/-1")


def unplug_leftovers() -> None:
    """The switch remembers its ports through a reboot, and no cleanup follows one."""
    query = ["--columns=name,external_ids", "find", "Interface", f'external_ids:{MARK}!=""']
    marked = json.loads(run("ovs-vsctl", "--format=json", *query))["data"]
    present = {name for _, name in socket.if_nameindex()}
    for tap, (_, pairs) in marked:
        if tap not in present:
            unplug(tap, dict(pairs)[MARK])


def prepare(tap: str, card: Card) -> None:
    """The VM may still run elsewhere, so the port does not get its iface-id yet."""
    bridge, vm = bridge_of(card), os.environ["STILLPOINT_GUEST_ID"]
    unplug(tap, bridge)
    tag = [f"tag={card['vlan']}"] if "vlan" in card else []
    marks = ids(**{MARK: bridge}, attached_mac=card["mac"], vm_id=vm)
    vsctl(["add-port", bridge, tap, *tag], ["set", "Interface", tap, *marks])
    # ovs-vsctl succeeds even if the switch cannot open the device.
    number, error = vsctl(["get", "Interface", tap, "ofport", "error"]).split("\n", 1)
    if not number.isdigit():
        sys.exit(f"{bridge} has not taken {tap}: {error}")
    if card.get("mac_filter") and is_in_userspace(bridge):
        drop_forged(tap, card, int(number))


def activate(tap: str, card: Card) -> None:
    port = ids(iface_id=card["port"]) if "port" in card else []
    vsctl(["set", "Interface", tap, *port, *ids(iface_status="active")])


def main(verb: str) -> None:
    taps, cards = os.environ["STILLPOINT_TAPS"].split(), json.loads(os.environ["STILLPOINT_VM"])
    # A cleanup of disks alone has no taps, and a removed card of a bridge leaves one over.
    own = [(tap, it) for tap, it in zip(taps, cards["nics"], strict=False) if "network" in it]
    if own and verb == "prepare":
        unplug_leftovers()
    for tap, card in own:
        if verb == "prepare":
            prepare(tap, card)
        elif verb == "activate":
            activate(tap, card)
        elif verb == "cleanup":
            unplug(tap, bridge_of(card))


if __name__ == "__main__":
    try:
        main(sys.argv[1])
    except subprocess.CalledProcessError as failure:
        sys.exit(f"`{' '.join(failure.cmd)}` exited with {failure.returncode}")
