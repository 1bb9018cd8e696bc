#!/usr/bin/env python3
"""Runs every `sh` block of the guides as it is written, and checks what each page leaves behind.

A page is one shell script, in user, mount, network and process namespaces of its own, so its
addresses and paths touch nothing on this machine. Blocks that cannot run there are marked `bash`.
Needs QEMU, the test guest, etcd, fence-agents, iproute2 and jq. One page needs libvirt, and root.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
UNSHARE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
PATIENCE_S = 900
START, END = "the start", "the end"

DOMAIN = """<domain type='qemu'><name>web</name><memory unit='MiB'>128</memory>
<os><type machine='q35'>hvm</type></os><devices>
<disk type='file'><driver type='qcow2'/><source file='/srv/vms/web.qcow2'/><target dev='vda'/></disk>
<interface type='network'><mac address='52:54:00:00:00:01'/><source network='default'/></interface>
<graphics type='vnc'/></devices></domain>"""
RUNNING_DOMAIN = """<domain type='qemu'><name>db</name><memory unit='MiB'>128</memory>
<os><type machine='q35'>hvm</type><kernel>/srv/vms/vmlinuz</kernel><initrd>/srv/vms/initrd</initrd>
<cmdline>quiet no_timer_check</cmdline></os><features><acpi/></features><devices>
<disk type='file'><source file='/srv/vms/db.raw'/><target dev='vda'/></disk>
<interface type='bridge'><source bridge='br0'/><model type='virtio'/></interface>
<graphics type='vnc'/></devices></domain>"""
# libvirt sets its QEMUs' groups, which nobody can in a user namespace with one user.
NEED_ROOT = ["from-libvirt"]

# For each page: what its prose takes for granted, and what must then be true. Any other key than
# START and END is a piece of the one block before which its commands run.
PAGES: dict[str, dict[str, str]] = {
    "vms": {
        START: """cluster 2
            cp "$TEST_GUEST"/{vmlinuz,initrd} /srv/vms
            qemu-img create -f qcow2 /srv/vms/web.qcow2 1G""",
        "host check": "hosts_are 2 '.qemu != null'",
        "guest shutdown": """stillpoint guest create db --machine qemu --vcpus 1 --memory 128MiB \
                --kernel /srv/vms/vmlinuz --initrd /srv/vms/initrd --disk /srv/vms/db.raw,size=1MiB
            eventually grep -qa boots=1 /srv/vms/db.raw""",
        END: """eventually sh -c 'head -c 512 /srv/vms/db.raw | grep -qa boots=2'
            test "$(stat -c %s /srv/vms/db.raw)" = $((4 << 30))
            shows '.state == "running"' guest show tiny""",
    },
    "hardware": {
        START: """cluster 1 'vm_folder = ["/srv/vms"]'; truncate -s 1M /srv/vms/seed.iso""",
        END: """shows '.vm.hardware.smbios.system_serial == "B4"' guest show shop""",
    },
    "fencing": {END: "shows '.hosts | length == 2' host list --state fenced"},
    "recovery": {
        START: """cluster 3
            crash_with 1 first
            ssh 10.0.0.11 systemctl start stillpoint-host
            eventually shows '.guests | length == 1' guest list --state lost""",
        "host retire": """crash_with 2 second
            ip link set port12 down  # A machine that is off answers no knock.
            eventually shows 'any(.hosts[]; .name == "host-2")' host list --state silent""",
        "invite host-2": "rm -r machines/10.0.0.12; ip link set port12 up",
        "guest resume": """hosts_are 3 true
            stillpoint guest create web --state paused""",
        END: """eventually shows '.guests | length == 3' guest list
            shows '.guests == []' guest list --state lost
            shows '.state == "running"' guest show web""",
    },
    "etcd": {
        "etcd-formed": "stillpoint rack set r1 --uplink 1Gbit",
        END: """stillpoint invite host-1 --address 10.0.0.11 | ssh 10.0.0.11 stillpoint join -
            ssh 10.0.0.11 systemctl start stillpoint-host
            hosts_are 1 true
            shows '.racks == []' rack list""",
    },
    "local-disks": {
        START: """cluster 2
            ssh 10.0.0.11 qemu-img convert -O qcow2 "$TEST_GUEST/initrd" /srv/local/web.qcow2""",
        "guest create": "hosts_are 2 '.qemu != null'",
        END: """eventually test -e machines/10.0.0.12/local/web.qcow2
            qemu-img compare -U "$TEST_GUEST/initrd" machines/10.0.0.12/local/web.qcow2""",
    },
    "from-libvirt": {
        START: f"""cluster 2 'vm_folder = ["/srv/vms"]' 'vm_bridge = ["br0"]'
            echo stillpoint-host:x:64999:64999::/:/bin/false >>/etc/passwd
            nsenter --net=/run/netns/10.0.0.11 {ROOT}/testing/guest/with-libvirt --here true
            cp "$TEST_GUEST"/{{vmlinuz,initrd}} /srv/vms
            truncate -s 1M /srv/vms/db.raw
            echo "{RUNNING_DOMAIN}" >db.xml
            virsh define db.xml
            virsh start db
            eventually grep -qa boots=1 /srv/vms/db.raw
            qemu-img create -f qcow2 /srv/vms/web.qcow2 1G
            echo "{DOMAIN}" >web.xml""",
        "guest export": "eventually stillpoint guest import --live db --host host-1 "
        "--accept-loss display --dry-run",
        "drain host-1": 'test "$(virsh domstate db)" = running',
        END: """shows '.state == "running"' guest show web
            shows '.state == "running" and .host == "host-2"' guest show db
            test -z "$(virsh list --all --name)"
            head -c 512 /srv/vms/db.raw | grep -qa boots=1""",
    },
    "deployment": {
        "create trial": "hosts_are 3 true",
        "--dir site": "hosts_are 3 true; eventually stillpoint guest create rekeyed --host host-1",
        END: "hosts_are 1 true",
    },
    "patch-night": {
        START: """cluster 3
            for n in 1 2 3; do stillpoint guest create web-$n --host host-$n --memory 16MiB; done
            script patch-and-reboot 'echo $STILLPOINT_HOST >>patched'
            export TZ=EVE$(($(date -u +%-H) - 22))  # Ten in the evening, so the window is open.""",
        END: """test "$(xargs <patched)" = "host-1 host-2 host-3"
            hosts_are 3 '.cordoned | not'""",
    },
    "placement": {
        START: "cluster 3",
        END: """shows '[.guests[].host] | sort == ["host-1", "host-2"]' guest list""",
    },
    "backup": {
        START: "cluster 2; stillpoint guest create web; script copy-volumes 'touch copied'",
        END: "test -e copied; stillpoint guest checksum web-2",
    },
    "monitoring": {
        START: "cluster 1; stillpoint guest create web",
        END: "stillpoint events --since 12h | grep token_created",
    },
}


