//! Drops the frames that a guest sends from another address than its card's.
//!
//! The filter is a classifier on the tap's ingress. It ends with the tap, and stays when the tap
//! loses its bridge. A locked port would not do: its static entry would draw the VM's traffic to a
//! destination during the whole copy.

use std::io::{Error, ErrorKind, Result};

use super::links::request;

const CLSACT: (u32, u32) = (0xffff_0000, 0xffff_fff1);
const INGRESS: u32 = 0xffff_fff2;
/// It comes before any filter of a hook's.
const PRIORITY: u32 = 1;
/// Tells it from another program's filter of that priority.
const HANDLE: u32 = 0x5354_504e;

const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TCA_BPF_FLAGS: u16 = 8;
const DIRECT_ACTION: u32 = 1;
const NEXT_FILTER: u32 = u32::MAX;
const DROP: u32 = 2;

/// Replaces any earlier one in a single step. Needs `CAP_NET_ADMIN`.
pub fn allow_only(tap: u32, mac: &str) -> Result<()> {
    install(tap, mac).map_err(|cause| {
        let advice = "that needs the kernel's sch_ingress and cls_bpf, or mac_filter off";
        Error::new(cause.kind(), format!("forged addresses cannot be dropped: {cause}; {advice}"))
    })
}

fn install(tap: u32, mac: &str) -> Result<()> {
    let program = program(mac).ok_or(ErrorKind::InvalidInput)?;
    let qdisc = message(tap, CLSACT, 0, &attribute(libc::TCA_KIND, b"clsact\0"));
    let flags = libc::NLM_F_ACK | libc::NLM_F_CREATE;
    match request(libc::RTM_NEWQDISC, flags | libc::NLM_F_EXCL, &qdisc) {
        Err(cause) if cause.kind() != ErrorKind::AlreadyExists => return Err(cause),
        _ => {}
    }
    let options = [
        attribute(TCA_BPF_OPS_LEN, &(program.len() as u16).to_ne_bytes()),
        attribute(TCA_BPF_OPS, &program.concat()),
        attribute(TCA_BPF_FLAGS, &DIRECT_ACTION.to_ne_bytes()),
    ];
    let filter = filter(tap, &attribute(libc::TCA_OPTIONS, &options.concat()));
    request(libc::RTM_NEWTFILTER, flags | libc::NLM_F_REPLACE, &filter).map(drop)
}

/// The kernel has several errors for a tap that has none, or can have none.
pub fn remove(tap: u32) {
    _ = request(libc::RTM_DELTFILTER, libc::NLM_F_ACK, &filter(tap, &[]));
}

/// Classic BPF, which needs no further capability. The sender is in bytes 6 to 11 of a frame.
fn program(mac: &str) -> Option<[Vec<u8>; 6]> {
    use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let mac = u64::from_str_radix(&mac.replace(':', ""), 16).ok()?;
    let step = |code: u32, skip_unless: u8, value: u32| {
        [&(code as u16).to_ne_bytes()[..], &[0, skip_unless], &value.to_ne_bytes()].concat()
    };
    Some([
        step(BPF_LD | BPF_W | BPF_ABS, 0, 6),
        step(BPF_JMP | BPF_JEQ, 3, (mac >> 16) as u32),
        step(BPF_LD | BPF_H | BPF_ABS, 0, 10),
        step(BPF_JMP | BPF_JEQ, 1, mac as u32 & 0xffff),
        step(BPF_RET, 0, NEXT_FILTER),
        step(BPF_RET, 0, DROP),
    ])
}

fn filter(tap: u32, options: &[u8]) -> Vec<u8> {
    let info = PRIORITY << 16 | u32::from((libc::ETH_P_ALL as u16).to_be());
    message(tap, (HANDLE, INGRESS), info, &[&attribute(libc::TCA_KIND, b"bpf\0"), options].concat())
}

/// A `tcmsg`, and what follows it.
fn message(tap: u32, (handle, parent): (u32, u32), info: u32, attributes: &[u8]) -> Vec<u8> {
    [&[0, tap, handle, parent, info].map(u32::to_ne_bytes).concat(), attributes].concat()
}

fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [4 + value.len() as u16, kind].map(u16::to_ne_bytes).concat();
    bytes.extend(value);
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}
