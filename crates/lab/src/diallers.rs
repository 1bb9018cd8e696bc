//! Finds out which etcd member has made a connection.
//!
//! Stillpoint's own nodes dial from their own address. etcd cannot be told to, so its connections
//! all come from 127.0.0.1 and must be traced to the process that has the socket.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use parking_lot::Mutex;
use procfs::process::FDTarget;

use crate::{Process, processes};

pub struct Diallers {
    /// Each member's address and data folder.
    members: Vec<(IpAddr, PathBuf)>,
    /// Their processes when last looked for.
    processes: Mutex<Vec<(IpAddr, Process)>>,
}

impl Diallers {
    pub fn new(members: Vec<(IpAddr, PathBuf)>) -> Self {
        Self { members, processes: Mutex::default() }
    }

    /// The address of the member that has connected `from` one address `to` another. Blocks.
    pub fn trace(&self, from: SocketAddr, to: SocketAddr) -> Option<IpAddr> {
        let mut sockets = procfs::net::tcp().ok()?.into_iter();
        let inode = sockets.find(|it| (it.local_address, it.remote_address) == (from, to))?.inode;
        let owner = |processes: &[(IpAddr, Process)]| {
            processes.iter().find(|(_, process)| has_socket(*process, inode)).map(|(ip, _)| *ip)
        };
        let mut known = self.processes.lock();
        owner(&known).or_else(|| {
            known.clear();
            for (ip, data) in &self.members {
                let found = processes::daemons_with_data_in(data).into_iter();
                known.extend(found.map(|process| (*ip, process)));
            }
            owner(&known)
        })
    }
}

fn has_socket(process: Process, inode: u64) -> bool {
    let files = procfs::process::Process::new(process.pid() as i32).and_then(|it| it.fd());
    let mut files = files.into_iter().flatten().flatten();
    files.any(|file| matches!(file.target, FDTarget::Socket(socket) if socket == inode))
}
