//! The commands that form a cluster. Each fills a folder with one daemon's identity and config file.

mod controllers;
mod folder;
mod hosts;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;

use crate::client::Session;
use crate::runtime::on_one_thread;
use crate::terminal;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new cluster, with this machine as its first controller
    Init(controllers::Init),
    /// Prepare the files of another controller, or of an etcd member
    Add(controllers::Add),
    /// Print an invitation with which one host can join
    Invite(hosts::Invite),
    /// Make this machine a host, with an invitation
    Join(hosts::Join),
}

impl Command {
    pub fn run(self, json: bool, session: impl FnOnce() -> Result<Session>) -> Result<()> {
        let Outcome { config, advice } = match self {
            Self::Init(init) => init.run()?,
            Self::Add(add) => add.run()?,
            Self::Invite(invite) => return on_one_thread(invite.run(&session()?)),
            Self::Join(join) => on_one_thread(join.run())?,
        };
        if json {
            terminal::print_json(&serde_json::json!({ "config": config.to_string_lossy() }));
        } else {
            terminal::print(advice);
        }
        Ok(())
    }
}

struct Outcome {
    /// The daemon's new config file.
    config: PathBuf,
    /// What to do next.
    advice: String,
}