def script_of(page: str) -> str:
    text = (ROOT / "docs" / f"{page}.md").read_text()
    blocks: list[str] = re.findall(r"^```sh\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
    before = dict(PAGES[page])
    start, end = before.pop(START, ""), before.pop(END)
    for piece in before:
        if sum(piece in block for block in blocks) != 1:
            sys.exit(f"{page}.md must have exactly one block with `{piece}`")
    lines = ["set -eo pipefail", (HERE / "site.sh").read_text(), "build_site", "set -x", start]
    for block in blocks:
        lines += [commands for piece, commands in before.items() if piece in block] + [block]
    return "\n".join([*lines, end, ""])


def passes(page: str, program: Path, patience_s: float) -> bool:
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="guide-") as folder:
        site = Path(folder)
        (site / "bin").mkdir()
        (site / "bin/stillpoint").symlink_to(program)
        (site / "page.sh").write_text(script_of(page))
        environment = {
            "PATH": f"{site}/bin:{os.environ['PATH']}:/usr/sbin",
            "SITE": folder,
            "TEST_GUEST": os.environ.get("STILLPOINT_TEST_GUEST", f"{ROOT}/target/guest"),
        }
        # The outer shell is the namespace's init, so its end takes every daemon and guest with it.
        as_user = [] if page in NEED_ROOT else ["--map-root-user"]
        command = [*UNSHARE, *as_user, "bash", "-c", f"timeout {patience_s} bash page.sh; exit $?"]
        with (site / "page.log").open("w") as log:
            code = subprocess.call(
                command, cwd=site, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        report = [f"{page}.md: exit code {code} after {time.monotonic() - began:.0f} s"]
        for path in [*site.glob("machines/*/*.log"), site / "page.log"] if code else []:
            lines = path.read_text(errors="replace").splitlines()
            report += [f"-- {path.relative_to(site)}", *lines[-40 if path.parent == site else -5 :]]
    print("\n".join(report), flush=True)
    return code == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("pages", nargs="*", default=list(PAGES), help="by default, all")
    parser.add_argument("--patience", type=float, default=PATIENCE_S, help="seconds for a page")
    options = parser.parse_intermixed_args()
    program = options.program.resolve(strict=True)
    with ThreadPoolExecutor(4) as pool:
        results = list(pool.map(lambda it: passes(it, program, options.patience), options.pages))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
