//! `host` is a client's command when a verb follows it, and the daemon when none does.

use clap::{ArgMatches, Args, Command, Error, FromArgMatches, Subcommand};

use crate::{client, daemon};

pub enum HostCommand {
    Verb(client::host::Command),
    Daemon(Box<daemon::host::Daemon>),
}

impl Args for HostCommand {
    fn augment_args(command: Command) -> Command {
        let command = daemon::host::Daemon::augment_args(command);
        client::host::Command::augment_subcommands(command).subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for HostCommand {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        match matches.subcommand() {
            Some(_) => FromArgMatches::from_arg_matches(matches).map(Self::Verb),
            None => FromArgMatches::from_arg_matches(matches).map(Self::Daemon),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|parsed| *self = parsed)
    }
}
