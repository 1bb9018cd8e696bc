"""Simulated BMCs, on loopback, in front of a lab's power switches.

Usage: bmc.py ipmi|redfish STILLPOINT LAB_DIR PORT HOST=UUID...

With IPMI each host has a port of its own, from PORT on. The password is in BMC_PASSWORD.
"""

import os
import subprocess
import sys
import uuid
from pathlib import Path

LOOPBACK = "127.0.0.1"
KIND, PROGRAM, LAB, PORT, *PAIRS = sys.argv[1:]
UUIDS = dict(pair.split("=") for pair in PAIRS)
PASSWORD = os.environ["BMC_PASSWORD"]


def press(host: str, button: str) -> str:
    command = [PROGRAM, "lab", "power", "--dir", LAB, host, button]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def serve_ipmi() -> None:
    from pyghmi.ipmi.bmc import Bmc

    class HostBmc(Bmc):
        def __init__(self, host: str, port: int) -> None:
            super().__init__({"admin": PASSWORD}, port=port, address=f"::ffff:{LOOPBACK}")
            self.host = host

        def get_system_guid(self) -> uuid.UUID:
            return uuid.UUID(UUIDS[self.host])

        def get_power_state(self) -> str:
            return press(self.host, "status")

        def power_off(self) -> None:
            press(self.host, "off")

    bmcs = [HostBmc(host, port) for port, host in enumerate(UUIDS, int(PORT))]
    bmcs[0].listen()


def serve_redfish() -> None:
    import bcrypt
    from sushy_tools.emulator.main import app
    from sushy_tools.emulator.resources.systems.fakedriver import FakeDriver

    def get_power_state(driver: FakeDriver, system: str) -> str:
        return press(driver.name(system), "status").capitalize()

    def set_power_state(driver: FakeDriver, system: str, state: str) -> None:
        press(driver.name(system), {"ForceOff": "off", "On": "on"}[state])

    FakeDriver.get_power_state = get_power_state
    FakeDriver.set_power_state = set_power_state
    users = Path(LAB, "power", "users")
    users.write_bytes(b"admin:" + bcrypt.hashpw(PASSWORD.encode(), bcrypt.gensalt(4)))
    app.configure(
        extra_config={
            "SUSHY_EMULATOR_FAKE_DRIVER": True,
            "SUSHY_EMULATOR_AUTH_FILE": str(users),
            "SUSHY_EMULATOR_STATE_DIR": str(users.parent),
            "SUSHY_EMULATOR_FAKE_SYSTEMS": [
                {"uuid": system, "name": host, "power_state": "On", "nics": []}
                for host, system in UUIDS.items()
            ],
        }
    )
    app.run(host=LOOPBACK, port=int(PORT), ssl_context="adhoc")


{"ipmi": serve_ipmi, "redfish": serve_redfish}[KIND]()
